"""A rebuild on real processes, with everything that can go wrong drawn from a seed and aimed at its first seconds."""

import base64
import contextlib
import json
import shutil
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import parse_headers
from random import Random
from urllib.parse import urlencode

import psutil

from tests import live
from tests.outsider.cloud import NO_ERA_YET, ORDER, ask, era_at, until
from tests.outsider.estate import row, write_tables

RACKS = {f"h{number}": f"r{1 + number % 2}" for number in range(10)}
CLONED, TWINS = "h9", ("h0", "h3")
SUBNETS = [row("subnets", "wide", "n", "10.1.0.0/16", "", ""), row("subnets", "reg", "n", "10.2.0.0/16", "", "sw")]
SECONDS = 10
PARTS = [f"rollcall-{name}" for name in ("front", "api", "store", "log", "gate")]


@dataclass
class Vm:
    """Its fate is to stay, move, stop or be deleted; or it is a twin, or gone since the backup."""

    name: str
    fate: str
    host: str
    subnet: str
    ip: str
    padding: str = field(repr=False)
    target: str = ""
    changed_at: float = float("inf")

    def rows(self, host, power="running"):
        return {
            "vms": [row("vms", self.name, host, "", "p", 1, 1, power, padding=self.padding)],
            "ports": [row("ports", f"p-{self.name}", host, self.name, "n", "")],
            "ips": [row("ips", self.subnet, self.ip, f"p-{self.name}", host, "false")],
        }


@dataclass
class Call:
    sent: float
    done: float
    asked: dict
    status: int
    answer: dict


def _add(tables, rows):
    for table, more in rows.items():
        tables.setdefault(table, []).extend(more)


def _remove(tables, rows):
    for table, (cells,) in rows.items():
        tables[table].remove(cells)


class Storm:
    """The agents and the client that orders it run `source`."""

    def __init__(self, cloud, seed, source=None):
        self.cloud, self.seed, self.source, dice = cloud, seed, source, Random(seed)
        self.reads, self.provisions, self.decisions, self.exports, self.diary = [], [], [], [], []
        self.recorded_from = 0.0  # Agents that ran before this time kept no record of their creates.
        self._over, self._cloned, self._orders, self.vms = threading.Event(), False, 0, {}
        fates = ["twin"] + 10 * ["move", "stop", "delete"] + 1000 * ["gone"] + 12_000 * ["stay"]
        for number, fate in enumerate(fates):
            subnet = dice.choice(SUBNETS)
            ip = f"{subnet['cidr'][:4]}.{number // 250}.{number % 250 + 2}"
            text = base64.b64encode(dice.randbytes(3600)).decode()  # So the reports fill several lots, and a snapshot.
            host, target = TWINS if fate == "twin" else dice.sample(list(RACKS), 2)
            self.vms[f"v{number}"] = Vm(f"v{number}", fate, host, subnet["subnet"], ip, text, target)
        everyone = list(self.vms.values())
        self.watched = everyone[:36] + everyone[-20:]
        self.listed = {vm.name for vm in everyone if vm.fate == "gone" or dice.random() < 0.5}
        self.flags = ORDER
        self.scrapped = dice.random() < 0.3

    def prepare(self):
        cloud, backup = self.cloud, {"subnets": SUBNETS}
        machines = {host: ("hypervisor", {}) for host in RACKS} | {"sw": ("switch", {"subnets": SUBNETS[1:]})}
        for vm in self.vms.values():
            for host in {"gone": [], "twin": TWINS}.get(vm.fate, [vm.host]):
                _add(machines[host][1], vm.rows(host))
            if vm.subnet == "reg" and vm.fate != "gone":
                _add(machines["sw"][1], {"ips": vm.rows("sw")["ips"]})
            if vm.name in self.listed:
                old = vm.rows(vm.target, "paused")
                old["vms"][0]["labels"], old["ips"][0]["host"] = f"of {vm.name}", ""
                _add(backup, old)
        cloud.add_agents(machines, source=self.source, racks=RACKS)
        scrapped = [row("hosts", "scrapped", "hypervisor", "r1", 8, 8192)] * self.scrapped
        write_tables(cloud.folder / "backup", backup | {"hosts": cloud.hosts + scrapped})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        for folder in [*cloud.site.glob("replica-*/data"), *cloud.folder.glob("agents/*/state")]:
            live.copy_folder(folder, folder.with_name("old"))

    @contextlib.contextmanager
    def watching(self):
        jobs = [(job, number) for job in (self._read, self._provision) for number in self.cloud.replicas]
        jobs.append((self._export, 0))
        with ThreadPoolExecutor(len(jobs)) as pool:
            started = [pool.submit(job, self._dice(job, number), number) for job, number in jobs]
            try:
                yield
            finally:
                self._over.set()
        for each in started:
            each.result()

    def blow(self):
        """Returns once every fault is repaired, and the rebuild has settled."""
        cloud, dice = self.cloud, self._dice(self.blow)
        late = dice.sample([*RACKS, "sw"], 7)
        self.signal_agents(signal.SIGSTOP, late)
        jobs = [(self._order,), (self._hit_replicas,), (self._change_vms,), (self._decide,)]
        jobs += [(self._hit_agent, host) for host in late]
        with ThreadPoolExecutor(len(jobs)) as pool:
            for each in [pool.submit(job, self._dice(job, *more), *more) for job, *more in jobs]:
                each.result()
        if self._cloned:
            cloud.kill("clone")
            time.sleep(10)
            cloud.cli("retire", "--host", CLONED, codes=(0, 3))
        self.settle()

    def order(self):
        """Returns once the command has read the backup, and the store has an order."""
        self.cloud.spawn("rebuild", "rebuild", *self.flags, "--timeout", 40, source=self.source)
        self._orders += "--backup" in self.flags
        until(lambda: self.cloud.log("rebuild").count("Read the backup") == self._orders)
        if "--backup" not in self.flags:  # Nothing else shows that it has got under way.
            command = psutil.Process(self.cloud.running["rebuild"].pid)
            until(lambda: live.has_ended(command) or live.those([command], psutil.Process.net_connections))
        until(self._ordered)

    def signal_agents(self, number, hosts=(*RACKS, "sw")):
        for host in hosts:
            self.cloud.signal(host, number)

    def settle(self):
        """And waits for one more VM."""
        cloud = self.cloud
        cloud.cli("rebuild", *self.flags, "--timeout", 60)
        until(lambda: cloud.hosts_are("covered"))
        if self.scrapped:
            cloud.cli("retire", "--host", "scrapped", codes=(0, 3))
        for _ in range(2):
            cloud.cli("call")
        asked = len(self.provisions)
        until(lambda: any(call.status == 200 for call in self.provisions[asked:]))

    def _dice(self, job, *more):
        return Random(f"{self.seed} {job.__name__} {more}")

    def _note(self, *words):
        self.diary.append((round(time.monotonic(), 2), *words))

    def _ordered(self):
        views = (self.cloud.get(number, "status")[1] for number in self.cloud.replicas)
        return any(view.get("generation") for view in views)

    def _call(self, calls, connection, asked, path, body=None):
        sent = time.monotonic()
        status, answer = ask(connection, path, body)
        calls.append(Call(sent, time.monotonic(), asked, status, answer))

    def _read(self, dice, replica):
        with contextlib.closing(self.cloud.connect(replica)) as connection:
            while not self._over.wait(0.005):
                self._call(self.reads, connection, *self._question(dice))

    def _question(self, dice):
        vm = dice.choice(self.watched)
        kinds = [("vm", vm.name, ""), ("port", f"p-{vm.name}", ""), ("ip", vm.ip, vm.subnet)]
        query = dict(zip(("kind", "id", "within"), dice.choice(kinds), strict=True))
        return query | {"vm": vm.name}, f"/v1/read?{urlencode(query)}"

    def _provision(self, dice, replica):
        era = NO_ERA_YET
        with contextlib.closing(self.cloud.connect(replica)) as connection:
            while not self._over.wait(0.1):
                vm = dice.choice(self.watched)
                wish = {"request": uuid.uuid4().hex, "vm": uuid.uuid4().hex, "vcpus": 1, "ram_mb": 1}
                wish |= {"subnet": vm.subnet, "ip": dice.choice([vm.ip, vm.ip, ""])}
                era = era_at(connection, era)
                wish["request"] = f"{era}-{wish['request']}"
                self._call(self.provisions, connection, wish, "/v1/provision", wish)

    def _export(self, dice, _):
        cloud = self.cloud
        configs = [cloud.only(number) for number in cloud.replicas]
        while not self._over.wait(0.5):
            cloud.spawn("export", "export", "--format", "csv", "--out", "export", "--config", dice.choice(configs))
            if cloud.running["export"].wait() == 0:
                tables = cloud.exported()
                scopes = {cells["scope"]: cells["state"] for cells in map(dict, tables["scopes"])}
                self.exports.append((scopes, [(r["vm"], r["state"], r["host"]) for r in map(dict, tables["vms"])]))
            del cloud.running["export"]

    def _order(self, dice):
        cloud = self.cloud
        for _ in range(dice.randrange(3)):
            self.order()
            time.sleep(dice.choice([0, 0.05, 0.2, 1]))
            cloud.signal("rebuild", dice.choice([signal.SIGINT, signal.SIGKILL]))
            cloud.running.pop("rebuild").wait()
            self._note("interrupted the rebuild")
        self.order()
        cloud.finish("rebuild", codes=(0, 5, 6))

    def _swap_disk(self, folder, disk):
        if disk != "keep":
            shutil.rmtree(folder, ignore_errors=True)
        if disk == "old" and folder.with_name("old").exists():
            shutil.copytree(folder.with_name("old"), folder)

    def _hit_replicas(self, dice):
        cloud = self.cloud
        until(self._ordered)
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            time.sleep(dice.choice([0, 0.1, 0.3, 1]))
            leader = cloud.leader()
            victims = [(leader + step) % len(cloud.replicas) for step in cloud.replicas]
            victims = victims[dice.random() < 0.3 :][: dice.randint(1, len(cloud.replicas) // 2)]
            fault = dice.choice(["kill", "kill", "pause", "all", "hang", "hang", "part"])
            disk, seconds = dice.choice(["keep", "old", "empty"]), dice.uniform(0, 3)
            self._note(fault, victims, f"{leader=} {disk=} {seconds=:.1f}")
            if fault == "part":
                part = dice.choice(["rollcall-store", "rollcall-log", "rollcall-gate"])
                until(lambda part=part, victim=victims[0]: cloud.parts(victim, part))[0].kill()
            elif fault == "pause":
                for number in (signal.SIGSTOP, signal.SIGCONT):
                    for victim in victims:
                        cloud.signal(victim, number)
                    time.sleep(seconds * (number == signal.SIGSTOP))
            else:
                if fault == "hang":  # Only the leader's store plans, so the rebuild cannot settle.
                    until(lambda leader=leader: cloud.parts(leader, "rollcall-store"))[0].suspend()
                    time.sleep(3 * seconds)
                    victims = dice.choice([[leader], list(cloud.replicas)])
                victims = list(cloud.replicas) if fault == "all" else victims
                if len(victims) == len(cloud.replicas):
                    dice.shuffle(victims)
                    disk = "keep" if disk == "empty" else disk
                for victim in victims:
                    cloud.kill(victim)
                time.sleep(seconds / 3)
                self._swap_disk(cloud.site / f"replica-{victims[0]}/data", disk)
                cloud.start(*victims)
            cloud.ready()

    def _hit_agent(self, dice, host):
        """It is paused, so that first reports keep coming for a while."""
        cloud, folder = self.cloud, self.cloud.folder / f"agents/{host}"
        until(self._ordered)
        time.sleep(dice.uniform(0, dice.choice([2, SECONDS])))
        cloud.signal(host, signal.SIGCONT)
        self._note("resumed", host)
        time.sleep(dice.uniform(0, 1))
        if host == CLONED:
            self._note("cloned", host)
            live.copy_folder(folder, folder.with_name("clone"))
            cloud.spawn("clone", "agent", "--config", "agents/clone/agent.toml")
            self._cloned = True
            return
        for _ in range(dice.choice([0, 1, 2])):
            cloud.kill(host)
            self._swap_disk(folder / "state", disk := dice.choice(["keep", "old", "empty"]))
            self._note("restarted", host, disk)
            cloud.start_agent(host, self.source)
            time.sleep(dice.uniform(0.3, 2))

    def _change_vms(self, dice):
        until(self._ordered)
        for vm in dice.sample(self.watched[1:31], 30):
            time.sleep(dice.uniform(0, SECONDS / 20))
            vm.changed_at, rows = time.monotonic(), vm.rows(vm.host)
            with self.cloud.editing(vm.host) as tables:
                _remove(tables, rows)
                if vm.fate == "stop":
                    _add(tables, vm.rows(vm.host, "stopped"))
                elif vm.fate == "move":
                    tables["changes"] = [{"remove": rows, "why": "migrated"}]
            if vm.fate == "move":
                time.sleep(dice.uniform(0, 0.6))
                with self.cloud.editing(vm.target) as tables:
                    _add(tables, vm.rows(vm.target))
                with self.cloud.editing(vm.host) as tables:
                    del tables["changes"]

    def _decide(self, dice):
        cloud = self.cloud
        acts = [{"act": "seal"}, {"act": "release"}, {"act": "roster"}, {"act": "rollcall"}, None]
        acts += [{"act": act, "hosts": ["scrapped"]} for act in ("attest", "retire")] * self.scrapped
        until(self._ordered)
        for _ in range(count := dice.choice([0, 3, 12])):
            time.sleep(dice.uniform(0, 2 * SECONDS / count))
            self._note("decided", json.dumps(act := dice.choice(acts)))
            if not act:
                cloud.spawn("epoch", "epoch", "advance")
                cloud.finish("epoch", codes=(0, 3, 5, 6))
                continue
            body = {"id": (name := uuid.uuid4().hex), "what": act, "why": name}
            with contextlib.closing(cloud.connect(dice.choice(cloud.replicas))) as connection:
                self._call(self.decisions, connection, body, "/v1/decide", body)


class PipelinedStorm(Storm):
    """Its readers send up to 100 reads, one after another, before they take the answers."""

    def _read(self, dice, replica):
        while not self._over.wait(0.05):
            with contextlib.suppress(OSError, ValueError), contextlib.closing(self.cloud.connect(replica)) as link:
                link.connect()
                with link.sock.makefile("rb") as stream:
                    while not self._over.wait(0.05):
                        self._burst(dice, link.sock, stream)

    def _burst(self, dice, sock, stream):
        asks = []
        for _ in range(dice.choice([2, 10, 100])):
            asked, path = self._question(dice)
            asks.append((time.monotonic(), asked))
            sock.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            time.sleep(dice.choice([0, 0, 0.002]))
        for sent, asked in asks:
            _, status, _ = stream.readline().split(maxsplit=2)
            answer = json.loads(stream.read(int(parse_headers(stream).get("Content-Length", ""))))
            assert status != b"200" or (answer["kind"], answer["id"]) == (asked["kind"], asked["id"]), "out of order"
            self.reads.append(Call(sent, time.monotonic(), asked, int(status), answer))


class PiecemealStorm(Storm):
    """Single processes of the replicas are killed or paused, one after another."""

    def _hit_replicas(self, dice):
        cloud = self.cloud
        until(self._ordered)
        for part in dice.sample(PARTS, len(PARTS)):
            leader = cloud.leader()
            victim = dice.choice([leader, dice.choice(cloud.replicas)])
            processes = until(lambda part=part, victim=victim: cloud.parts(victim, part))
            self._note(fault := dice.choice(["kill", "suspend"]), part, victim, f"{leader=}")
            for action, seconds in ((fault, dice.choice([0.2, 2, 7])), ("resume", 0)):
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        getattr(process, action)()
                time.sleep(seconds)
            cloud.ready()
