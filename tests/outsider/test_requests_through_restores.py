"""Callers provision and repeat, while the store is copied, restored and loses its power. The machines' notes decide."""

import os
import re
import shutil
import threading
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from random import Random

from tests.outsider.cloud import slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import rebuilt
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store

pytestmark = slow
SEED = int(os.environ.get("ROLLCALL_SEED", "1"))
SUBNETS = [row("subnets", "s", "n", "10.1.0.0/16", "", "sw"), row("subnets", "t", "m", "10.2.0.0/16", "", "")]
MACHINES = {host: ("hypervisor", {}) for host in "abc"} | {"sw": ("switch", {"subnets": SUBNETS})}


class Callers:
    def __init__(self, cloud):
        self.cloud, self.over, self.wishes, self.told = cloud, threading.Event(), [], defaultdict(list)

    def call(self, replica):
        dice = Random(f"{SEED} {replica}")
        while not self.over.wait(dice.uniform(0, 0.3)):
            status, era = self.cloud.get(replica, "era")
            if status != 200:
                continue
            subnet = dice.choice(SUBNETS)
            wish = {"request": f"{era}-{uuid.uuid4().hex}", "subnet": subnet["subnet"]}
            hot = f"{subnet['cidr'][:4]}.200.{1 + len(self.wishes) // 6 % 250}"
            self.wishes.append(wish := wish | {"name": wish["request"], "ip": dice.choice(["", hot])})
            for each in (wish, dice.choice(self.wishes)):
                answer = self.cloud.post(replica, "provision", vcpus=1, ram_mb=1, **each)[1]
                self.told[each["request"]].append(answer)

    def go_on(self):
        """With the operator's help, where the store asks for it."""
        wanted = len(creates(self.cloud)) + 5

        def has_gone_on():
            help_the_store(self.cloud)
            return len(creates(self.cloud)) >= wanted and self.cloud.hosts_are("covered")

        until(has_gone_on)


def creates(cloud):
    return [act for act in cloud.acts() if act["action"] == "create"]


def help_the_store(cloud):
    status, items = cloud.get(0, "queue")
    for command in {each for item in items for each in item["commands"]} if status == 200 else ():
        if command in ("rollcall epoch advance", "rollcall roster confirm"):
            cloud.cli(*command.split()[1:])


def restore(data, kept):
    shutil.rmtree(data)
    shutil.copytree(kept, data)


def strike(cloud, blow):
    wiped = list(MACHINES) if blow == "unnoticed restore" else []
    for host in wiped:
        cloud.kill(host)
        (cloud.folder / f"agents/{host}/state/memory").unlink()
    restart_the_store(cloud, restore if "restore" in blow else lambda *_: None)
    for host in wiped:
        cloud.start_agent(host)


def last_word(cloud, wish, caught):
    """An agent that is killed between its note of a create and the script leaves a doubt that only an operator ends.

    Each is killed once, so each may be `caught` once. That is None for a request from after the kill.
    """

    def ask():
        status, answer = cloud.post(0, "provision", vcpus=1, ram_mb=1, **wish)
        begun = status == 202 and re.match(r"(\w+) has begun to create VM (\S+),", answer["problem"]["message"])
        if begun and caught is not None:
            host, vm = begun.groups()
            if all(act["rows"]["vms"][0]["vm"] != vm for act in creates(cloud)):
                assert caught.setdefault(host, vm) == vm, answer
                cloud.cli("abandon", vm)
        return status in (200, 409, 410) and answer

    return until(ask)


def test_no_request_makes_two_vms_or_is_told_a_falsehood(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": SUBNETS}) as cloud:
        callers = Callers(cloud)
        with ThreadPoolExecutor() as pool:
            running = [pool.submit(callers.call, replica) for replica in cloud.replicas]
            try:
                callers.go_on()
                restart_the_store(cloud, copy)
                for blow in Random(SEED).sample(["power cut", "restore", "unnoticed restore"], 3):
                    callers.go_on()
                    strike(cloud, blow)
                    if blow == "unnoticed restore":
                        earlier = list(callers.wishes)
                callers.go_on()
            finally:
                callers.over.set()
        for each in running:
            each.result()
        cloud.cli("roster", "confirm")
        caught = {}
        finals = {it["request"]: last_word(cloud, it, caught if it in earlier else None) for it in callers.wishes}
        made = {act["rows"]["vms"][0]["name"]: (act["host"], act["rows"]["ips"][0]["ip"]) for act in creates(cloud)}
        assert len(creates(cloud)) == len(made) == len({ip for _, ip in made.values()})
        assert made.keys() == {id for id, final in finals.items() if final["outcome"] == "created"}
        for id, final in finals.items():
            has_been_created = False
            for answer in (*callers.told[id], final):
                if answer.get("outcome") == "created":
                    has_been_created = True
                    assert (answer["host"], answer["ip"]) == made.get(id), answer
                elif answer.get("outcome") in ("refused", "lapsed"):
                    assert not has_been_created and id not in made, answer
        assert not cloud.tracebacks()
        print(f"{len(made)} VMs, {dict(Counter(final['outcome'] for final in finals.values()))}")
