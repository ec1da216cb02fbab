"""The longest gaps between successes under faults: `python -m benchmarks.gaps [PROVISIONS_PER_S] [READS_PER_S]`.

Real servers on loopback, a gateway and two agents. Requests come at a fixed rate from processes of their own, and wait
for no earlier one. The nth VM or subnet gets 1/n of the first one's share. A power cut is SIGKILL of every replica.
"""

import asyncio
import itertools
import multiprocessing
import random
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from os import killpg
from pathlib import Path
from typing import NamedTuple

import structlog
import uvloop

from rollcall.client.aio import AsyncClient
from rollcall.model import requests
from rollcall.model.errors import RollcallError
from tests.api.scripted import eventually
from tests.cli.test_changing_members import Cluster
from tests.cli.test_snapshots import roles, start

SETTLE_S, LONG_OUTAGE_S, VMS, SUBNETS, READERS = 5, 20, 200, 8, 2
SLICE_S, NORMAL = 0.25, 3  # Latency is normal again once no slice's median is above so many times the usual.
SUCCESSES = {"provision": "created", "read": "live"}


class Answer(NamedTuple):
    kind: str
    due: float
    done: float
    outcome: str
    ip: str
    key: str


def uneven(things):
    weights = list(itertools.accumulate(1 / n for n in range(1, len(things) + 1)))
    return lambda: random.choices(things, cum_weights=weights)[0]


def new_vm(subnet):
    return requests.Provision(vcpus=1, ram_mb=1, subnet=subnet)


async def send(path, kind, per_s, keys, ending):
    answers, pick = [], uneven(keys)

    async def one(due):
        key = pick()
        try:
            if kind == "read":
                outcome, ip = (await client.read(requests.Ref(kind="vm", id=key))).state, ""
            else:
                result = await client.provision(new_vm(key))
                outcome, ip = f"{result.outcome} {result.problem.code if result.problem else ''}".strip(), result.ip
        except RollcallError as error:
            outcome, ip = f"failed: {error.code}", ""
        answers.append(Answer(kind, due, time.monotonic(), outcome, ip, key))

    async with AsyncClient.from_file(path) as client, asyncio.TaskGroup() as tasks:
        for due in itertools.takewhile(lambda _: not ending.exists(), itertools.count(time.monotonic(), 1 / per_s)):
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            tasks.create_task(one(due))
    return answers


def sender(*arguments):
    return uvloop.run(send(*arguments))


class Story:
    def __init__(self, cluster):
        self.cluster, self.rows = cluster, []

    @contextmanager
    def row(self, title, goal="", working=5):
        eventually(
            lambda: not working or sum(role.startswith("working") for role in roles(self.cluster)) >= working, 120
        )
        began = time.monotonic()
        yield
        time.sleep(SETTLE_S)
        self.rows.append((title, goal, began, time.monotonic()))

    def leader(self):
        with self.cluster.client() as client:
            return client.status(allow_stale=False).replica.leader

    def restart(self, *numbers):
        self.cluster.stop(*numbers)
        start(self.cluster, *numbers)

    def signal(self, numbers, which):
        for replica in numbers:
            killpg(self.cluster.servers[replica].pid, which)

    def pause(self, numbers, seconds):
        self.signal(numbers, signal.SIGSTOP)
        time.sleep(seconds)
        self.signal(numbers, signal.SIGCONT)

    def move(self, number):
        self.cluster.change(f"replace {number} --host {self.cluster.host}")
        self.cluster.stop(number)

    def play(self):
        cluster, host = self.cluster, self.cluster.host
        with self.row("No fault", working=3):
            pass
        with self.row("Growing from three to five", "0.5", working=3):
            cluster.change(f"add --host {host} --host {host}")
        with self.row("A follower moves", "0.5"):
            self.move(min(set(cluster.voters()) - {self.leader()}))
        with self.row("The leader moves", "0.5"):
            self.move(self.leader())
        with self.row("Leader killed", "0.5"):
            cluster.stop(killed := self.leader())
        start(cluster, killed)
        with self.row("Leader paused for 6 s", "2"):
            self.pause([self.leader()], 6)
        voters = cluster.voters()
        with self.row("All five killed and started", "2"):
            self.restart(*voters)
        with self.row("All five paused for 3 s"):
            self.pause(voters, 3)
            self.resumed_at = time.monotonic()
            time.sleep(SETTLE_S)
        self.keep_a_bare_majority(voters)
        self.lose_a_site(voters)

    def keep_a_bare_majority(self, voters):
        self.signal(voters[:2], signal.SIGSTOP)
        self.pause(voters[2:3], LONG_OUTAGE_S)
        with self.row(f"Quorum back after {LONG_OUTAGE_S} s, beside two that hang", "3", working=0):
            pass
        self.signal(voters[:2], signal.SIGCONT)
        self.cluster.stop(*voters[:2])
        time.sleep(SETTLE_S)
        with self.row("A site lost with no spares, then a clean restart", "3", working=3):
            self.cluster.restart(self.leader())
        start(self.cluster, *voters[:2])

    def lose_a_site(self, voters):
        cluster = self.cluster
        for zone, numbers in {"a": voters[:2], "b": voters[2:4], "c": voters[4:]}.items():
            cluster.run(f"replicas zone {zone} {' '.join(map(str, numbers))}")
        cluster.change(f"add --spare --zone c --host {cluster.host} --host {cluster.host}")
        with self.row("A site lost, and its spares promoted", working=7):
            cluster.stop(*voters[:2])
            eventually(lambda: time.sleep(0.5) or roles(cluster).count("silent spare") == 2, 120)
        with self.row("Then the leader restarts", "5"):
            self.restart(self.leader())
        with self.row("Then a power cut", "5"):
            self.restart(*cluster.voters())


def report(story, answers):
    print("| Fault | Provision gap, s | Goal | Read gap, s | Provisions a second | Reads |\n" + "| --- " * 6 + "|")
    for title, goal, began, ended in story.rows:
        within = [each for each in answers if began < each.done < ended and each.outcome == SUCCESSES[each.kind]]
        moments = [sorted(each.done for each in within if each.kind == kind) for kind in SUCCESSES]
        gaps = [max(b - a for a, b in itertools.pairwise([began, *each, ended])) for each in moments]
        rates = " | ".join(f"{len(each) / (ended - began):,.0f}" for each in moments)
        print(f"| {title} | {gaps[0]:.2f} | {goal} | {gaps[1]:.2f} | {rates} |")

    def median_s(since, until):
        return statistics.median(a.done - a.due for a in answers if a.kind == "read" and since <= a.due < until)

    usual_s, starts = median_s(*story.rows[0][2:]), [n * SLICE_S for n in range(int(2 * SETTLE_S / SLICE_S))]
    slow = [at for at in starts if median_s(story.resumed_at + at, story.resumed_at + at + SLICE_S) > NORMAL * usual_s]
    back = "never" if starts[-1] in slow else f"after {max(slow, default=-SLICE_S) + SLICE_S:.2f} s"
    print(f"\nAfter the 3 s stall, reads were back to their {1000 * usual_s:.1f} ms: {back} (goal 2 s).")
    outcomes = Counter(f"{each.kind} {each.outcome}" for each in answers)
    given = [each.ip for each in answers if each.outcome == "created"]
    wrong = len(given) - len(set(given)) + outcomes["read absent"]
    print(f"{dict(outcomes)}\nAddresses given twice, and live VMs read as absent: {wrong}")
    return wrong


def main(provisions_per_s=100.0, reads_per_s=2000.0):
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        cluster.rebuild()
        subnets, ending, story = [f"s{n}" for n in range(SUBNETS)], Path(folder) / "ending", Story(cluster)
        for n, name in enumerate(subnets):
            cluster.run(f"subnet add {name} --network {name} --cidr 10.{100 + n}.0.0/16 --rack r1")
        with cluster.client() as client:
            vms = [client.provision(new_vm("large")).vm for _ in range(VMS)]
        loads = [("provision", provisions_per_s, subnets), *[("read", reads_per_s / READERS, vms)] * READERS]
        with ProcessPoolExecutor(len(loads), multiprocessing.get_context("spawn")) as pool:
            senders = [pool.submit(sender, cluster.site.client_config("provision"), *load, ending) for load in loads]
            try:
                time.sleep(SETTLE_S)
                story.play()
            finally:
                ending.touch()
    return report(story, [answer for each in senders for answer in each.result()])


if __name__ == "__main__":
    sys.exit(bool(main(*map(float, sys.argv[1:]))))
