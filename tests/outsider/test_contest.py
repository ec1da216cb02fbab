"""Callers at every replica race for the same request ids, VM ids, addresses and volumes, while replicas fail.

Half of them use the Python client, whose failover has promises of its own. The machines' notes of what they did decide.
"""

import contextlib
import os
import shutil
import signal
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from random import Random

import msgspec

from rollcall.client import Client
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.requests import Provision
from tests import live
from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import random_id, row
from tests.outsider.storm import Call
from tests.outsider.test_partitions import SUBNETS, wired
from tests.outsider.test_storm import never_falls

pytestmark = slow
SEED = int(os.environ.get("ROLLCALL_SEED", "1"))
VOLUMES = [row("volumes", f"disk{number}", "st", 1, "p", "false") for number in range(2000)]
MACHINES = {"sw": ("switch", {"subnets": SUBNETS[1:]}), "st": ("storage", {"volumes": VOLUMES})}
MACHINES |= {host: ("hypervisor", {}) for host in "abc"}
FINAL = "created", "refused", "lapsed"
FAULTS = ["old", "empty", "pause", "cut", "api", "all"]
ROUNDS_A_SECOND = 3


class Contest:
    def __init__(self, cloud):
        self.cloud, self.calls, self.reads, self.granted = cloud, [], [], []
        self._began, self._over = time.monotonic(), threading.Event()
        self._era = cloud.read(0, "era")

    @contextlib.contextmanager
    def running(self):
        jobs = [(job, number) for job in (self._by_hand, self._by_client, self._read) for number in self.cloud.replicas]
        with ThreadPoolExecutor(len(jobs)) as pool:
            started = [pool.submit(job, Random(f"{SEED} {job.__name__} {number}"), number) for job, number in jobs]
            try:
                yield
            finally:
                self._over.set()
        for each in started:
            each.result()

    def goes_on(self):
        wanted = len(self.granted) + 3
        until(lambda: len(self.granted) >= wanted)

    def _wishes(self, dice, replica):
        """In each round all callers draw from the same few names."""
        while not self._over.wait(dice.uniform(0, 0.5)):
            if (told := self.cloud.get(replica, "era"))[0] == 200:
                self._era = told[1]
            turn = int((time.monotonic() - self._began) * ROUNDS_A_SECOND)
            subnet, vm = dice.choice(SUBNETS), f"vm{turn}-{dice.randrange(2)}"
            wish = {"request": f"{self._era}-{turn}-{dice.randrange(3)}", "vm": dice.choice([vm, random_id(vm)])}
            wish |= {"vcpus": 1, "ram_mb": 1, "subnet": subnet["subnet"]}
            wish |= dice.choice([{}, {"volume": f"disk{turn}"}])
            wish |= dice.choice([{}, {"ip": f"{subnet['cidr'][:4]}.{100 + turn // 250}.{turn % 250 + 1}"}])
            yield dice.choice(self.calls[-30:]).asked if self.calls and dice.random() < 0.3 else wish

    def _note(self, sent, wish, answer):
        self.calls.append(Call(sent, time.monotonic(), wish, 0, answer))
        if answer.get("outcome") == "created" and answer not in self.granted:
            self.granted.append(answer)

    def _by_hand(self, dice, replica):
        for wish in self._wishes(dice, replica):
            sent, (status, answer) = time.monotonic(), self.cloud.post(replica, "provision", **wish)
            self._note(sent, wish, {"code": "no effect"} if status == 429 else answer)

    def _by_client(self, dice, replica):
        with Client.from_file(self.cloud.site / "clients/provision/client.toml") as client:
            for wish in self._wishes(dice, replica):
                sent = time.monotonic()
                try:
                    answer = msgspec.to_builtins(client.provision(Provision(**wish)))
                except Unavailable:
                    answer = {"code": "no effect"}
                except (BadInput, Refused) as error:
                    answer = {"code": error.code}
                self._note(sent, wish, answer)

    def _read(self, dice, replica):
        while not self._over.wait(0.05):
            for grant in dice.sample(self.granted, min(len(self.granted), 1)) + self.granted[-1:]:
                sent, (status, reading) = time.monotonic(), self.cloud.get(replica, "read", kind="vm", id=grant["vm"])
                self.reads += [Call(sent, time.monotonic(), grant, status, reading)] * (status == 200)


def strike(cloud, wires, dice, fault):
    leader = cloud.leader()
    victims = [(leader + step) % len(cloud.replicas) for step in range(len(cloud.replicas) // 2)]
    seconds = dice.uniform(1, 5)
    if fault == "api":
        cloud.kill_parts("rollcall-api")
    elif fault == "pause":
        for number, wait in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
            for victim in victims:
                cloud.signal(victim, number)
            time.sleep(wait)
    elif fault == "cut":
        cut = [wire for (near, far, _), wire in wires.items() if (near in victims) != (far in victims)]
        for action, wait in (("cut", seconds), ("heal", 0)):
            for wire in cut:
                getattr(wire, action)()
            time.sleep(wait)
    else:
        for victim in (struck := cloud.replicas if fault == "all" else victims):
            cloud.signal(victim, signal.SIGKILL)
        for victim in struck:
            cloud.kill(victim)
        for victim in victims[:1] if fault == "all" else victims:
            shutil.rmtree(data := cloud.site / f"replica-{victim}/data")
            if fault != "empty":
                shutil.copytree(data.with_name("old"), data)
        cloud.start(*struck)
    cloud.ready()


def outcome(answer):
    """With all that a repeat must say again."""
    problem = (answer.get("problem") or {}).get("code")
    return answer.get("outcome"), problem, *(answer.get(name) or "" for name in ("host", "port", "ip"))


def judge_requests(contest):
    """Asks for each wish once more. Returns those that were granted, with their answers."""
    cloud, made, by_id = contest.cloud, [], defaultdict(list)
    for call in contest.calls:
        by_id[call.asked["request"]].append(call)
    for number, calls in enumerate(by_id.values()):
        if all(call.answer.get("code") == "no effect" for call in calls):
            continue  # Asking again would be the first time.
        tried = [call for call in calls if call.answer.get("code") != "no effect"]
        if not (known := [call for call in tried if call.answer.get("outcome") in FINAL]):
            known = tried
        wishes = list({str(call.asked): call.asked for call in known}.values())
        now = [(wish, cloud.write(number % len(cloud.replicas), "provision", **wish)) for wish in wishes]
        answered = [(wish, answer) for wish, answer in now if answer.get("code") != "request-reused"]
        if len(answered) > 1:  # Its era ended before the store had any terms for it, so it lapses under all.
            assert {answer["outcome"] for _, answer in answered} == {"lapsed"} and answered == now, now
            told = {call.answer.get("outcome") or call.answer.get("code") for call in calls}
            assert told.isdisjoint(("created", "refused", "request-reused")), calls
            continue
        ((terms, final),) = answered
        assert final["outcome"] in FINAL, (final, calls)
        for call in calls:
            if call.answer.get("outcome") in FINAL:
                assert (call.asked, outcome(call.answer)) == (terms, outcome(final)), "one request id had two outcomes"
            assert call.answer.get("code") != "request-reused" or call.asked != terms, calls
        if final["outcome"] == "created":
            made.append((terms, final))
    return made


def judge_machines(cloud, made):
    creates = [act for act in cloud.acts() if act["action"] == "create"]
    assert {act["action"] for act in cloud.acts()} == {"bind", "export", "create"}
    assert sorted(act["rows"]["vms"][0]["vm"] for act in creates) == sorted(terms["vm"] for terms, _ in made)
    for table, column in (("ips", "ip"), ("attachments", "volume")):
        assert max(Counter(r[column] for host in "abc" for r in cloud.tables(host).get(table, ())).values()) == 1
    for terms, final in made:
        (act,) = [act for act in creates if act["rows"]["vms"][0]["vm"] == terms["vm"]]
        (address,), volumes = act["rows"]["ips"], [cells["volume"] for cells in act["rows"].get("attachments", ())]
        assert (act["host"], address["subnet"], address["ip"]) == (final["host"], terms["subnet"], final["ip"])
        assert terms.get("ip", final["ip"]) == final["ip"] and volumes == [terms.get("volume")] * ("volume" in terms)


def test_each_request_has_one_outcome_and_each_thing_one_owner(tmp_path):
    dice = Random(SEED)
    with Cloud(tmp_path, replicas=5 if SEED % 2 else 3) as cloud, wired(cloud) as wires:
        cloud.start(*cloud.replicas)
        cloud.add_agents(MACHINES)
        cloud.rebuild({"subnets": SUBNETS})
        for data in cloud.site.glob("replica-*/data"):
            live.copy_folder(data, data.with_name("old"))
        with (contest := Contest(cloud)).running():
            for fault in dice.sample(FAULTS, len(FAULTS)):
                contest.goes_on()
                strike(cloud, wires, dice, fault)
            contest.goes_on()
        until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)
        judge_machines(cloud, judge_requests(contest))
        never_falls(contest.reads, lambda call: call.answer["index"])
        for call in contest.reads:
            assert call.answer["host"] == call.asked["host"], call
            assert call.answer["state"] == "live" or call.answer["reason"] == "unreachable", call
        assert not cloud.tracebacks()
        ends = Counter(call.answer.get("outcome") or call.answer.get("code", "no answer") for call in contest.calls)
        print(f"{dict(ends)}, {len(contest.granted)} VMs, {len(contest.reads)} reads")
