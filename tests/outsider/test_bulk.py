"""Large, uneven and churned tables, against a model made of dictionaries; and transfers that are broken off."""

import base64
import contextlib
import ipaddress
import json
import os
import shutil
import signal
import socket
import sqlite3
import threading
import time
from collections import Counter, defaultdict
from random import Random

import pytest

from tests import live
from tests.outsider.cloud import ORDER, Cloud, Load, slow, until
from tests.outsider.estate import COLUMNS, key_of, row, write_tables
from tests.outsider.test_partitions import Wire

pytestmark = slow
TABLES = {"vms": "vm", "ports": "port", "ips": "ip"}
SUBNETS = [row("subnets", "v4", "n", "10.0.0.0/8", "", ""), row("subnets", "v6", "n", "fd00::/64", "", "")]
SUBNETS += [row("subnets", "load", "m", "11.1.0.0/16", "", "")]
TEXTS = ["plain", "a,b", 'say "x"', "two\nlines", "cr\rlf\r\n", "ü€😀", "=1+1", " edge ", "x" * 3000, ""]
SIZES = {"empty": 0, "one": 1, "few": 129, "some": 5000, "many": 33_000, "most": 40_000}
# No promise says how fast a large host is scanned, or churn replayed. benchmarks/large_hosts.py times both.
PATIENCE = {} if os.environ.get("ROLLCALL_TIMED") else {"scan_s": 60, "ready_s": 240}


class Model:
    """Each VM is a bundle of rows, which stay together."""

    def __init__(self, seed):
        self.dice, self.hosts, self.made, self.projects = Random(seed), {host: {} for host in SIZES}, 0, {}

    def bundle(self):
        dice, self.made = self.dice, self.made + 1
        vm = f"v{self.made}{dice.choice(TEXTS[:6]) if dice.random() < 0.1 else ''}"
        extra = {f"note{dice.randrange(4)}": dice.choice(TEXTS[:8])} if dice.random() < 0.01 else {}
        name = dice.choice(TEXTS) if dice.random() < 0.1 else f"name{self.made}"
        rows = {"vms": [row("vms", vm, "", name, f"project{dice.randrange(7)}", 1, 1, "running", **extra)]}
        rows["ports"] = [row("ports", f"{vm}.{n}", "", vm, "n", "") for n in range(dice.choice([0, 1, 1, 2]))]
        rows["ips"] = []
        for place, port in enumerate(rows["ports"]):
            for subnet in SUBNETS[: dice.choice([0, 1, 2])]:
                ip = ipaddress.ip_address(subnet["cidr"].split("/")[0]) + 2 * self.made + place
                rows["ips"].append(row("ips", subnet["subnet"], ip, port["port"], "", "false"))
        self.projects |= {key_of(table, r): rows["vms"][0]["project"] for table in TABLES for r in rows[table]}
        return vm, rows

    def grow(self, host, count):
        self.hosts[host].update(self.bundle() for _ in range(count))

    def tables(self, host):
        return {t: [r | {"host": host} for rows in self.hosts[host].values() for r in rows[t]] for t in TABLES}

    def whole(self):
        parts = [self.tables(host) for host in self.hosts]
        return {table: [cells for part in parts for cells in part[table]] for table in TABLES}

    def churn(self, emptied):
        dice = self.dice
        for host, bundles in self.hosts.items():
            for vm in list(bundles):
                if (luck := dice.random()) < 0.05 or host == emptied:
                    del bundles[vm]
                elif luck < 0.1:
                    self.hosts[dice.choice(["few", "some", "many"])][vm] = bundles.pop(vm)
                elif luck < 0.15:
                    bundles[vm] = bundles[vm] | {"vms": [bundles[vm]["vms"][0] | {"power": "stopped"}]}
                elif luck < 0.152:
                    self.hosts["one"][vm] = bundles[vm]
        self.grow(dice.choice(list(SIZES)), dice.choice([3, 3000, 30_000]))

    def expected(self, backup):
        """By table and key: the state, the change since the backup, and the row if it is live."""
        found, now = {}, self.whole()
        for table in TABLES:
            held, listed = defaultdict(list), {key_of(table, cells): cells for cells in backup[table]}
            for cells in now[table]:
                held[key_of(table, cells)].append(cells)
            found[table] = dict.fromkeys(listed, ("reserved" if table == "ips" else "absent", "gone", {}))
            for key, rows in held.items():
                compared = [column for column in COLUMNS[table].split() if (table, column) != ("ips", "host")]
                change = (
                    "created"
                    if key not in listed
                    else any(rows[0][c] != listed[key][c] for c in compared) and "changed"
                )
                found[table][key] = ("unknown", "unknown", {}) if rows[1:] else ("live", change, rows[0])
        return found


def compare(cloud, replica, expected, projects):
    export, diff = cloud.export(replica), cloud.read(replica, "diff", limit=1)
    for table, kind in TABLES.items():
        rows = {key_of(table, cells): cells for cells in map(dict, export[table])}
        assert len(rows) == len(export[table]), "a resource has two rows"
        for key, (state, _, cells) in expected[table].items():
            assert rows[key]["state"] == state and cells.items() <= rows[key].items(), (rows[key], state, cells)
        others = {cells["state"] for key, cells in rows.items() if key not in expected[table]}
        assert others <= {"reserved" if table == "ips" else "absent"}
        assert diff["totals"][kind] == Counter(change for _, change, _ in expected[table].values() if change)
        changes = Counter((projects[key], f"{kind} {each[1]}") for key, each in expected[table].items() if each[1])
        assert all(diff["projects"][project][change] == count for (project, change), count in changes.items())
        for state in ("live", "unknown"):
            total = cloud.read(replica, "list", kind=kind, state=state, limit=1)["total"]
            assert total == sum(each[0] == state for each in expected[table].values())
        for key in Random(replica).sample(sorted(expected[table]), 30):
            reading = cloud.read(replica, "read", kind=kind, id=key[-1], within=key[0] if key[1:] else "")
            assert reading["state"] == expected[table][key][0]
    return export


def test_exports_lists_and_diffs_follow_a_model_through_churn_and_restarts(tmp_path):
    model = Model(int(os.environ.get("ROLLCALL_SEED", "901087")))
    for host, count in SIZES.items():
        model.grow(host, count)
    backup = model.whole()
    backup["ips"] = [cells | {"host": ""} for cells in backup["ips"]]
    with Cloud(tmp_path, **PATIENCE) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", model.tables(host)) for host in SIZES})
        cloud.rebuild(backup | {"subnets": SUBNETS}, "--exact-ids")  # Some of its ids end in a line break.
        for turn, emptied in enumerate(["one", "most", "many", "some"]):
            model.churn(emptied)
            for host in SIZES:
                with cloud.editing(host) as tables:
                    tables.update(model.tables(host))
            cloud.spawn("call", "call")
            time.sleep(model.dice.uniform(1, 4))
            cloud.kill(victim := cloud.leader())
            if turn % 2:
                shutil.rmtree(cloud.site / f"replica-{victim}/data")
            cloud.start(victim)
            cloud.finish("call")
            cloud.ready()
            expected = model.expected(backup)
            until(lambda: cloud.hosts_are("covered"))
            for _ in range(2):
                cloud.cli("call")
            compare(cloud, victim, expected, model.projects)
        last = compare(cloud, (victim + 1) % 3, expected, model.projects)
        cloud.cli("export", "--format", "sqlite", "--out", "cloud.db")
        with contextlib.closing(sqlite3.connect(tmp_path / "cloud.db")) as database:
            loaded = database.execute("SELECT vm, coalesce(name, ''), state FROM vms").fetchall()
        assert sorted(loaded) == sorted((r["vm"], r["name"], r["state"]) for r in map(dict, last["vms"]))
        assert not cloud.tracebacks()


def heavy_backup():
    """Many parts, which cannot be compressed."""
    dice = Random(3)
    names = (base64.b64encode(dice.randbytes(300)).decode() for _ in range(200_000))
    return [row("vms", f"v{number}", "a", name, "p", 1, 1, "running") for number, name in enumerate(names)]


def names_in(export):
    return {cells["vm"]: cells["name"] for cells in map(dict, export["vms"]) if cells["source"] == "backup"}


@pytest.mark.parametrize("who", ["leader", "follower"])
@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_a_backup_arrives_whole_although_a_replica_fails_during_its_upload(tmp_path, who, how):
    vms = heavy_backup()
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "vms": vms})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        victim = (cloud.leader() + (who == "follower")) % 3
        other = (victim + 1) % 3
        cloud.spawn("rebuild", "rebuild", *ORDER)
        status = until(lambda: (status := cloud.read(other, "status"))["backup_parts"] and status)
        cloud.signal(victim, how)
        began = time.monotonic()
        assert status["backup_missing"], "the upload was over before the fault"
        cloud.finish("rebuild")
        print(
            f"{len(status['backup_missing'])} of {status['backup_parts']} parts to go: {time.monotonic() - began:.1f} s"
        )
        cloud.kill(victim)
        cloud.start(victim)
        cloud.ready()
        for number in (other, victim):
            export = cloud.export(number)
            assert len(export["vms"]) == len(vms)
            assert names_in(export) == {cells["vm"]: cells["name"] for cells in vms}
        assert not cloud.tracebacks()


class HeldWire(Wire):
    """Carries 8 MiB, and no more until `goes_on` is set. So an export cannot end before its fault."""

    def __init__(self, port):
        self._left, self.is_holding, self.goes_on = 8 << 20, False, threading.Event()
        super().__init__(port)

    def close(self):
        self.goes_on.set()
        super().close()

    def _take(self, end):
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)  # Or the kernel may take in 32 MiB more.
        if self._left <= 0:
            self.is_holding = True
            self.goes_on.wait()
        data = super()._take(end)
        self._left -= len(data)
        return data


def export_with_a_kill(cloud, victim, received):
    def readers():
        return cloud.parts(0, "rollcall-store")[1:]

    until(lambda: not readers())
    with contextlib.closing(HeldWire(cloud.port)) as wire:
        config = cloud.only(0).with_name("held.toml")
        config.write_text(f'servers = ["127.0.0.1:{wire.port}"]\n')
        cloud.spawn("export", "export", "--format", "csv", "--out", "export", "--config", config)
        until(lambda: wire.is_holding or not received)
        found = until(readers)
        live.send(found) if victim == "reader" else cloud.kill(0)
        wire.goes_on.set()
        cloud.finish("export", codes=(0, 5) if not received else (5,))


def test_an_export_is_of_one_moment_and_appears_whole_or_not_at_all(tmp_path):
    vms = heavy_backup()
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        cloud.rebuild({"vms": vms, "subnets": SUBNETS})
        until(lambda: all(list(cloud.site.glob(f"replica-{n}/data/log/*.snapshot")) for n in cloud.replicas))
        with Load(cloud, [("load", "11.1")]) as load:
            load.goes_on()
            before = {grant["vm"] for grant in list(load.granted)}
            first = cloud.export(0)
            made = {cells["vm"] for cells in map(dict, first["vms"]) if cells["source"] != "backup"}
            assert before <= made == {cells["vm"] for cells in map(dict, first["ports"])}
            pending = [cells["state"] for cells in map(dict, first["ips"]) if not cells["source"].startswith("agent")]
            reserved = (cells for cells in map(dict, first["ips"]) if cells["state"] == "reserved")
            assert all(cells["source"].startswith("provision:") for cells in reserved)
            assert len(first["ips"]) - len(pending) == len(made)
            assert {*pending} <= {"reserved", "unknown"} and len(pending) <= len(cloud.replicas)  # One a caller.
            assert len(names_in(first)) == len(vms)
            for victim, received in (("reader", 0), ("reader", 1), ("replica", 1)):
                export_with_a_kill(cloud, victim, received)
                export = cloud.exported()
                assert export == first or not received
                assert len(names_in(export)) == len(vms)
                first = export
            load.goes_on()
        load.judge()
        assert [path.name for path in tmp_path.iterdir() if "export" in path.name and path.is_dir()] == ["export"]
        assert json.loads((tmp_path / "export/manifest.json").read_text())["rows"]["vms"] == len(first["vms"])


def test_rows_ended_in_bulk_disturb_no_other_host(tmp_path):
    first = ipaddress.ip_address("10.0.0.1")
    ips = [row("ips", "v4", first + number, f"p{number // 8}", "", "false") for number in range(400_000)]
    machines = {host: ("switch", {"ips": ips[side::2]}) for side, host in enumerate(["emptied", "retired"])}
    with Cloud(tmp_path, **PATIENCE) as cloud:
        cloud.start(*cloud.replicas)
        registrar = row("subnets", "load", "m", "11.1.0.0/16", "", "sw")
        cloud.add_agents(machines | {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [registrar]})})
        cloud.rebuild({"subnets": [SUBNETS[0], registrar]})

        def total(state):
            return cloud.read(0, "list", kind="ip", subnet="v4", state=state, limit=1)["total"]

        assert total("live") == len(ips)
        with Load(cloud, [("load", "11.1")]) as load:
            with cloud.editing("emptied") as tables:
                tables.clear()
            until(lambda: cloud.get(0, "read", kind="ip", id=first, within="v4")[1].get("state") == "reserved")
            cloud.kill("retired")
            until(lambda: cloud.read(0, "status")["hosts"].get("silent"))
            cloud.cli("retire", "--host", "retired")
            load.goes_on()
            cloud.cli("call")
            assert (total("live"), total("reserved")) == (0, len(ips))
        load.judge()
        assert {reading["state"] for _, _, reading in load.reads} == {"live"}
        assert not cloud.tracebacks()
