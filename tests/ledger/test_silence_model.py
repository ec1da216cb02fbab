"""Random changes, silences and decisions. Whatever they are, bulk and single answers agree, a release frees just what
read `reserved`, and neither forgetting nor the time of merging changes an answer."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.control.follow import follow
from rollcall.replica.queries import census
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.test_model import everything

RACKS = {"a": "r1", "b": "r1", "c": "r2", "d": "r2", "sw": "r1"}
SUBNETS = [
    {"subnet": "bound", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw"},
    {"subnet": "near", "network": "o", "cidr": "10.0.0.0/24", "registrar": "sw", "racks": "r1"},
    {"subnet": "plain", "network": "m", "cidr": "10.0.0.0/24"},
]
GUESTS = range(12)


def guest(number, host):
    return vm(f"v{number}", host, ip=f"10.0.0.{2 + number % 3}", subnet=SUBNETS[number // 3 % 3]["subnet"])


def binding(number, port):
    subnet, ip, *_ = guest(number, "a")["ips"][0]
    return rows(ips=[{"subnet": subnet, "ip": ip, "port": port, "host": "sw"}])


class Play:
    def __init__(self, random):
        self.random, self.held = random, {host: {} for host in RACKS}
        hosts = [host_row(*each) for each in RACKS.items()]
        backup = merged(*(guest(n, random.choice("abcd")) for n in GUESTS if random.random() < 0.6))
        backup["ips"] = [(*row[:2], random.choice([row[2]] * 4 + [""]), "", *row[4:]) for row in backup["ips"]]
        self.desk = Desk(merged(rows(hosts=hosts, subnets=SUBNETS), backup))
        self.desk.decide(requests.Roster(hosts=hosts))
        self.joined = set()
        for host in ["a", "sw", *random.sample("bcd", random.choice([2, 3]))]:
            self.come(host)
        self.desk.settle()

    def come(self, host):
        if host in self.joined:
            self.desk.connect(host)
            self.desk.report(host)
        else:
            self.desk.join(host, rows(subnets=SUBNETS[:2] if host == "sw" else []), rack=RACKS[host])
        self.joined.add(host)

    def change(self, host):
        held, number = self.held[host], self.random.choice(GUESTS)
        if host == "sw":
            key, new = number % 6, binding(number % 6, self.random.choice([f"v{number}-port"] * 3 + [""]))
        else:
            key, new = number % 9, guest(number, host)
        if held and self.random.random() < 0.5:
            key = self.random.choice(sorted(held))
        if key in held:
            self.desk.report(host, removed=held.pop(key), why=self.random.choice(["", "deleted", "deleted"]))
        elif host != "sw" and key < 6:
            self.change_bound(host, key, new)
        else:
            self.desk.report(host, held.setdefault(key, new))

    def change_bound(self, host, key, new):
        """Nothing takes a registrar's address unbound, so the registrar stays trusted."""
        if "sw" in self.desk.connections and key not in self.held["sw"]:
            self.desk.report("sw", self.held["sw"].setdefault(key, binding(key, new["ports"][0][0])))
            self.desk.report(host, self.held[host].setdefault(key, new))

    def step(self):
        desk, host, chance = self.desk, self.random.choice(list(RACKS)), self.random.random()
        if host in desk.connections:
            self.change(host) if chance < 0.85 else desk.cut(host)
        elif chance < 0.5:
            self.come(host)
        elif chance < 0.9:
            desk.decide(requests.Attest(hosts=[host]))
        elif host != "sw":
            desk.decide(requests.Retire(hosts=[host]))
            self.held[host] = {}
            self.joined.discard(host)
        if self.random.random() < 0.5:
            desk.roll_call()


def answers(world):
    """With the moment of each remembered proof, which the census must know of too."""
    found = {name: verdicts.judge(world, *name) for name in everything(world)[0]}
    for table in ("vms", "ports", "ips"):
        once = census.take(world, table, census.ONCE_PROVEN)
        keys = {once.key(world, entry) for entry in range(len(once.label))}
        assert keys == {key for (its, key), verdict in found.items() if its == table and verdict.proven}
    return {name: (verdict.state, verdict.reason, verdict.proven) for name, verdict in found.items()}


def is_free(world, key):
    return not verdicts.is_held(world, key, world.claims.find("ips", key), world.backup.find("ips", key))


@pytest.mark.parametrize("seed", [*range(40), 2192, 4061, 8042, 8084])
def test_releasing_and_forgetting_under_silence(seed):
    play = Play(random := Random(seed))
    desk, world = play.desk, play.desk.world
    for _ in range(6):
        for _ in range(8):
            play.step()
        before = answers(world)
        if random.random() < 0.5:
            held = [key for table, key in before if table == "ips" and not is_free(world, key)]
            desk.decide(requests.Release())
            for key in held:
                releasable = before["ips", key][0] == "reserved" and not world.claims.current("ips", key)
                assert is_free(world, key) == releasable, (key, before["ips", key])
        else:
            desk.forget(world.state.index)
            after = answers(world)
            assert after == {name: before[name] for name in after}
            assert all(is_free(world, key) for table, key in before.keys() - after.keys() if table == "ips")
    replica = World()
    for entry in desk.log:
        follow(replica, entry)
    assert answers(replica) == answers(world)
    assert (replica.proofs.tables, replica.state.operator.releases) == (
        world.proofs.tables,
        world.state.operator.releases,
    )
