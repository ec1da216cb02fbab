"""Judging one key on demand, or thousands in a batch, must find what judging each in turn does."""

from collections import Counter
from random import Random

import pytest

from rollcall.model.tables import row_key
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.conflicts import judging
from rollcall.replica.rules.conflicts.troubles import Troubles
from rollcall.replica.rules.world import World
from tests.faults.test_fuzz_ledger import Fuzzer
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_model import play
from tests.sim.truth import merged

HOSTS = ("hv1", "hv2", "hv3")
MAC = "02:00:00:00:00:01"
CAUSES = ("", "deleted", "migrated", "migrated", "detached")


def guest(number, host, random):
    """Two ports with four addresses each, of which one now and then differs from its neighbours."""
    name, found = f"vm{number}", []
    for port in range(2):
        ips = [
            {
                "subnet": "st"[at % 2],
                "ip": f"10.{at % 2}.{number}.{4 * port + at}",
                "port": f"{name}-{port}",
                "host": host,
            }
            for at in range(4)
        ]
        random.choice(ips).update(random.choice([{}, {}, {"shared": "true"}, {"ip": "10.0.0.0", "subnet": "s"}]))
        found.append(rows(ports=[{"port": f"{name}-{port}", "host": host, "vm": name}], ips=ips))
    return merged(vm(name, host, random.choice(["running"] * 5 + ["migrating-out"]), volume=f"disk{number}"), *found)


def twins(random):
    desk, held, bound = Desk(), {}, {}
    registrar = rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/16", "registrar": "sw"}])
    for host in (*HOSTS, "sw"):
        desk.join(host)
    registered = False
    for _ in range(40):
        number, host, step = random.randrange(3), random.choice(HOSTS), random.random()
        if step < 0.5 and (number, host) in held:
            left = held.pop((number, host))
            if random.random() < 0.2:
                held[number, host] = left | {"ips": left["ips"][2:]}
                left = {"ips": left["ips"][:2]}
            desk.report(host, removed=left, why=random.choice(CAUSES))
        elif step < 0.5:
            desk.report(host, held.setdefault((number, host), guest(number, host, random)))
        elif step < 0.7 and number in bound:
            desk.report("sw", removed=bound.pop(number))
        elif step < 0.7:
            ips = [row for row in guest(number, "sw", random)["ips"] if row[0] == "s" and random.random() < 0.9]
            ips = [(*row[:2], random.choice([row[2]] * 8 + ["", "other"]), *row[3:]) for row in ips]
            desk.report("sw", bound.setdefault(number, {"ips": ips}))
        elif step < 0.8:
            desk.report("sw", *([None] if registered else []), registrar)
            registered = not registered
        elif step < 0.95:
            desk.roll_call(*random.sample(HOSTS, 2))
        else:
            desk.forget(random.randrange(1, desk.world.state.index))
    return desk.log


def copies(random):
    """Many VMs of which few rows ever end, so that most keys are judged by their shape. Some differ in one trait."""
    desk, names = Desk(), [f"vm{number}" for number in range(16)]

    def rarely(usual, *others):
        return random.choice(others) if random.random() < 0.15 else usual

    def address(name, at, host):
        subnet, port = "stu"[at], rarely(f"{name}-port", "", "vm0-port")
        return {"subnet": subnet, "ip": f"10.{min(at, 1)}.{name[2:]}.{rarely(at, 1)}", "port": port, "host": host}

    def copy(name, host):
        state = rarely({"power": "running"}, {"power": "migrating-out"}, {"power": "migrating-in", "leftover": "true"})
        odd = {"shared": "true"}, {"unseen": "shared"}, {"witness": "true"}
        return rows(
            vms=[{"vm": name, "host": host} | state] * rarely(1, 0),
            ports=[{"port": f"{name}-port", "host": host, "vm": rarely(name, "", "vm0"), "mac": rarely(MAC, "")}],
            ips=[address(name, at, host) | rarely({}, *odd) for at in range(3)],
            attachments=[{"volume": f"disk-{rarely(name, 'vm0')}", "vm": name, "host": host}]
            * rarely(host == "hv1", 1),
        )

    def binding(name):
        return address(name, 0, "sw") | rarely({}, {"port": "", "mac": MAC}, {"port": "", "mac": "02:00:00:00:00:02"})

    subnets = [
        {"subnet": "s", "cidr": "10.0.0.0/16", "registrar": "sw"},
        *({"subnet": name, "network": random.choice(["n", name]), "cidr": "10.1.0.0/16"} for name in "tu"),
    ]
    reports = [(host, merged(*(copy(name, host) for name in random.sample(names, 11)))) for host in HOSTS]
    reports.append(("sw", rows(subnets=subnets, ips=map(binding, random.sample(names, 14)))))
    reports.append(("st", rows(volumes=[{"volume": f"disk-{name}", "host": "st"} for name in names[2:]])))
    random.shuffle(reports)
    for host, told in reports:
        desk.join(host, told)
    for host, told in random.sample(reports, 3):
        left = {table: [row for row in own if random.random() < 0.5] for table, own in told.items()}
        desk.report(host, removed={table: left[table] for table in left if rarely(True, False)}, why="deleted")
        desk.roll_call()
        desk.forget(desk.world.state.index)
    return desk.log


def fuzzed(random):
    fuzzer = Fuzzer(random.randrange(10**6))
    fuzzer.run()
    return fuzzer.desk.log


def modelled(random):
    return play(random, CAUSES)[0].log


def kept(world):
    troubles = world.troubles
    unbound = {name: ips for name, ips in troubles.unbound.items() if world.topology.registrars[name]}
    return troubles.found, +troubles.roots, troubles.spread, unbound, troubles.flying, troubles.carried


def of_key(troubles, table, key):
    return (
        troubles.found[table].get(key),
        troubles.flying.get(table, {}).get(key),
        key in troubles.carried.get(table, ()),
    )


@pytest.mark.parametrize("seed", range(25))
@pytest.mark.parametrize("story", [twins, copies, fuzzed, modelled])
def test_no_way_of_judging_finds_anything_else(story, seed, monkeypatch):
    random = Random(seed)
    each, batched, lazy = World(), World(), World()
    monkeypatch.setattr(judging, "_FREED_AT_ONCE", random.choice([1, 1000]))
    monkeypatch.setattr(judging, "_UNBOUND_AT_ONCE", random.choice([2, 1000]))
    for entry in (log := story(random)):
        for world, least in ((each, 10**9), (batched, 1), (lazy, random.choice([1, 5]))):
            monkeypatch.setattr(judging, "WORTH_A_BATCH", least)
            follow(world, entry)
            if world is each or (world is batched and (random.random() < 0.4 or entry is log[-1])):
                assert kept(world) == kept(each)
        lazy.judge(random.choice([0, 0, 0, 1, 3]))
        if random.random() < 0.2:
            lazy.judge_ahead()
        for table in random.sample(JUDGED, 2):
            found = each.claims.columns.rows(table, slice(None))
            for row in random.sample(found, min(len(found), 3)):
                key = each.claims.names.own(table, row_key(table, row))
                assert of_key(lazy.troubles_of(table, key), table, key) == of_key(each.troubles, table, key)
                if table == "ips" and each.topology.registrars.get(key[0]):
                    assert lazy.has_unbound(key[0]) == (key[0] in each.troubles.unbound)
    assert kept(lazy) == kept(each)


@pytest.fixture
def judged(monkeypatch):
    counts, judge = Counter(), Troubles.judge
    monkeypatch.setattr(Troubles, "judge", lambda self, table, keys: counts.update([table]) or judge(self, table, keys))
    return counts


def guests(host):
    names = [f"vm{number}" for number in range(100)]
    ips = [
        {"subnet": "s", "ip": f"10.0.{number}.{at}", "port": f"{name}-port", "host": host}
        for number, name in enumerate(names)
        for at in range(10)
    ]
    return merged(*(vm(name, host) for name in names), rows(ips=ips))


def test_a_read_judges_only_its_own_key_and_those_that_it_belongs_to(judged):
    desk = Desk()
    desk.join("hv1", guests("hv1"))
    desk.join("hv2", guests("hv2"))
    assert desk.read("ip", "10.0.7.3", "s") == "unknown conflict"
    assert judged == {"vms": 1, "ports": 1, "ips": 1}
    assert len(desk.world.troubles.found["ips"]) == 1000
    assert judged["ips"] <= 102  # One for each port.


def test_what_a_vm_took_along_is_not_judged_once_its_move_is_over(judged):
    desk = Desk()
    desk.join("hv1", guests("hv1"))
    desk.join("hv2")
    desk.report("hv1", removed=guests("hv1"), why="migrated")
    desk.report("hv2", guests("hv2"))
    desk.roll_call()
    assert not any(desk.world.troubles.found.values())
    assert judged == {"vms": 100}


@pytest.mark.parametrize("judged_before", [True, False])
def test_a_later_witness_of_an_address_in_conflict_holds_up_its_rack(judged_before):
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2"), host_row("sw", "r2")]))
    desk.join("hv1", vm("web", "hv1", ip="10.0.0.5"))
    desk.join("hv2", vm("web", "hv2"))
    desk.world.judge(10**6 * judged_before)
    desk.join("sw", rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "host": "sw", "witness": "true"}]), rack="r2")
    desk.settle()
    assert Scopes(desk.world).get("rack:r2").state != "complete"
