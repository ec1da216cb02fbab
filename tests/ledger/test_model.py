"""The columnar ledger against a naive model: random estates and changes, reported in any order and lot size."""

from collections import defaultdict
from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.tables import row_key
from rollcall.replica.columns import intake
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.rows import reported
from rollcall.replica.queries import census
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk, host_row, merged, rows

HYPERVISORS = [f"hv{n}" for n in range(4)]
HOSTS = [*HYPERVISORS, "sw", "st"]
SUBNETS = [
    {"subnet": "bound", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw"},
    {"subnet": "plain", "network": "m", "cidr": "10.0.0.0/24"},
]


def random_rows(random, host):
    """Few names, so that hosts often collide."""

    def some(limit, make):
        return [make(n) for n in range(limit) if random.random() < 0.3]

    def address(n, subnet):
        port = f"p{n if random.random() < 0.9 else random.randrange(30)}"
        shared = str(n % 7 == 0).lower()
        return {"subnet": subnet, "ip": f"10.0.0.{n}", "port": port, "host": host, "shared": shared}

    if host == "st":
        return rows(volumes=[{"volume": f"d{n}", "host": host, "multiattach": str(n % 3 == 0)} for n in range(9)])
    if host == "sw":
        return rows(ips=[address(n, "bound") for n in range(30) if random.random() < 0.9])
    return rows(
        vms=some(20, lambda n: {"vm": f"v{n}", "host": host, "power": random.choice(["running", "stopped"])}),
        ports=some(30, lambda n: {"port": f"p{n}", "host": host, "vm": f"v{n}" if n < 20 else ""}),
        ips=some(30, lambda n: address(n, "bound")) + some(30, lambda n: address(n, "plain")),
        attachments=some(10, lambda n: {"volume": f"d{n}", "vm": f"v{random.choice([n, n, 0])}", "host": host}),
    )


def naive_states(machines):
    """With every host covered and nothing migrating: what is claimed is live, unless it is in conflict."""
    held = defaultdict(list)
    for host, tables in machines.items():
        for table, listed in tables.items():
            for row in listed:
                held["bindings" if host == "sw" else table, row_key(table, row)].append(row)
    held = dict(held)

    def conflict(table, key):
        found = held.get((table, key), [])
        if table == "vms":
            return len(found) > 1
        if table == "ports":
            return len(found) > 1 or any(conflict("vms", (row[2],)) for row in found)
        if table == "ips":
            ports = [row[2] for row in found]
            named = {*ports, *(row[2] for row in held.get(("bindings", key), []))}
            clash = len(named) > 1 and any(row[4] == "false" for row in found)
            return clash or len(set(ports)) < len(ports) or any(conflict("ports", (port,)) for port in ports)
        if table == "volumes":
            attached = sum(len(v) for (t, k), v in held.items() if t == "attachments" and k[0] == key[0])
            return attached > 1 and not (found and found[0][4] == "true")
        return len(found) > 1 or conflict("vms", key[1:]) or conflict("volumes", key[:1])

    return {name: "unknown" if conflict(*name) else "live" for name in held if name[0] != "bindings"}


def everything(world):
    world.judge()
    found = {}
    for table in reported.JUDGED:
        taken = census.take(world, table)
        for entry in range(len(taken.label)):
            key = taken.key(world, entry)
            verdict = verdicts.judge(world, table, key)
            assert census.LABELS[taken.label[entry]] == (verdict.state, verdict.reason), (table, key)
            found[table, key] = (verdict.state, verdict.reason)
    return found, [(view.scope, view.state) for view in Scopes(world).all()], world.troubles.unbound


def play(random, causes):
    backup = merged(*(random_rows(random, host) for host in HOSTS), rows(hosts=map(host_row, HOSTS), subnets=SUBNETS))
    desk, machines = Desk(backup), {}
    for _ in range(25):
        host = random.choice(HOSTS) if len(machines) == len(HOSTS) or random.random() < 0.3 else None
        host = host or random.choice([name for name in HOSTS if name not in machines])
        new = random_rows(random, host)
        if host in machines:
            old = machines[host]
            if random.random() < 0.7:  # Mostly a small change.
                new = {table: new[table] if random.random() < 0.3 else old[table] for table in new}
            added, removed = ({t: [r for r in a[t] if r not in b[t]] for t in new} for a, b in ((new, old), (old, new)))
            desk.report(host, added, removed, why=random.choice(causes))
        else:
            desk.join(host, new, rows(subnets=SUBNETS[:1] if host == "sw" else []))
        machines[host] = new
        if random.random() < 0.3:
            desk.world.judge()
        if random.random() < 0.1:
            desk.restart()
    desk.settle()
    return desk, machines


@pytest.fixture(params=[1, 3000, intake.LOT_BYTES], ids=["each", "some", "all"])
def _lot_size(request, monkeypatch):
    monkeypatch.setattr(intake, "LOT_BYTES", request.param)


@pytest.mark.usefixtures("_lot_size")
@pytest.mark.parametrize("seed", range(25))
def test_verdicts_match_a_naive_model(seed):
    desk, machines = play(Random(seed), ["", "deleted"])
    bound = {row[2] for row in machines["sw"]["ips"]}
    for (table, key), (state, _) in everything(desk.world)[0].items():
        if table == "vms" and state == "unknown" and (table, key) not in naive_states(machines):
            assert f"p{key[0][1:]}" in bound  # Nobody saw it deleted, and its port is still bound.
            desk.decide(requests.Abandon(vm=key[0]))
    for (table, key), (state, _) in everything(desk.world)[0].items():
        if table == "ports" and state == "unknown" and (table, key) not in naive_states(machines):
            # The same, but a host has what may be a copy of its VM, which lacks it.
            name = f"v{key[0][1:]}"
            history = desk.world.claims.find("vms", (name,))
            holders = {claim.source.host for claim in history if not claim.ending}
            listed = {row[1] for row in desk.world.backup.find("vms", (name,))}
            assert key[0] in bound and holders
            assert any(claim.ending and not claim.ending.why for claim in history) or listed - holders
            desk.decide(requests.Abandon(vm=name))
    for (table, key), (state, _) in (found := everything(desk.world)[0]).items():
        if (table, state) == ("attachments", "reserved"):
            assert desk.world.backup.find("vms", key[1:]) and found["vms", key[1:]][0] == "absent"
            desk.decide(requests.ReleaseVolumes(volumes=[key[0]]))
    expected, found = naive_states(machines), everything(desk.world)[0]
    assert {name: found[name][0] for name in expected} == expected
    for (table, key), (state, _) in found.items():
        if (table, key) not in expected and table != "volumes":
            assert state == ("reserved" if table == "ips" else "absent"), (table, key)


@pytest.mark.usefixtures("_lot_size")
@pytest.mark.parametrize("seed", range(25))
def test_replicas_agree_whenever_they_merge_restart_or_compact(seed):
    random = Random(seed)
    desk, _ = play(random, ["", "deleted", "migrated"])
    desk.cut(random.choice(HOSTS)) if seed % 2 else None
    before = everything(desk.world)
    desk.forget(random.randrange(1, desk.world.state.index))
    desk.world.claims.compact()
    lazy, eager = World(), World()
    for entry in desk.log:
        follow(lazy, entry)
        follow(eager, entry)
        eager.judge()
    after = everything(desk.world)
    assert everything(lazy) == everything(eager) == after
    assert lazy.state.map == eager.state.map == desk.world.state.map
    # Forgetting history drops only what was already gone, and changes no verdict.
    assert {name: before[0][name] for name in after[0]} == after[0] and before[1:] == after[1:]
    assert all(
        table != "ips" and verdict[1] in ("", "unconfirmed")
        for (table, key), verdict in before[0].items()
        if (table, key) not in after[0]
    )
