"""A connection counts from when its replica's store has caught up. See journal/bugs/late-request-undoes-newer.md."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollcall.cli.doctor import REPLICA_TIMEOUT_S
from rollcall.client import calls
from rollcall.client.base import CONNECT_TIMEOUT_S
from rollcall.model import requests, views
from rollcall.replica.api import server
from rollcall.replica.control.node import NO_QUORUM_S
from rollcall.replica.store.service import StoreService


def test_the_hold_outlasts_an_election_and_a_client_outlasts_the_hold():
    """A store that is behind has `CATCH_UP_S`. One whose log does not answer has only `NO_QUORUM_S`."""
    assert 1.5 <= NO_QUORUM_S < 2 <= server.CATCH_UP_S < min(CONNECT_TIMEOUT_S, REPLICA_TIMEOUT_S - 1)


def test_a_lagging_store_catches_up_before_a_decision_can_have_been_sent(replicas, monkeypatch):
    monkeypatch.setattr(server, "CATCH_UP_S", 60)
    caught_up, dated = [], []

    async def catch_up():
        await asyncio.sleep(0.2)
        caught_up.append(time.monotonic())

    async def decide(*_, serial, since):
        dated.append(since)
        return views.Decided(index=8, summary="Done.")

    for service in replicas.services:
        service.catch_up, service.decide = catch_up, decide
    replicas.client().call(calls.decide(requests.Attest(hosts=["h"]), id="raw"))
    assert caught_up and dated[0] >= caught_up[0]


def test_a_store_that_never_catches_up_only_delays_a_connection(replicas, monkeypatch):
    monkeypatch.setattr(server, "CATCH_UP_S", 0.1)
    replicas.services[0].catch_up = lambda: asyncio.sleep(600)
    assert replicas.ask("GET", "/v1/status")[0].status == 200


@pytest.mark.parametrize("has_quorum", [True, False])
def test_the_store_catches_up_by_a_linearizable_read(has_quorum):
    async def run():
        reads = []
        node = SimpleNamespace(read=lambda done, now: reads.append(done))
        store = StoreService(SimpleNamespace(node=node, loop=asyncio.get_running_loop(), soon=lambda: None))
        waiting = asyncio.create_task(store.catch_up())
        await asyncio.sleep(0)
        assert not waiting.done()
        reads[0](has_quorum)
        await waiting

    asyncio.run(run())
