"""A copy of the parts of OVN's northbound database that hold addresses, kept current by a monitor."""

import ipaddress
import re
import time
from collections.abc import Callable, Collection, Hashable, Iterator
from itertools import groupby
from typing import Any

from rollcall.agent.machines.network import mentions, ovsdb, pairs
from rollcall.agent.machines.network.addresses import (
    Range,
    addresses_in,
    canonical_cidr,
    legible,
    mentioned_in,
    networks_of,
    own_addresses_in,
)
from rollcall.agent.machines.network.cluster import CurrentSession
from rollcall.agent.machines.network.ovsdb import select
from rollcall.agent.machines.settings import Database
from rollcall.agent.machines.source import Fields
from rollcall.model.machine import UP, StillReading
from rollcall.model.northbound import VOUCHED, Record, digest, mark, members, plain_row
from rollcall.model.tables import spread

OURS = "rollcall:port"  # In `external_ids`, on the logical ports that we made.
_PORTS = "Logical_Switch_Port"
_COLUMNS: dict[str, tuple[str, ...]] = {
    "Logical_Switch": ("name",),
    _PORTS: ("name", "up"),
    "Logical_Router_Port": ("name",),
}  # Besides all that may name an address.
_OWN = {"addresses", "dynamic_addresses"}  # Of a port.
_COLUMNS |= {table: tuple({*_COLUMNS.get(table, ()), *maps, "external_ids"}) for table, maps in VOUCHED.items()}
_PORT_IDS = (OURS, "neutron:cidrs", "neutron:device_id", "neutron:device_owner", "neutron:project_id")
# Where it is no part of the prefix. Without it, most of a switch's masks are the same.
_LAST_BYTE = re.compile(r"\.(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]\d?)(?=/(?:2[0-4]|1?\d)(?!\S))")


class Mirror:
    """Good for one connection. It notes the keys that change, and those that a caller has looked up."""

    def __init__(self, server: Database, timeout_s: float) -> None:
        self.tables: dict[str, dict[str, Record]] = {table: {} for table in _COLUMNS}
        self.changed: set[Hashable] = set()
        self.consulted: set[Hashable] = set()
        self._wanted: dict[str, None] = {}  # Ports that a switch lists, and that have not been fetched. Last first.
        self._partial: list[str] = []  # Their switches, in the same order.
        self._are_ports_private = False  # No row but its switch leads to a port.
        self._router_ports: dict[str, Record] = {}  # By name.
        self._router_of: dict[str, str] = {}
        self._marks = 0
        self._columns: dict[str, list[str]] = {}  # By table, those that are followed,
        self._naming: dict[str, set[str]] = {}  # and those of them that may name an address.
        self._loose: set[str] = set()
        self.session = CurrentSession(server, "OVN_Northbound", timeout_s, self._update)
        self.session.ask("get_schema", [self.session.schema], self._monitor)

    def _monitor(self, schema: Any) -> None:
        """The ports that exist already are fetched in portions. Each later change brings its whole row."""
        self._naming, self._loose = mentions.columns_in(schema), mentions.loose_tables(schema)
        self._are_ports_private = mentions.tables_that_lead_to(_PORTS, schema) == {"Logical_Switch"}
        for table in self._naming.keys() | _COLUMNS.keys():
            self._columns[table] = sorted({*self._naming.get(table, ()), *_COLUMNS.get(table, ())})
            self.tables.setdefault(table, {})
        tables = {
            table: {"columns": names, "select": {"initial": table != _PORTS}} for table, names in self._columns.items()
        }
        self.session.ask("monitor", [self.session.schema, None, tables], self._update)

    def catch_up(self, deadline: float, on_whole: Callable[[list[str]], None] = lambda switches: None) -> None:
        """Fetches what it lacks. While the server writes a portion, `on_whole` gets the switches that lack nothing."""
        self.session.catch_up(deadline)
        while self._wanted:
            if time.monotonic() > deadline:
                done = len(self.tables[_PORTS])
                raise StillReading(f"still reading OVN's ports, at {done:,} of {done + len(self._wanted):,}")
            portion = [self._wanted.popitem()[0] for _ in range(min(ovsdb.ROWS_PER_QUERY, len(self._wanted)))]
            queries = [select(_PORTS, *self._columns[_PORTS], _uuid=["uuid", port]) for port in portion]
            self.session.select(queries, self._fetched)
            self.session.wait(deadline + 1, but=ovsdb.QUERIES_AHEAD)  # The server writes those meanwhile.
            if self._are_ports_private:
                on_whole(list(self._newly_whole()))
            if not self._wanted:
                self.session.wait(deadline + 1)
        self._partial.clear()

    def _newly_whole(self) -> Iterator[str]:
        while self._partial:
            switch = self.tables["Logical_Switch"].get(self._partial[-1])
            if switch and not all(port in self.tables[_PORTS] for port in members(switch["ports"])):
                return
            uuid = self._partial.pop()
            if switch:
                yield uuid

    @property
    def digest(self) -> str:
        """Empty if neutron has written nothing here."""
        return digest([self._marks]) if self._marks else ""

    def _fetched(self, ports: list[Record]) -> None:
        for port in ports:
            self._keep(_PORTS, port["_uuid"], port)

    def _update(self, tables: Any) -> None:
        for table in sorted(tables, key=lambda table: table != _PORTS):
            self.changed.add(("table", table))
            for uuid, change in tables[table].items():
                self.changed.add(uuid)
                if "new" in change:
                    self._keep(table, uuid, plain_row(change["new"]) | {"_uuid": uuid})
                else:
                    self._marks ^= self.tables[table].pop(uuid, {}).get("_mark", 0)
        if "Logical_Router_Port" in tables:
            self._router_ports = {port["name"]: port for port in self.tables["Logical_Router_Port"].values()}
        if "Logical_Router" in tables:
            routers = self.tables["Logical_Router"].items()
            self._router_of = {port: uuid for uuid, router in routers for port in members(router["ports"])}

    def _keep(self, table: str, uuid: str, record: Record) -> None:
        record["_mark"] = mark(table, record)
        self._marks ^= record["_mark"] ^ self.tables[table].get(uuid, {}).get("_mark", 0)
        self.tables[table][uuid] = record
        if table == _PORTS:
            ids = record["external_ids"]
            record["external_ids"] = {key: ids[key] for key in _PORT_IDS if key in ids}
        elif table == "Logical_Switch":
            if lacking := [port for port in members(record["ports"]) if port not in self.tables[_PORTS]]:
                self._wanted |= dict.fromkeys(lacking)
                self._partial.append(uuid)
        elif table == "Logical_Router":
            self.changed.update(members(record["ports"]))
        elif table == "Logical_Router_Port":
            self.changed.add(("router port", record["name"]))

    def ports(self, switch: Record) -> list[Record]:
        return self._follow(_PORTS, switch["ports"])

    def ranges(self, switch: Record) -> Iterator[Range]:
        """A switch does not list its subnets. They show in its ports' DHCP options, or failing that in their masks."""
        ports = self.ports(switch)
        served = set()
        options = {uuid for port in ports for uuid in members(port["dhcpv4_options"]) + members(port["dhcpv6_options"])}
        for dhcp in self._follow("DHCP_Options", list(options)):
            served.add(cidr := canonical_cidr(dhcp["cidr"]))
            gateway = next(addresses_in([dhcp["options"].get("router", "")]), "")
            yield Range(cidr, dhcp["external_ids"].get("subnet_id", ""), gateway)
        masks = [switch["other_config"].get("subnet", ""), *(p["external_ids"].get("neutron:cidrs", "") for p in ports)]
        yield from map(Range, networks_of(set(_LAST_BYTE.sub(".0", " ".join(masks)).split())) - served)

    def kept_back(self, switch: Record, ranges: Collection[Range]) -> Iterator[str]:
        """Whatever is named by it, its ports, its routers and all that they refer to.

        OVN keeps a subnet's first address for a router.
        """
        yield from mentioned_in(switch["other_config"].values())
        if subnet := switch["other_config"].get("subnet"):
            yield str(ipaddress.ip_network(subnet, strict=False).network_address + 1)
        fresh = set(mentions.texts_of(switch, self._naming["Logical_Switch"] - {"ports", "other_config"}))
        of_ports, tenants = self._naming[_PORTS] - _OWN, set[str]()
        for port in self.ports(switch):
            fresh.update(set(mentions.texts_of(port, of_ports)).difference(members(port["addresses"])))
            if router := self._router(port):
                is_tenants = port["external_ids"].get("neutron:device_owner") == "network:router_gateway"
                (tenants if is_tenants else fresh).add(router["_uuid"])
        fresh.update(uuid for table in self._loose for uuid in self.tables[table])
        self.consulted.update(("table", table) for table in self._loose)
        yield from mentions.named_in(self._reached_from(fresh), ranges)
        # No block, or a tenant's route could keep back all of an external subnet.
        yield from mentions.named_in(self._reached_from(tenants), ())

    def _reached_from(self, fresh: set[str]) -> set[str]:
        """These texts, and those of every row to which they lead."""
        texts = set[str]()
        while fresh:
            texts |= fresh
            rows = ((table, self._follow(table, list(self.tables[table].keys() & fresh))) for table in self._naming)
            found = (mentions.texts_of(row, self._naming[table]) for table, some in rows for row in some)
            fresh = set[str]().union(*found) - texts
        return texts

    def addresses(self, switch: Record) -> Iterator[tuple[list[str], Fields]]:
        """Yields addresses that stand alike, with their attributes."""
        for port in self.ports(switch):
            ids = port["external_ids"]
            own = self.own_addresses(port)
            if OURS in ids:  # With no attributes: the agent recognises a repeated order by finding exactly its row.
                fixed = {"cannot": "unbind"} if len(own) > 1 else {}  # Someone has added one, which would go too.
                yield list(own), {"port": ids[OURS]} | fixed
                continue
            about = {
                "port": legible(port["name"]),
                "device": legible(ids.get("neutron:device_id", "")),
                "owner": legible(ids.get("neutron:device_owner", "")),
                "project": legible(ids.get("neutron:project_id", "")),
                "cannot": "unbind",
            }
            if isinstance(port["up"], bool):  # Until ovn-northd has seen the port, it has no value.
                about[UP] = "true" if port["up"] else "false"
            if security := set(members(port["port_security"])) - set(members(port["addresses"])):
                # For the repair. Under an older OVN, the port's hypervisor cannot see these.
                further = pairs.in_port_security(security) - {(mac, ip) for ip, mac in own.items()}
                about |= spread("pairs", pairs.listed(further))
            for mac, ips in groupby(own, own.__getitem__):
                yield list(ips), about | {"mac": mac}
            if floating := self._floating(port):
                yield list(floating - own.keys()), {"role": "floating"}

    def translated(self) -> dict[str, set[str]]:
        """By rule, the addresses that OVN answers for with no port. Neutron makes port forwarding a load balancer."""
        outside = {uuid: [rule["external_ip"]] for uuid, rule in self.tables["NAT"].items()}
        outside |= {uuid: [*map(_without_port, each["vips"])] for uuid, each in self.tables["Load_Balancer"].items()}
        return {uuid: set(addresses_in(words)) for uuid, words in outside.items()}

    def own_addresses(self, port: Record) -> dict[str, str]:
        """Each with its MAC. A port that OVN routes for says only `router`, and one without security `unknown`."""
        own = dict.fromkeys(own_addresses_in(port["external_ids"].get("neutron:cidrs", "").split()), "")
        entries = [entry.split() for entry in members(port["addresses"]) + members(port["dynamic_addresses"])]
        if peer := self._peer(port):
            entries.append([peer["mac"], *members(peer["networks"])])
        for mac, *words in filter(None, entries):
            ips = words if own.keys() >= set(words) else own_addresses_in(words)  # Most are parsed by now.
            own |= dict.fromkeys(ips, mac.lower() if mac != "dynamic" else "")
        return own

    def _floating(self, port: Record) -> set[str]:
        """A floating address has no logical port. It is a NAT rule of a router with a port in its range."""
        if not ((peer := self._peer(port)) and (router := self._router(port))):
            return set()
        ranges = [Range(cidr) for cidr in members(peer["networks"])]
        outside = addresses_in(rule["external_ip"] for rule in self._follow("NAT", router["nat"]))
        return {ip for ip in outside if any(ip in each for each in ranges)}

    def _router(self, port: Record) -> Record | None:
        if not (peer := self._peer(port)) or peer["_uuid"] not in self._router_of:
            return None
        return self._follow("Logical_Router", self._router_of[peer["_uuid"]])[0]

    def _peer(self, port: Record) -> Record | None:
        if not (name := port["options"].get("router-port")):
            return None
        peer = self._router_ports.get(name)
        self.consulted |= {("router port", name), *([peer["_uuid"]] if peer else ())}
        return peer

    def _follow(self, table: str, references: object) -> list[Record]:
        self.consulted.update(members(references))
        return [self.tables[table][uuid] for uuid in members(references)]


def _without_port(vip: str) -> str:
    """It is `ADDRESS`, `IPV4:PORT` or `[IPV6]:PORT`."""
    return vip.rpartition(":")[0] if vip.count(":") == 1 or "]:" in vip else vip
