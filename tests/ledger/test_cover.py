"""Cover is kept up to date one host at a time. Whenever it is asked, it must equal a count from scratch."""

from collections import Counter
from copy import deepcopy
from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.model.rows import SubnetRow
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import KINDS
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.queries import status
from rollcall.replica.rules.cover import cover as cover_module
from rollcall.replica.rules.cover import roll
from rollcall.replica.rules.cover.roll import host_status, is_fenced
from rollcall.replica.rules.world import World
from tests.ledger.desk import KEY, Desk, host_row, rows

HOSTS = ["hv-1", "hv-2", "hv-3", "hv-4", "sw-1", "st-1"]
RACKS = ["r1", "r2", ""]


def unordered(windows):
    return [sorted(field) if isinstance(field, tuple) else field for field in windows]


def disturb(desk, random):
    host, state = random.choice(HOSTS), desk.world.state
    name = random.choice([host, host, host, f"clone of {host}"])
    number = desk.connections.get(name)
    connection = state.fleet.gateways["g"].connections.get(number)
    draw = random.random()
    if draw < 0.1:
        desk.decide(random.choice([requests.Attest, requests.Readmit, requests.Retire])(hosts=[host]))
    elif draw < 0.11:
        desk.decide(requests.Epoch(generation=sign(Generation(state.epoch.generation + 1, state.store, 0), KEY)))
    elif draw < 0.25:
        desk.commit(entries.CallRound(random.choice([None, [host]])))
        desk.send(gateway.Answered(state.index, [n for n in desk.connections.values() if random.random() < 0.8]))
    elif draw < 0.3:
        desk.world.judge()
    elif not connection:
        desk.connect(host, boot=f"boot-{name}", name=name)
    elif draw < 0.35:
        desk.cut(name)
    elif draw < 0.45:
        desk.send(gateway.Quiet(number, not connection.quiet))
    elif draw < 0.48:
        desk.say(name, agent.Blinded("hung"))
    elif connection.challenge > connection.proved or not connection.source:
        desk.say(name, agent.ChallengeReply(connection.challenge))
    else:
        old = desk.world.state.map.reported_hosts.get(connection.source)
        moved = rows(hosts=[host_row(host, random.choice(RACKS))])
        desk.report(
            name, moved, {"hosts": [old]} if old else {}, legacy=random.choice([[], [], ["nova-compute"]]), obeys=True
        )


def answers(world):
    subnet = Subnet(SubnetRow("s", "", "", "r1", "", ""), "agent", ("r1",), "st-1", False)
    windows = [world.cover.anywhere("hypervisor"), world.cover.reach(subnet), *map(world.cover.rack, RACKS)]
    return [*map(unordered, windows), world.cover.hosts_whole()]


@pytest.mark.parametrize("seed", range(10))
def test_what_a_storm_puts_off_and_what_is_kept_between_changes_is_as_after_a_restart(seed, monkeypatch):
    monkeypatch.setattr(cover_module, "STORM_HOSTS", 2)
    random, desk = Random(seed), Desk(rows(hosts=[host_row(host) for host in HOSTS[1:]]), roster=False)
    for _ in range(200):
        disturb(desk, random)
        world = desk.world
        assert answers(world) == answers(World(deepcopy(world.state)))
        names = sorted({*world.topology.hosts, *world.state.map.retired})
        assert status.hosts(world) == [status.host_view(world, name) for name in names]


@pytest.mark.parametrize("seed", range(20))
def test_running_counts_equal_a_recount(seed):
    random, desk = Random(seed), Desk(rows(hosts=[host_row(host) for host in HOSTS[1:]]), roster=False)
    for _ in range(150):
        for _ in range(random.randint(1, 4)):
            disturb(desk, random)
        cover, topology = desk.world.cover, desk.world.topology
        for kind in ("", *KINDS):
            members = [name for name, host in topology.hosts.items() if host.kind == kind]
            assert unordered(cover.kinds(kind)) == unordered(cover.hosts(members))
            assert cover.roll().has_answered(kind) == all(cover.host(name).whole() for name in members)
        everyone = cover.everyone()
        assert cover.progress() == (everyone.baseline, everyone.round, len(everyone.unfenced))
        rack = random.choice(RACKS)
        assert unordered(cover.racks((rack,))) == unordered(cover.hosts(topology.racks.get(rack, ())))
        assert cover.awaits_reports() == any(
            source.stage == "owing" for source in desk.world.state.fleet.sources.values()
        )
        if random.random() < 0.3:
            sources = [topology.sources.get(host, []) for host in topology.hosts]
            assert cover.statuses() == Counter(map(host_status, sources)) + Counter(fenced=sum(map(is_fenced, sources)))


def test_a_crowd_that_has_yet_to_answer_blocks_without_being_named(monkeypatch):
    monkeypatch.setattr(roll, "_MOST_FRESH", 2)
    desk = Desk(rows(hosts=[host_row(host) for host in HOSTS[:4]]))
    for host in HOSTS[:4]:
        desk.join(host)
    desk.commit(entries.CallRound(None))
    fresh = []
    for host in HOSTS[:4]:
        desk.send(gateway.Answered(desk.world.state.fleet.round, [desk.connections[host]]))
        fresh.append(desk.world.cover.kinds("hypervisor").fresh)
    assert fresh == [(roll.ANSWERING,), ("hv-3", "hv-4"), ("hv-4",), ()]
