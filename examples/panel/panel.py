#!/usr/bin/env python3
"""A small hosting panel, which only keeps records. Run as a program, it is the judge of its own repaired database."""

import ipaddress
import json
import os
import sqlite3
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

_KEYS = {
    "postgresql": "serial PRIMARY KEY",
    "mysql": "integer AUTO_INCREMENT PRIMARY KEY",
    "sqlite": "integer PRIMARY KEY AUTOINCREMENT",
}
_EVENT = "INSERT INTO events (uuid) VALUES (NEW.uuid);"
_TRIGGER = "CREATE TRIGGER announce AFTER INSERT ON servers FOR EACH ROW"


def _connect(url):
    parts = urlsplit(url)
    if parts.scheme == "sqlite":
        return sqlite3.connect(parts.path[1:], isolation_level=None)
    if parts.scheme == "postgresql":
        import psycopg

        return psycopg.connect(url, autocommit=True)
    import pymysql

    (socket,) = parse_qs(parts.query)["unix_socket"]
    return pymysql.connect(unix_socket=socket, user=parts.username, database=parts.path[1:], autocommit=True)


class Panel:
    def __init__(self, url):
        self.engine, self.connection = urlsplit(url).scheme, _connect(url)

    def run(self, statement, *values):
        """Returns the rows of a statement, in which each `?` stands for a value."""
        cursor = self.connection.cursor()
        cursor.execute(statement if self.engine == "sqlite" else statement.replace("?", "%s"), values)
        return list(cursor.fetchall()) if cursor.description else []

    def _add(self, table, **row):
        self.run(f"INSERT INTO {table} ({', '.join(row)}) VALUES ({', '.join('?' * len(row))})", *row.values())

    def _id(self, table, column, value):
        """Returns the id of the row with this value, which is added if there is none."""
        if not (found := self.run(f"SELECT id FROM {table} WHERE {column} = ?", value)):
            self._add(table, **{column: value})
        return found[0][0] if found else self._id(table, column, value)

    def install(self):
        schema = Path(__file__).with_name("schema.sql").read_text().replace("SERIAL_KEY", _KEYS[self.engine])
        for statement in "\n".join(line.partition("--")[0] for line in schema.splitlines()).split(";")[:-1]:
            self.run(statement)
        if self.engine == "postgresql":
            self.run(
                f"CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN\n{_EVENT}\nRETURN NEW;\nEND$$"
            )
        self.run(_TRIGGER + (" EXECUTE FUNCTION announce()" if self.engine == "postgresql" else f" BEGIN {_EVENT} END"))

    def add_node(self, hostname, rack):
        self._add("nodes", hostname=hostname, rack=rack)

    def add_subnet(self, bridge, cidr):
        network = ipaddress.ip_network(cidr)
        self._add("subnets", bridge=bridge, cidr=cidr, pooled=network.version == 4)
        subnet = self._id("subnets", "cidr", cidr)
        for address in list(network.hosts())[1:] if network.version == 4 else ():
            self._add("addresses", subnet_id=subnet, address=str(address), state="free")

    def offers(self, subnet, most):
        """Returns the next addresses that a subnet would give out."""
        ((cidr, is_pooled, is_closed),) = self.run("SELECT cidr, pooled, closed FROM subnets WHERE id = ?", subnet)
        states = dict(self.run("SELECT address, state FROM addresses WHERE subnet_id = ? ORDER BY id", subnet))
        if is_pooled:
            return [address for address, state in states.items() if state == "free"][:most]
        network = ipaddress.ip_network(cidr)
        every = (str(network[number]) for number in range(2, min(2 + len(states) + most, network.num_addresses - 1)))
        return [] if is_closed else [address for address in every if address not in states][:most]

    def create(self, uuid, label, customer, node, bridge, mac, cores=1):
        """Returns the id of a new server, which has an address of each of the bridge's subnets that offers one."""
        owner = {
            "customer_id": self._id("customers", "name", customer),
            "plan_id": self._id("plans", "name", "standard"),
        }
        self._add("servers", uuid=uuid, label=label, state="running", **owner)
        server = self._id("servers", "uuid", uuid)
        self._add("server_specs", server_id=server, cores=0, memory_kb=0, cpu_shares=0)
        self._add("nics", server_id=server, bridge=bridge, mac=mac)
        nic = self._id("nics", "mac", mac)
        for (subnet,) in self.run("SELECT id FROM subnets WHERE bridge = ?", bridge):
            for address in self.offers(subnet, 1):
                place = "WHERE subnet_id = ? AND address = ?"
                if not self.run(f"SELECT 1 FROM addresses {place}", subnet, address):
                    self._add("addresses", subnet_id=subnet, address=address, state="used")
                self.run(f"UPDATE addresses SET state = 'used', nic_id = ? {place}", nic, subnet, address)
        self.resize(server, cores)
        self.move(server, node)
        return server

    def resize(self, server, cores):
        sizes = "cores = ?, memory_kb = ?, cpu_shares = ?"
        self.run(f"UPDATE server_specs SET {sizes} WHERE server_id = ?", cores, cores << 20, cores * 100, server)
        self._count()

    def move(self, server, node):
        self.run("UPDATE servers SET node_id = ? WHERE id = ?", self._id("nodes", "hostname", node), server)
        self._count()

    def switch(self, server, state):
        self.run("UPDATE servers SET state = ? WHERE id = ?", state, server)

    def add_volume(self, server, size_gb):
        """Returns the id of a new volume."""
        self.run("UPDATE counters SET last_id = last_id + 1 WHERE name = 'volumes'")
        ((id,),) = self.run("SELECT last_id FROM counters WHERE name = 'volumes'")
        self._add("volumes", id=id, path=f"/dev/san/volume-{id}", size_gb=size_gb, server_id=server)
        return id

    def attach(self, volume, server):
        self.run("UPDATE volumes SET server_id = ? WHERE id = ?", server, volume)

    def delete(self, server):
        own = "nic_id IN (SELECT id FROM nics WHERE server_id = ?)"
        self.run(
            f"DELETE FROM addresses WHERE {own} AND subnet_id IN (SELECT id FROM subnets WHERE NOT pooled)", server
        )
        self.run(f"UPDATE addresses SET state = 'free', nic_id = NULL WHERE {own}", server)
        self.run("DELETE FROM nics WHERE server_id = ?", server)
        self.run("UPDATE volumes SET server_id = NULL WHERE server_id = ?", server)
        self.run("UPDATE servers SET deleted_at = CURRENT_TIMESTAMP, label = uuid WHERE id = ?", server)
        self._count()

    def _count(self):
        self.run(
            "UPDATE nodes SET used_memory_kb = (SELECT coalesce(sum(memory_kb), 0) FROM servers"
            " JOIN server_specs ON server_id = servers.id WHERE node_id = nodes.id AND deleted_at IS NULL)"
        )

    def intents(self):
        """Yields the addresses that it would give out next, and every server and volume that it would act on."""
        for (subnet,) in self.run("SELECT id FROM subnets"):
            yield from ({"subnet": subnet, "ip": ip} for ip in self.offers(subnet, 100))
        servers = self.run("SELECT id FROM servers WHERE deleted_at IS NULL AND state <> 'held'")
        yield from ({"vm": id} for (id,) in servers)
        yield from ({"volume": id} for (id,) in self.run("SELECT id FROM volumes WHERE NOT held AND server_id IS NULL"))


if __name__ == "__main__":
    for intent in Panel(os.environ["ROLLCALL_DATABASE_URL"]).intents():
        print(json.dumps(intent))
