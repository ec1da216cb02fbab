"""Writes small estates and judges a drill's output, from the public format alone. It imports nothing of Rollcall."""

import copy
import csv
import functools
import hashlib
import ipaddress
import json
import re
import subprocess
import sys
import uuid
from collections import Counter, defaultdict

from tests import drills

COLUMNS = {
    "hosts": "host kind rack vcpus ram_mb",
    "subnets": "subnet network cidr racks registrar",
    "vms": "vm host name project vcpus ram_mb power",
    "ports": "port host vm network mac",
    "ips": "subnet ip port host shared",
    "volumes": "volume host size_gb project multiattach",
    "attachments": "volume vm host",
    "exports": "volume host client",
    "links": "host peer",
}
KEYS = {"vms": ("vm",), "ports": ("port",), "ips": ("subnet", "ip"), "volumes": ("volume",)}
KEYS |= {"attachments": ("volume", "vm"), "hosts": ("host",), "subnets": ("subnet",)}


def random_id(name):
    """A version 4 UUID that is the same in every run."""
    return str(uuid.UUID(bytes=hashlib.sha256(name.encode()).digest()[:16], version=4))


def row(table, *values, **extra):
    return dict(zip(COLUMNS[table].split(), map(str, values), strict=True)) | extra


@functools.cache
def _spelt(ip):
    return str(ipaddress.ip_address(ip))


def key_of(table, cells):
    return tuple(_spelt(cells[c]) if c == "ip" else cells[c] for c in KEYS[table])


def renamed(value, names):
    """The same JSON value, with these texts replaced wherever they are a whole string."""
    if isinstance(value, dict):
        return {key: renamed(each, names) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [renamed(each, names) for each in value]
    return names.get(value, value)


def read_table(path):
    if not path.exists():
        return []
    with path.open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_tables(folder, tables, dialect=csv.excel):
    folder.mkdir(parents=True)
    for table, rows in tables.items():
        if rows:
            with (folder / f"{table}.csv").open("w", newline="", encoding="utf-8") as file:
                columns = list(dict.fromkeys(column for cells in rows for column in cells))
                writer = csv.DictWriter(file, columns, dialect=dialect)
                writer.writeheader()
                writer.writerows(rows)


class Estate:
    """A cloud under construction, with the answers expected of it.

    An expected answer is `state` or `state/reason`, with `|` between alternatives.
    """

    def __init__(self):
        self.live, self.backup, self.epoch, self.replicas = defaultdict(list), None, None, 3
        self.events, self.answers, self.final, self.scopes, self.checks = [], {}, [], {}, []
        self.registrars, self.placed = {}, []
        self.chosen_ids = set()  # New VMs to ask for under these very names. See `random_ids`.
        self.backup_dialect = csv.excel
        self.settled_for_s = 0  # Before the first event, where that is meant for a settled store.

    def add(self, table, *values, **extra):
        self.live[table].append(row(table, *values, **extra))
        return self.live[table][-1]

    def rack(self, rack, *hypervisors, vcpus=64):
        self.add("hosts", f"sw-{rack}", "switch", rack, "", "")
        for host in hypervisors:
            self.host(host, rack, vcpus=vcpus)

    def host(self, host, rack, kind="hypervisor", vcpus=64):
        self.add("hosts", host, kind, rack, *((vcpus, vcpus * 1024) if kind == "hypervisor" else ("", "")))
        self.add("links", f"sw-{rack}", host)

    def subnet(self, subnet, cidr, racks="", registrar=""):
        self.add("subnets", subnet, f"net-{subnet}", cidr, racks, registrar)
        self.registrars[subnet] = registrar

    def rows(self, vm, host, subnet=None, ip=None, power="running", vcpus=2, shared="false"):
        rows = {"vms": [row("vms", vm, host, f"name-{vm}", "proj", vcpus, vcpus * 1024, power)]}
        if subnet:
            mac = "02:00:" + ":".join(f"{byte:02x}" for byte in vm.encode()[-4:].rjust(4, b"0"))
            rows["ports"] = [row("ports", f"p-{vm}", host, vm, f"net-{subnet}", mac)]
            rows["ips"] = [row("ips", subnet, ip, f"p-{vm}", host, shared)]
        return rows

    def vm(self, vm, host, subnet=None, ip=None, bind=True, **options):
        rows = self.rows(vm, host, subnet, ip, **options)
        for table, more in rows.items():
            self.live[table] += copy.deepcopy(more)
        if bind and self.registrars.get(subnet):
            self.add("ips", subnet, ip, f"p-{vm}", self.registrars[subnet], options.get("shared", "false"))
        return rows

    def volume(self, volume, node, *holders, multiattach="false"):
        self.add("volumes", volume, node, 10, "proj", multiattach)
        for vm, host in holders:
            self.add("attachments", volume, vm, host)
        for host in dict.fromkeys(host for _, host in holders):
            self.add("exports", volume, node, host)

    def drop(self, *ids):
        """Removes every live row that names one of these."""
        for rows in self.live.values():
            rows[:] = [cells for cells in rows if not set(ids) & set(cells.values())]

    def take_backup(self):
        self.backup = {t: copy.deepcopy(rows) for t, rows in self.live.items() if t not in ("exports", "links")}
        addresses = {(r["subnet"], r["ip"], r["port"]): r | {"host": ""} for r in self.backup.get("ips", [])}
        self.backup["ips"] = list(addresses.values())

    def change(self, at, host, **change):
        self.events.append({"at": at, "host": host, **change})

    def fault(self, at, fault, *hosts, **more):
        self.events.append({"at": at, "fault": fault, **({"hosts": hosts} if hosts else {}), **more})

    def operator(self, at, command):
        self.events.append({"at": at, "operator": command.split()})

    def roster(self, at, **racks):
        """The operator confirms the list of hosts, with a file that places these hypervisors."""
        self.placed = [row("hosts", host, "hypervisor", rack, 64, 65536) for host, rack in racks.items()]
        self.operator(at, "roster confirm ../../estate/roster/hosts.csv")

    def request(self, at, expected, fields, **request):
        name = f"q{len(self.answers)}"
        self.events.append({"at": at, "id": name, **request})
        self.answers[name] = (expected, fields)
        return name

    def read(self, at, expected, host=None, **what):
        return self.request(at, expected, {"host": host} if host else {}, read=what)

    def provision(self, at, expected, vm, subnet, vcpus=1, gets=None, **more):
        request = {"vm": vm, "vcpus": vcpus, "ram_mb": 1024, "subnet": subnet} | more
        return self.request(at, expected, gets or {}, provision=request)

    def ends(self, table, key, expected, rows=1, **cells):
        self.final.append((table, tuple(key.split()), expected, rows, cells))

    def random_ids(self):
        """A new VM has a short name in the test and a random id in the drill, as a caller's should."""
        changes = [event.get(verb, {}) for event in self.events for verb in ("add", "remove")]
        known = {cells["vm"] for tables in (self.live, self.backup or {}, *changes) for cells in tables.get("vms", ())}
        asked = {event["provision"]["vm"] for event in self.events if "provision" in event} - known - self.chosen_ids
        return {vm: random_id(vm) for vm in asked if re.fullmatch("[a-z][a-z0-9-]*", str(vm))}

    def run(self, folder):
        """Runs the drill and returns every disagreement."""
        estate, out = folder / "estate", folder / "out"
        write_tables(estate / "live", self.live)
        if self.backup is not None:
            write_tables(estate / "backup", self.backup, self.backup_dialect)
        if self.placed:
            write_tables(estate / "roster", {"hosts": self.placed})
        if self.epoch is not None:
            (estate / "backup/epoch.txt").write_text(f"{self.epoch}\n")
        self.events.sort(key=lambda event: event["at"])
        ids = self.random_ids()
        if self.events:
            lines = (
                json.dumps(with_ids(event, ids)) + "\n" for event in drills.by_cause(self.events, self.settled_for_s)
            )
            (estate / "events.jsonl").write_text("".join(lines))
        command = ["drill", "--estate", estate, "--out", out, "--replicas", str(self.replicas)]
        done = subprocess.run(
            [sys.executable, "-m", "rollcall", *command], capture_output=True, text=True, start_new_session=True
        )
        (folder / "drill.txt").write_text(done.stdout + done.stderr)
        faults = [f"exit {done.returncode}: {drills.failure(done.stdout + done.stderr)}"] if done.returncode else []
        if (out / "export").exists():
            result = Result(out, {id: name for name, id in ids.items()})
            faults += [*self.judge_answers(result), *self.judge_export(result), *self.judge_safety(result)]
            faults += [text for text, holds in self.checks if not holds(result)]
        return faults

    def judge_answers(self, result):
        if sorted(line["id"] for line in result.lines) != sorted(self.answers):
            yield "the history does not have one line for each request"
        for line in result.lines:
            expected, fields = self.answers[line["id"]]
            got = line["outcome"] if "outcome" in line else line["state"]
            if not matches(expected, got, line["reason"]) or any(line[k] != v for k, v in fields.items()):
                request = next(event for event in self.events if event.get("id") == line["id"])
                yield f"{request}: expected {expected} {fields}, got {line}"

    def judge_export(self, result):
        for table, key, expected, count, cells in self.final:
            found = [r for r in result.export[table] if key_of(table, r) == key]
            if not found and "absent" in expected:
                continue
            right = all(matches(expected, r["state"], r["reason"]) and cells.items() <= r.items() for r in found)
            if not right or len(found) != count:
                yield f"{table} {key}: expected {count} x {expected} {cells}, got {found}"
        for scope, expected in self.scopes.items():
            if result.scopes.get(scope) not in expected.split("|"):
                yield f"{scope}: expected {expected}, got {result.scopes.get(scope)}"
        if result.timings["settled_s"] is None:
            yield "never settled"

    def gone_for_good(self):
        """Hosts that were retired by name while dead or cut off, and have stayed so."""
        retired, last = set(), {}
        for event in self.events:
            if event.get("operator", [])[:2] == ["retire", "--host"]:
                retired.add(event["operator"][2])
            retired.difference_update(event.get("hosts", ()))
            last |= dict.fromkeys(event.get("hosts", ()), event.get("fault"))
        return {host for host in retired if last.get(host) in ("kill_agent", "cut")}

    def judge_safety(self, result):
        for command in result.commands:
            harmless = command["sender"] == "store" and command["action"] in ("create", "bind", "export")
            if command["accepted"] and not harmless:
                yield f"accepted {command}"
        asked = {event["id"]: event["provision"] for event in self.events if "provision" in event}
        outcomes = defaultdict(set)
        for name, request in asked.items():
            outcomes[request["vm"]].add(result.history[name]["outcome"])
        expected = Counter({(r["vm"], r["host"], r["power"]) for r in self.live["vms"]})
        for event in self.events:
            expected.subtract((r["vm"], r["host"], r["power"]) for r in event.get("remove", {}).get("vms", []))
            expected.update((r["vm"], r["host"], r["power"]) for r in event.get("add", {}).get("vms", []))
        after = Counter((r["vm"], r["host"], r["power"]) for r in result.after["vms"])
        if expected - after:
            yield f"disturbed: {expected - after}"
        new = Counter(vm for vm, _, _ in (after - expected).elements())
        yield from (f"{vm} made {n} times" for vm, n in new.items() if n > 1 or outcomes[vm] <= {"refused"})
        yield from (f"{vm} is not there" for vm, seen in outcomes.items() if "created" in seen and vm not in new)
        new_ports = {r["port"] for r in result.after["ports"] if r["vm"] in new}
        holders = defaultdict(set)
        for cells in result.after["ips"]:
            holders[key_of("ips", cells)].add(cells["port"])
        yield from (f"{ip} held twice" for ip, ports in holders.items() if len(ports) > 1 and ports & new_ports)
        if result.scopes["cloud"] == "complete":
            gone, old = self.gone_for_good(), (self.backup or {}).get("volumes", ())
            volumes = {cells["backend_id"]: cells["volume"] for cells in old if cells.get("backend_id")}
            for table in ("vms", "ports", "attachments", "volumes"):
                listed = Counter((*key_of(table, r), r["host"]) for r in result.export[table] if r["state"] == "live")
                there = (renamed(r, volumes) for r in result.after[table] if r["host"] not in gone)
                if listed != Counter((*key_of(table, r), r["host"]) for r in there):
                    yield f"the cloud is complete, but {table} differ from the data plane"


def with_ids(event, ids):
    asked = {verb: event[verb] for verb in ("read", "provision") if "vm" in event.get(verb, ())}
    event = event | {verb: what | {"vm": ids.get(what["vm"], what["vm"])} for verb, what in asked.items()}
    return event | {"operator": renamed(event["operator"], ids)} if "operator" in event else event


def matches(expected, state, reason):
    return expected == "any" or bool({str(state), f"{state}/{reason}"} & set(expected.split("|")))


class Result:
    def __init__(self, out, names=None):
        self.export = {table: read_table(out / f"export/{table}.csv") for table in KEYS}
        self.after = {table: read_table(out / f"after/{table}.csv") for table in COLUMNS}
        if names:
            self.export, self.after = renamed(self.export, names), renamed(self.after, names)
        self.operator = read_lines(out / "operator.jsonl")
        self.out = out
        self.scopes = {r["scope"]: r["state"] for r in read_table(out / "export/scopes.csv")}
        self.lines = read_lines(out / "history.jsonl")
        self.history = {line["id"]: line for line in self.lines}
        self.commands = renamed(read_lines(out / "commands.jsonl"), names or {})
        self.timings = json.loads((out / "timings.json").read_text())

    def created(self, names):
        return sum(self.history[name]["outcome"] == "created" for name in names)


def small(estate):
    """Two racks, a storage node, a subnet for each rack, a fleet-wide one and one with a registrar."""
    estate.rack("r1", "a", "b")
    estate.rack("r2", "c", "d")
    estate.host("st", "r1", "storage")
    estate.subnet("s1", "10.1.0.0/24", "r1")
    estate.subnet("s2", "10.2.0.0/24", "r2")
    estate.subnet("wide", "10.3.0.0/24")
    estate.subnet("reg", "10.4.0.0/24", registrar="sw-r1")
    for number, (host, subnet) in enumerate([("a", "s1"), ("c", "s2"), ("b", "wide"), ("d", "reg")], 1):
        estate.vm(f"v{number}", host, subnet, f"10.{number}.0.5")
    estate.take_backup()
