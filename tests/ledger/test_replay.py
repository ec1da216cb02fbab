"""A log means the same whenever it is applied: after an upgrade, and however lazily its rows are merged."""

from contextlib import contextmanager
from random import Random
from unittest.mock import patch

import pytest

from rollcall.core.ledger import entries, jobs
from rollcall.core.ledger.apply import apply
from rollcall.core.ledger.world import World
from rollcall.core.store.node import Node
from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.protocol import log
from tests.ledger.desk import KEY, Desk, rows
from tests.ledger.test_cables import fleet

UNCABLED, CABLED_AWAY = {"sw1": "a", "sw3": "c"}, {"sw1": "a", "sw2": "b x"}


def replayed(desk):
    world = World()
    for entry in desk.log:
        apply(world, entry)
    world.catch_up()
    return world


@contextmanager
def released_version(desk):
    with patch.object(entries, "RULES", entries.FIRST_RULES), desk.world.cover.following(entries.FIRST_RULES):
        yield


def test_what_version_0_2_granted_stays_granted_although_a_host_is_now_awaited():
    desk = fleet(UNCABLED)
    with released_version(desk):
        request = desk.ask("new", subnet="s2")
        desk.run(1)
        desk.decide(requests.Seal(subnets=["s2"]))
    state = replayed(desk).state
    assert jobs.outcome(state, request).outcome == "created" and "s2" in state.sealed


def test_what_it_refused_stays_refused():
    desk = fleet(CABLED_AWAY)
    with released_version(desk):
        assert desk.decide(requests.Seal(subnets=["s2"])).code == "subnet-blocked"
    assert not replayed(desk).state.sealed


@pytest.mark.parametrize("by_client", [False, True])
def test_later_committedfollow_the_present_rules(by_client):
    desk = fleet(UNCABLED)
    with released_version(desk):
        assert desk.provision("old", subnet="s2").outcome == "created"
    assert desk.provision("new", subnet="s2").problem.code == "subnet-blocked"
    seal = entries.Decide("operator", requests.Decision(id="seal", what=requests.Seal(subnets=["s2"])))
    desk.commit(entries.ByClient("1f", "seal", seal) if by_client else seal)
    assert desk.world.state.decided["seal"][1].code == "subnet-blocked"


def test_a_binding_that_came_and_went_counts_the_same_whether_or_not_its_registrar_was_merged():
    desk = Desk()
    desk.join("sw", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "registrar": "sw"}]))
    desk.world.catch_up()
    desk.report("sw", passed=rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "p", "host": "sw"}]))
    assert replayed(desk).state.vanished == desk.world.state.vanished == {}


def test_a_store_that_replays_an_old_rebuild_proposes_no_pace_which_would_stop_older_replicas():
    desk, node = fleet({}), Node(0, Random(1))
    node.on_log(log.LogStatus(0, "follower", 1, 1, True, ""))

    def proposals(committed, commit):
        for entry in committed:
            node.on_log(log.Committed([entry]))
            node.pacing.read_at = now = entry.index / 100
            for _ in range(2):
                node.advance(now, 0)
                messages, node.to_log = node.to_log, []
                for message in messages:
                    if isinstance(message, log.AskIndex):
                        node.on_log(log.IndexIs(message.id, commit))
                    elif isinstance(message, log.Propose):
                        yield entries.decode(message.data)[1]

    assert entries.Pace() not in list(proposals(desk.log, len(desk.log)))
    old = len(desk.log)
    desk.connect("x")
    desk.decide(requests.Epoch(generation=sign(Generation(101, desk.world.state.store, 0), KEY)))
    assert entries.Pace() in list(proposals(desk.log[old:], len(desk.log)))
