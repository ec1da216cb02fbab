"""Real replicas and agents, set up as the manual says and reached by plain HTTPS. Of Rollcall it imports only ports."""

import contextlib
import http.client
import json
import math
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path
from urllib.parse import urlencode

import pytest

from rollcall.drill.replicas import free_addresses
from tests import live
from tests.outsider import machine
from tests.outsider.estate import KEYS, read_table, row, write_tables

ORDER = ("--backup", "backup", "--roster", "roster/hosts.csv")  # No switch lists the cables here.
PORTS_OF_A_REPLICA = 6
slow = pytest.mark.skipif(not os.environ.get("ROLLCALL_ALL_ESTATES"), reason="set ROLLCALL_ALL_ESTATES=1")


def own_name(host):
    """For a host whose action lasts. A new agent waits for every action under its name, even another test's."""
    return f"{host}-{os.getpid()}"


def until(holds, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := holds()):
        assert time.monotonic() < deadline, f"still not so after {seconds} s"
        time.sleep(0.02)
    return found


@contextlib.contextmanager
def _ports(count):
    """The first of so many in a row. They come from the drill's allocator, so no other test or drill can draw them."""
    with free_addresses(math.ceil(count / PORTS_OF_A_REPLICA)) as block:
        first, last = (int(address.rpartition(":")[2]) for address in (block[0].api, block[-1].health))
        assert last - first + 1 == len(block) * PORTS_OF_A_REPLICA
        yield first


class Cloud:
    """`source` is the `src` folder of another release to run, wherever it can be given.

    `scan_s` is the `timeout_s` of each machine, if not the default. `ready_s` is how long a replica may take to serve.
    """

    def __init__(self, folder, replicas=3, source=None, scan_s=None, ready_s=60, gap_s=0):
        self.gap_s = gap_s  # Of each hypervisor that starts from now on. None: the default.
        self._timeout, self._ready_s = f", timeout_s = {scan_s}" if scan_s else "", ready_s
        self.folder, self.site, self.replicas = folder, folder / "rollcall-site", range(replicas)
        self.running, self.hosts, self._contexts, self._claim = {}, [], {}, contextlib.ExitStack()
        self.port = self._claim.enter_context(_ports(10 * replicas))
        self.cli("init", "--replicas", replicas, "--port", self.port, source=source)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.kill(name)
        self._claim.close()

    def spawn(self, name, *arguments, source=None):
        env = os.environ | ({"PYTHONPATH": str(source)} if source else {})
        with (self.folder / f"{name}.out").open("w") as out, (self.folder / f"{name}.log").open("a") as log:
            command = [sys.executable, "-m", "rollcall", *map(str, arguments)]
            process = subprocess.Popen(
                command, cwd=self.folder, env=env, stdout=out, stderr=log, start_new_session=True
            )
        self.running[name] = process

    def finish(self, name, codes=(0,)):
        code = self.running[name].wait(300)
        del self.running[name]
        assert code in codes, (code, (self.folder / f"{name}.out").read_text()[-2000:], self.log(name)[-2000:])
        return (self.folder / f"{name}.out").read_text()

    def cli(self, *arguments, source=None, codes=(0,)):
        self.spawn("cli", *arguments, source=source)
        return self.finish("cli", codes)

    def signed_export(self):
        """Closes provisioning. Gives the options that release to the store's own export, despite its findings."""
        self.cli("handback")
        self.cli("compare", "handback/export", "--out", "signed.txt", codes=(0, 1))
        return "--backup", "handback/export", "--accept", "signed.txt"

    def hand_back(self, *options):
        return self.cli("handback", *self.signed_export(), "--watch", 0, *options)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def signal(self, name, number):
        if self.running[name].returncode is None:  # Once it is reaped, its number may be another's.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.running[name].pid, number)

    def kill(self, name):
        live.end(self.running[name], lambda: self.signal(name, signal.SIGKILL))
        del self.running[name]

    def parts(self, replica, name):
        """Parents come before their children."""
        return live.below(self.running[replica].pid, lambda process: process.name() == name)

    def kill_parts(self, name):
        for number in self.replicas:
            live.send(self.parts(number, name))

    def start(self, *replicas, source=None):
        for number in replicas:
            self.spawn(number, "server", "--config", self.site / f"replica-{number}/server.toml", source=source)

    def ready(self, *replicas):
        for number in replicas or self.replicas:
            until(lambda number=number: self.get(number, "status")[1].get("stale") is False, self._ready_s)

    def leader(self):
        """Waits out an election."""

        def leading():
            views = (self.get(number, "replica")[1] for number in self.replicas if number in self.running)
            return next((view for view in views if view.get("role") == "leader"), None)

        return until(leading)["replica"]

    def add_agents(self, machines, source=None, act_s=0, racks=(), tells_once=False):
        """`machines` has each host's kind and tables. A host is in r1 unless `racks` has it."""
        sizes, racks = {"hypervisor": (100_000, 10**9)}, dict.fromkeys(machines, "r1") | dict(racks)
        self.hosts = [row("hosts", h, kind, racks[h], *sizes.get(kind, ("", ""))) for h, (kind, _) in machines.items()]
        write_tables(self.folder / "roster", {"hosts": self.hosts})
        self.cli("enroll", "agents", "--roster", "roster/hosts.csv", "--out", "agents", source=source)
        for host, (kind, tables) in machines.items():
            path = self.folder / f"{host}.json"
            path.write_text(json.dumps(tables))
            Path(f"{path}.acts").touch()
            act = json.dumps([sys.executable, "-IS", machine.__file__, str(path), str(act_s)])
            with (self.folder / f"agents/{host}/agent.toml").open("a") as file:
                file.write(f'kind = "{kind}"\nrack = "{racks[host]}"\nlegacy = []\n')
                file.write("vcpus = 100000\nram_mb = 1000000000\n" if kind == "hypervisor" else "")
                program = [sys.executable, "-IS", machine.__file__] if tells_once else ["cat"]
                command = f"command = {json.dumps([*program, str(path)])}" + ("" if source else ", whole_cables = true")
                file.write(f'sources = [{{ type = "exec", {command}, act = {act}{self._timeout} }}]\n')
            self.start_agent(host, source)

    def start_agent(self, host, source=None):
        config = self.folder / f"agents/{host}/agent.toml"
        text = re.sub(r"gap_s = [\d.]+, ", "", config.read_text())
        if self.gap_s is not None and not source and 'kind = "hypervisor"' in text:
            text = text.replace('type = "exec", ', f'type = "exec", gap_s = {self.gap_s}, ')
        config.write_text(text)
        self.spawn(host, "agent", "--config", f"agents/{host}/agent.toml", source=source)

    def silence(self, host):
        """Kills its agent, and waits for the store to notice. Until then, the next agent would seem to be back."""
        self.kill(host)
        until(lambda: (host, "silent") in [(each["host"], each["status"]) for each in self.read(0, "hosts")])

    def advance(self):
        """After a restore, the operator also confirms again the list of hosts that the store had."""
        self.cli("epoch", "advance")
        if "may be an old copy" in self.cli("queue", "--json"):
            self.cli("roster", "confirm")

    def hosts_are(self, *statuses):
        found = self.get(until(lambda: [n for n in self.replicas if n in self.running])[0], "status")[1]
        return sum(found.get("hosts", {}).get(status, 0) for status in statuses) == len(self.hosts)

    def rebuild(self, backup, *options, source=None):
        write_tables(self.folder / "backup", {"hosts": self.hosts} | backup)
        self.ready()
        until(lambda: self.hosts_are("connected"))
        self.cli("rebuild", *(ORDER[:2] if source else ORDER), *options, source=source)

    def tables(self, host):
        return json.loads((self.folder / f"{host}.json").read_text())

    def editing(self, host):
        return machine.editing(self.folder / f"{host}.json")

    def acting(self, host):
        return live.below(self.running[host].pid, lambda process: machine.__file__ in process.cmdline())

    def acts(self):
        """A last line with no end is still being written."""
        notes = ((self.folder / f"{cells['host']}.json.acts").read_text() for cells in self.hosts)
        return [json.loads(line) for text in notes for line in text.split("\n")[:-1]]

    def end_provisions(self, disks, unrecorded=()):
        """Waits until none is open. `disks` pairs each agent that was killed with what then became of its disk.
        One may be left to the operator only if that explains why its agent cannot know, and it made nothing.
        So does being among the `unrecorded` VMs, which were asked of a release whose agents kept no record."""

        def has_none():
            status, queue = self.get(0, "queue")
            for item in (item for item in queue if status == 200 and item["cause"] == "uncertain-provisions"):
                for vm, host, causes in filter(None, map(unknowable, item["evidence"])):
                    is_unrecorded = vm in unrecorded and "empty" in causes
                    assert is_unrecorded or any((host, disk) in disks for disk in causes), item
                    if vm not in {act["rows"]["vms"][0]["vm"] for act in self.acts() if act["action"] == "create"}:
                        self.cli("abandon", vm)
            return self.get(0, "status")[1].get("provisioning") == 0

        try:
            until(has_none)
        except AssertionError as error:
            error.add_note(f"The queue: {self.get(0, 'queue')}")
            raise

    def only(self, replica):
        """A client's config that names one replica."""
        path = self.site / f"clients/operate/only-{replica}.toml"
        path.write_text(f'servers = ["127.0.0.1:{self.port + 10 * replica}"]\n')
        return path

    def export(self, replica, source=None):
        self.cli("export", "--format", "csv", "--out", "export", "--config", self.only(replica), source=source)
        return self.exported()

    def agreed_export(self):
        """Every replica must give the same. They are asked in turn, and a hold or a lease may end meanwhile.
        So only a turn counts during which the first replica's own export has not changed."""
        latest = self.export(0)

        def take_turn():
            nonlocal latest
            exports = [latest, *map(self.export, self.replicas[1:])]
            latest = self.export(0)
            return latest == exports[0] and exports

        first, *others = until(take_turn)
        for number, other in enumerate(others, 1):
            rows = [(t, cells) for t in first for cells in {*map(tuple, first[t])} ^ {*map(tuple, other[t])}]
            assert other == first, f"replicas 0 and {number} differ in {sorted(rows)[:6]}"
        return first

    def exported(self):
        tables = {table: read_table(self.folder / f"export/{table}.csv") for table in (*KEYS, "scopes")}
        return {table: sorted(sorted(cells.items()) for cells in rows) for table, rows in tables.items()}

    def connect(self, replica, who="rollcall-site/clients/operate", timeout=20):
        if who not in self._contexts:
            credentials = self.folder / who / "credentials"
            context = ssl.create_default_context(cafile=credentials / "ca.pem")
            context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
            self._contexts[who] = context
        port = self.port + 10 * replica
        return http.client.HTTPSConnection("127.0.0.1", port, context=self._contexts[who], timeout=timeout)

    def get(self, replica, route, **query):
        with contextlib.closing(self.connect(replica)) as connection:
            return ask(connection, f"/v1/{route}?{urlencode(query)}")

    def post(self, replica, route, **body):
        with contextlib.closing(self.connect(replica)) as connection:
            return ask(connection, f"/v1/{route}", body)

    def read(self, replica, route, **query):
        """The answer to a `get`. Like `write`, it waits out an election, so it is not for what has a time limit."""
        return _answered(lambda: self.get(replica, route, **query))

    def write(self, replica, route, **body):
        """The answer to a `post`. Its id makes it safe to repeat."""
        return _answered(lambda: self.post(replica, route, **body))

    def give_up_on(self, wish, seconds):
        """Asks for a VM, and hangs up that long after the request has been sent."""
        with contextlib.closing(self.connect(0)) as connection:
            connection.connect()
            connection.sock.settimeout(seconds)
            ask(connection, "/v1/provision", wish)

    def tracebacks(self):
        logs = {path.name: path.read_text(errors="replace") for path in self.folder.glob("*.log")}
        return [
            f"{name}: {text[text.index('Traceback') :][:3000]}" for name, text in logs.items() if "Traceback" in text
        ]


def unknowable(line):
    """From the queue's line about a create with no record: the VM, the host, and the disks that would explain it."""
    lost = re.fullmatch(r"VM (\S+): the agent on (\S+) has lost its record of the order\.", line)
    begun = re.fullmatch(r"VM (\S+): on (\S+), its agent began the create, and has no record of how that ended\.", line)
    return (found := lost or begun) and (*found.groups(), ("old", "empty") if lost else ("old", "keep"))


def _answered(call):
    """Repeats it as docs/api.md tells every caller to."""
    deadline = time.monotonic() + 60
    while (reply := call())[0] in (0, 429, 503):
        if time.monotonic() > deadline:
            raise TimeoutError(reply)  # An AssertionError could pass for a known bug.
        time.sleep(0.1)
    return reply[1]


def ask(connection, path, body=None, headers=()):
    """The status and the answer, or 0 if none came."""
    try:
        if body is None:
            connection.request("GET", path, headers=dict(headers))
        else:
            connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0, {}


LATER = {"ignored": True}  # In the answer to a repeat whose era is over.
NO_ERA_YET = f"era{0:016}"  # For a caller that has reached no quorum. Such a request lapses.


def era_at(connection, last):
    """Returns the present era, or else the last one. Releases up to 0.4.0 have none."""
    status, told = ask(connection, "/v1/era")
    return {200: told, 404: "old"}.get(status, last)


class Load:
    """One caller for each replica. It provisions, contending for addresses, and reads what anyone was granted."""

    def __init__(self, cloud, subnets):
        self._cloud, self._subnets, self._stop = cloud, subnets, threading.Event()
        self.provisions, self.reads, self.granted, self._index = [], [], [], 0
        self._threads = [threading.Thread(target=self._call, args=[number]) for number in cloud.replicas]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def goes_on(self):
        wanted = len(self.granted) + 5
        try:
            until(lambda: len(self.granted) >= wanted)
        except AssertionError as error:
            error.add_note(f"The last answers: {[answer for _, answer in self.provisions[-6:]]}")
            raise

    def _call(self, replica):
        dice, (writes, reads) = random.Random(replica), (self._cloud.connect(replica) for _ in range(2))
        era = NO_ERA_YET
        while not self._stop.wait(0.1):
            subnet, prefix = dice.choice(self._subnets)
            wish = {"request": uuid.uuid4().hex, "vm": uuid.uuid4().hex, "vcpus": 1, "ram_mb": 1, "subnet": subnet}
            era = era_at(writes, era)
            wish["request"] = f"{era}-{wish['request']}"
            if dice.random() < 0.5:
                wish["ip"] = f"{prefix}.200.{1 + len(self.granted) // 4 % 250}"
            answer = ask(writes, "/v1/provision", wish)[1]
            self.provisions.append((wish, answer))
            if answer.get("outcome") == "created":
                self.granted.append(answer | {"subnet": subnet})
            for grant in self.granted[-3:] + dice.sample(self.granted, min(len(self.granted), 3)):
                before = self._index
                status, reading = ask(reads, f"/v1/read?kind=vm&id={grant['vm']}")
                if status == 200:
                    self._index = max(self._index, reading["index"])
                    self.reads.append((grant, before, reading))
        writes.close()
        reads.close()

    def judge(self):
        made = [act for act in self._cloud.acts() if act["action"] == "create"]
        hosts = {act["rows"]["vms"][0]["vm"]: act["host"] for act in made}
        addresses = {(cells["subnet"], cells["ip"]) for act in made for cells in act["rows"]["ips"]}
        assert len(made) == len(hosts) == len(addresses), "a VM was made twice, or an address given twice"
        assert self.granted
        assert all(hosts.get(grant["vm"]) == grant["host"] for grant in self.granted)
        assert not [
            wish for wish, answer in self.provisions if answer.get("outcome") == "refused" and wish["vm"] in hosts
        ]
        for grant, before, reading in self.reads:
            assert reading["index"] >= before, "a read went back"
            assert reading["host"] == grant["host"], reading
            assert reading["state"] == "live" or reading["reason"] == "unreachable", reading
        print(f"{len(self.provisions)} provisions, {len(self.granted)} created, {len(self.reads)} reads")


def with_new_fields(wish, answer):
    """A release's answer to a provision, as this version gives it."""
    port = {name: answer[name] for name in ("port", "ip", "proof")} | {"subnet": wish["subnet"]}
    port["mac"] = bytes.fromhex(f"02{answer['port'][-10:]}").hex(":")
    return {"request": wish["request"], "ignored": False, "ports": [port] * (answer["outcome"] == "created")} | answer
