"""Repairs the ports of a simulated cloud. SQLite stands in for the database server, with the tables that matter."""

import csv
import json
import re
import sqlite3
from types import SimpleNamespace

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import OVS_AGENT
from rollcall.model.ids import LEAP, mac_for, subnet_id
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.gone import Gone
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.networks import Networks
from rollcall.openstack.repair.neutron.ports import Ports
from rollcall.openstack.repair.work import MARK, Doubt, Server, Work
from tests.openstack.firewalls import CIDR, HOSTS, POOL, Group, Neutron, Port, Rule

NETWORK, SUBNET = "c035e3dc-9772-467a-8db7-6912a628dc8f", "4a6a4774-3686-4e04-8952-c9dadf91fbde"
_OF_PORT, _OF_GROUP = (f"REFERENCES {table} (id) ON DELETE CASCADE" for table in ("ports", "securitygroups"))
_STANDARD = "standard_attr_id INTEGER REFERENCES standardattributes (id) ON DELETE CASCADE"
TABLES = {
    "standardattributes": "id INTEGER PRIMARY KEY, resource_type, created_at, updated_at, description, revision_number",
    "ports": "id PRIMARY KEY, network_id, mac_address, device_id, device_owner, admin_state_up, status, name, "
    f"ip_allocation, project_id, {_STANDARD}",
    "ipallocations": f"port_id {_OF_PORT}, ip_address UNIQUE, subnet_id, network_id",
    "ipallocationpools": "id, subnet_id, first_ip, last_ip",
    "allowedaddresspairs": f"port_id {_OF_PORT}, mac_address, ip_address",
    "securitygroups": f"id PRIMARY KEY, project_id, name, stateful, {_STANDARD}",
    "securitygrouprules": f"id PRIMARY KEY, project_id, security_group_id {_OF_GROUP}, remote_group_id {_OF_GROUP}, "
    "direction, ethertype, protocol, port_range_min, port_range_max, remote_ip_prefix, "
    f"remote_address_group_id, {_STANDARD}",
    "securitygroupportbindings": f"port_id {_OF_PORT}, security_group_id {_OF_GROUP}, "
    "PRIMARY KEY (port_id, security_group_id)",
    "default_security_group": "project_id PRIMARY KEY, security_group_id",
    schema.Admission.table: "kind, subject, value, host",
}
_FIXED = {
    "agents": [{"host": host, "agent_type": OVS_AGENT} for host in HOSTS],
    "networks": [{"id": NETWORK}],
    "networksegments": [{"id": "segment", "network_id": NETWORK, "network_type": "vxlan", "segmentation_id": "7"}],
    "subnets": [{"id": SUBNET, "network_id": NETWORK, "cidr": CIDR, "gateway_ip": "10.0.0.1", "enable_dhcp": "1"}],
}


def vm_of(port):
    return f"vm-{port}"


class Database:
    """neutron's and nova's in one."""

    name = "neutron"

    def __init__(self, cloud):
        self.locked, self.batches = set(), {}  # The VMs that a repair has locked.
        self.hosts = {}  # By port.
        self._db = sqlite3.connect(":memory:", isolation_level=None)
        self._db.executescript(
            "PRAGMA foreign_keys = ON;" + "".join(f"CREATE TABLE {t} ({c});" for t, c in TABLES.items())
        )
        self._insert("ipallocationpools", subnet_id=SUBNET, first_ip=POOL[0], last_ip=POOL[-1])
        self.follow(Neutron(), cloud)

    def _insert(self, table, **row):
        if "standard_attr_id" in TABLES[table]:
            row["standard_attr_id"] = self._insert("standardattributes", revision_number=1)
        marks = ", ".join("?" * len(row))
        return self._db.execute(
            f"INSERT OR IGNORE INTO {table} ({', '.join(row)}) VALUES ({marks})", [*row.values()]
        ).lastrowid

    def _delete(self, table, column, values):
        self._db.executemany(f"DELETE FROM {table} WHERE {column} = ?", [[value] for value in values])

    def follow(self, before, cloud):
        """Write what tenants have changed."""
        self._delete("ports", "id", before.ports.keys() - cloud.ports.keys())
        self._delete("securitygroups", "id", before.groups.keys() - cloud.groups.keys())
        for name, group in cloud.groups.items():
            if name not in before.groups:
                self._insert("securitygroups", id=name, project_id=group.project, stateful=1)
                self._insert("default_security_group", project_id=group.project, security_group_id=name)
        for name, group in cloud.groups.items():
            had = before.groups.get(name, Group("")).rules
            self._delete("securitygrouprules", "id", had.keys() - group.rules.keys())
            for key in (key for key in group.rules if key not in had):
                direction, protocol, first, last, remote, version = group.rules[key]
                row = (
                    {"remote_group_id": remote[1:]} if remote.startswith("@") else {"remote_ip_prefix": remote or None}
                )
                row |= {"protocol": protocol or None, "port_range_min": first or None, "port_range_max": last or None}
                row |= {"direction": direction, "ethertype": f"IPv{version}"}
                self._insert("securitygrouprules", id=key, security_group_id=name, **row)
        changed = {name: port for name, port in cloud.ports.items() if port != before.ports.get(name)}
        for table in ("ipallocations", "allowedaddresspairs", "securitygroupportbindings"):
            self._delete(table, "port_id", changed)
        for name, port in changed.items():
            device = {"device_id": vm_of(name), "device_owner": "compute:nova"} if port.host else {}
            row = {"network_id": NETWORK, "mac_address": mac_for(name), "admin_state_up": 1, "project_id": port.project}
            self._insert("ports", id=name, **row, **device)
            self.hosts[name] = port.host
            for ip in port.ips:
                self._insert("ipallocations", port_id=name, ip_address=ip, subnet_id=SUBNET, network_id=NETWORK)
            for pair in sorted(port.pairs):
                self._insert("allowedaddresspairs", port_id=name, mac_address=mac_for(name), ip_address=pair)
            for group in sorted(port.groups):
                self._insert("securitygroupportbindings", port_id=name, security_group_id=group)

    def select(self, table):
        if table == "instance_system_metadata":
            return [{"instance_uuid": vm, "key": MARK} for vm in sorted(self.locked)]
        if table not in TABLES:
            return _FIXED.get(table, [])
        found = self._db.execute(f"SELECT * FROM {table}")
        names = [each[0] for each in found.description]
        return [
            {name: "" if value is None else str(value) for name, value in zip(names, row, strict=True)} for row in found
        ]

    def rows(self, kind):
        return (kind(*(row.get(name, "") for name in kind.__struct_fields__)) for row in self.select(kind.table))

    current = rows

    def column(self, kind, name):
        return (getattr(row, name) for row in self.rows(kind))

    def apply(self, script):
        variables = {}
        for line in (line for line in script.lines if not line.startswith("\n--")):
            if (table := re.search(r"`neutron`\.`(\w+)`", line)) and table[1] not in TABLES:
                continue
            line = re.sub(
                r"@(\w*attributes)(?!\w| = )", lambda name: str(variables[name[1]]), line.replace("`neutron`.", "")
            )
            for theirs, ours in (
                (" FROM DUAL", ""),
                ("UTC_TIMESTAMP()", "NULL"),
                ("INSERT IGNORE", "INSERT OR IGNORE"),
            ):
                line = line.replace(theirs, ours)
            if setting := re.fullmatch(r"SET @(\w+) = (.*);", line.replace("LAST_INSERT_ID", "last_insert_rowid")):
                (variables[setting[1]],) = self._db.execute(f"SELECT {setting[2]}").fetchone()
            else:
                self._db.execute(line)

    def leap(self):
        self._db.execute(f"UPDATE standardattributes SET revision_number = revision_number + {LEAP}")

    def cloud(self, machines):
        """What neutron has now, with each port where it is in `machines`."""
        cloud = Neutron({row["id"]: Group(row["project_id"]) for row in self.select("securitygroups")})
        for row in self.select("securitygrouprules"):
            remote = f"@{row['remote_group_id']}" if row["remote_group_id"] else row["remote_ip_prefix"]
            numbers = (int(row[f"port_range_{end}"] or 0) for end in ("min", "max"))
            rule = Rule(row["direction"], row["protocol"], *numbers, remote, row["ethertype"][-1])
            cloud.groups[row["security_group_id"]].rules[row["id"]] = rule
        for row in self.select("ports"):
            real = machines.ports.get(row["id"], Port("", [], set()))
            cloud.ports[row["id"]] = Port(row["project_id"], [], set(), real.host, real.is_running)
        for row in self.select("ipallocations"):
            cloud.ports[row["port_id"]].ips.append(row["ip_address"])
        for row in self.select("allowedaddresspairs"):
            cloud.ports[row["port_id"]].pairs.add(row["ip_address"])
        for row in self.select("securitygroupportbindings"):
            cloud.ports[row["port_id"]].groups.add(row["security_group_id"])
        return cloud

    def pool(self):
        spans = [(POOL.index(row["first_ip"]), POOL.index(row["last_ip"])) for row in self.select("ipallocationpools")]
        return [ip for first, last in spans for ip in POOL[first : last + 1]]


def export(folder, database, machines, reports, dark, *, is_hybrid=False):
    """`reports` has what agents read from each running port's flows. DHCP lists every port of `machines`."""
    space = subnet_id(NETWORK, CIDR)
    tables = {
        "hosts": [
            {"host": host, "kind": "hypervisor", "state": "unknown" if host == dark else "live"} for host in HOSTS
        ]
    }
    tables |= {"subnets": [{"subnet": space, "network": NETWORK, "state": "live"}], "vms": [], "ports": [], "ips": []}
    dumped, leases, unseen = {row["id"]: row for row in database.select("ports")}, [], []
    for name, port in machines.ports.items():
        seen = {"state": "live", "source": f"agent:{port.host}", "host": port.host, "vm": vm_of(name)}
        address = {"subnet": space, "ip": port.ips[0], "mac": mac_for(name)}
        if port.host in ("", dark):
            tables["ips"].append(address | {"state": "unknown" if dark else "reserved", "witness": "true"})
            unseen.append(address | {"host": next(host for host in HOSTS if host != dark)})
            continue
        firewall, memberless = reports.get(name, ("", ""))
        row = {"port": name, "network": NETWORK, "mac": mac_for(name), "firewall": firewall, "memberless": memberless}
        row |= {"owned_by": "flows" if port.is_running else "metadata", "network_type": "vxlan", "segment": "7"}
        row["exact_pairs"] = "true" * is_hybrid
        if port.is_running:
            row["unclaimed"] = " ".join(f"{it},{mac_for(name)},flows" for it in sorted(port.pairs) if "/" not in it)
            row["allowed_ranges"] = " ".join(f"{it},{mac_for(name)}" for it in sorted(port.pairs) if "/" in it)
        tables["ports"].append(seen | row)
        tables["vms"].append(seen | {"power": "running" if port.is_running else "stopped", "manager": "nova"})
        tables["ips"].append(seen | address | {"port": name})
        leases.append(address)
    for name in sorted(dumped.keys() - {row["port"] for row in tables["ports"]}):
        if dumped[name]["device_owner"].startswith("compute"):
            row = {"port": name, "vm": vm_of(name), "source": "backup", "state": "unknown" if dark else "absent"}
            tables["ports"].append(row | {"host": database.hosts.get(name, "")})
    for table in ("hosts", "subnets", "vms", "ports", "ips", "volumes", "attachments"):
        with (folder / f"{table}.csv").open("w", newline="") as file:
            rows = tables.get(table, [])
            writer = csv.DictWriter(file, list(dict.fromkeys(["state", *(name for row in rows for name in row)])))
            writer.writeheader()
            writer.writerows(rows)
    manifest = {"hosts_whole": True, "unshown": {"leases": leases, "unseen_leases": unseen}}
    (folder / "manifest.json").write_text(json.dumps(manifest))
    return Evidence(folder)


def repair(database, evidence, machines, **settings):
    """Returns the work of a repair of the ports, which is yet to be applied."""
    databases = SimpleNamespace(one=lambda _: database, all=lambda _: [database], take=lambda build: build(databases))
    work = Work(evidence, databases, Gone(None), **settings)
    for name, fact in evidence.ports.items():
        if fact.reported:
            vm, project = evidence.vms[fact["vm"]], machines.ports[name].project
            is_behind = fact["vm"] in database.locked
            work.servers[fact["vm"]] = Server(vm, fact["host"], database, project, "", "nova", False, False, is_behind)
        else:
            work.doubt(fact["vm"], Doubt.UNKNOWN, "no host reports it")
    highest = max(map(int, database.column(schema.Standard, "revision_number")))
    networks = Networks(work, LEAP + highest)
    Ports(work, networks, Addresses(work, networks)).repair()
    return work
