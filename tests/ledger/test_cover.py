"""Cover is kept up to date one host at a time. Whenever it is asked, it must equal a count from scratch."""

from collections import Counter
from random import Random

import pytest

from rollcall.core.ledger import entries
from rollcall.core.ledger.cover import host_status, is_fenced
from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import KINDS
from rollcall.protocol import agent, gateway
from tests.ledger.desk import KEY, Desk, host_row, rows

HOSTS = ["hv-1", "hv-2", "hv-3", "hv-4", "sw-1", "st-1"]
RACKS = ["r1", "r2", ""]


def unordered(windows):
    return [sorted(field) if isinstance(field, tuple) else field for field in windows]


def disturb(desk, random):
    host, state = random.choice(HOSTS), desk.world.state
    name = random.choice([host, host, host, f"clone of {host}"])
    number = desk.connections.get(name)
    connection = state.gateways["g"].connections.get(number)
    draw = random.random()
    if draw < 0.1:
        desk.decide(random.choice([requests.Attest, requests.Readmit, requests.Retire])(hosts=[host]))
    elif draw < 0.11:
        desk.decide(requests.Epoch(generation=sign(Generation(state.generation + 1, state.store, 0), KEY)))
    elif draw < 0.25:
        desk.commit(entries.CallRound(random.choice([None, [host]])))
        desk.send(gateway.Answered(state.index, [n for n in desk.connections.values() if random.random() < 0.8]))
    elif draw < 0.3:
        desk.commit(entries.Admit(state.last_ticket))
    elif not connection:
        desk.connect(host, boot=f"boot-{name}", name=name)
    elif draw < 0.35:
        desk.cut(name)
    elif draw < 0.45:
        desk.send(gateway.Quiet(number, not connection.quiet))
    elif draw < 0.48:
        desk.say(name, agent.Blinded("hung"))
    elif connection.challenge > connection.proved or not connection.source:
        desk.say(name, agent.Proof(connection.challenge))
    else:
        old = desk.world.state.map.reported_hosts.get(connection.source)
        moved = rows(hosts=[host_row(host, random.choice(RACKS))])
        desk.report(name, moved, {"hosts": [old]} if old else {}, legacy=random.choice([[], [], ["nova-compute"]]))


@pytest.mark.parametrize("seed", range(20))
def test_running_counts_equal_a_recount(seed):
    random, desk = Random(seed), Desk(rows(hosts=[host_row(host) for host in HOSTS[1:]]))
    for _ in range(150):
        for _ in range(random.randint(1, 4)):
            disturb(desk, random)
        desk.world.catch_up()
        cover, topology = desk.world.cover, desk.world.topology
        for kind in ("", *KINDS):
            members = [name for name, host in topology.hosts.items() if host.kind == kind]
            assert unordered(cover.kinds(kind)) == unordered(cover.hosts(members))
        rack = random.choice(RACKS)
        assert unordered(cover.racks((rack,))) == unordered(cover.hosts(topology.racks.get(rack, ())))
        assert cover.awaits_reports() == any(source.owes_report for source in desk.world.state.sources.values())
        if random.random() < 0.3:
            sources = [topology.sources.get(host, []) for host in topology.hosts]
            assert cover.statuses() == Counter(map(host_status, sources)) + Counter(fenced=sum(map(is_fenced, sources)))
