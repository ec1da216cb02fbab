"""The clients make request ids, and replace one only if it can have had no effect."""

import asyncio

import pytest
from msgspec.structs import replace

from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.model import requests, views
from rollcall.model.errors import Unavailable
from rollcall.model.request_ids import era_of
from tests.api.scripted import ERA

NEXT = "era" + "f" * 16
WANTED = requests.Provision(vcpus=1, ram_mb=1, subnet="s")


@pytest.fixture(params=["blocking", "asyncio"])
def provision(request, replicas):
    """Of a client that has made one VM before a cold start. It asks one replica, so it sends no copies."""
    path, server = replicas.site.client_config(), replicas.site.replicas[0].api
    client = (Client if request.param == "blocking" else AsyncClient).from_file(path).only(server, 120)
    with asyncio.Runner() as runner:
        done = runner.run if request.param == "asyncio" else lambda result: result
        done(client.provision(WANTED))
        replicas.script(era=NEXT, provision=after_the_cold_start)
        yield lambda wanted: done(client.provision(wanted))
        done(client.close())


async def after_the_cold_start(request, *_, **__):
    is_over = era_of(request.request) == ERA
    outcome = "lapsed" if is_over else "created"
    return views.Provisioned(request=request.request, vm="vm", outcome=outcome, ignored=is_over)


def eras_sent(replicas):
    return [era_of(request.request) for request, *_ in replicas.got("provision")]


def test_an_id_that_was_ignored_is_replaced_and_the_new_era_is_kept(replicas, provision):
    first, second = provision(WANTED), provision(WANTED)
    assert first.outcome == second.outcome == "created" and first.request != second.request
    assert eras_sent(replicas) == [ERA, ERA, NEXT, NEXT] and len(replicas.got("era")) == 2


def test_but_not_if_an_earlier_attempt_may_have_acted(replicas, provision):
    async def breaks_off(*_, **__):
        replicas.script(provision=after_the_cold_start)
        raise Unavailable("no quorum")

    replicas.script(provision=breaks_off)
    assert provision(WANTED).outcome == "lapsed" and NEXT not in eras_sent(replicas)


@pytest.mark.parametrize(("id", "outcome"), [(f"{ERA}-1", "lapsed"), ("order-77", "created")])
def test_nor_is_an_id_that_the_caller_gave_ever_changed(provision, id, outcome):
    result = provision(replace(WANTED, request=id))
    assert (result.request, result.outcome) == (id, outcome)


@pytest.mark.parametrize(("reserve", "outcome"), [(False, "created"), (True, "lapsed")])
def test_a_request_that_met_only_a_starting_store_gets_the_new_era(replicas, provision, reserve, outcome):
    """A store may have saved a reservation before it found that it had no quorum."""

    async def starts(*_, **__):
        replicas.script(provision=after_the_cold_start)
        raise Unavailable("its store is starting", code="no-quorum")

    replicas.script(provision=starts)
    assert provision(replace(WANTED, reserve=reserve)).outcome == outcome
