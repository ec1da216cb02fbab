"""Each test runs with the blocking client and with the asyncio one."""

import asyncio
import socket
import time

import pytest

from rollcall.api.http import Shed
from rollcall.client import Client, calls, pool
from rollcall.client.aio import AsyncClient
from rollcall.client.failover import Failover
from rollcall.config import split_address
from rollcall.model import requests, views
from rollcall.model.errors import Forbidden, Refused, RollcallError, Unavailable
from rollcall.net import pki
from tests.api.scripted import hang, status

READ = calls.read(requests.Ref(kind="vm", id="vm"))
WANTED = requests.Provision(request="r1", vm="vm", vcpus=1, ram_mb=1, subnet="s")
PROVISION = calls.provision(WANTED)


@pytest.fixture(params=["blocking", "asyncio"])
def ask(request, replicas):
    path = replicas.site.client_config()

    def blocking(call, timeout_s=20):
        with Client.from_file(path, timeout_s) as client:
            return client.call(call)

    async def awaited(call, timeout_s=20):
        async with AsyncClient.from_file(path, timeout_s) as client:
            return await client.call(call)

    return blocking if request.param == "blocking" else lambda *args, **more: asyncio.run(awaited(*args, **more))


def test_a_read_passes_a_dead_replica_and_one_without_a_quorum(replicas, ask):
    replicas.stop(0)
    replicas.services[1].script["read"] = Unavailable("no quorum")
    assert ask(READ).state == "live"


def test_a_read_passes_a_paused_replica(replicas, ask):
    replicas.stop(0)
    with socket.create_server(split_address(replicas.site.replicas[0].api)):  # The kernel accepts; nobody answers.
        assert ask(READ).state == "live"


def test_a_call_passes_replicas_that_fail_on_it_unless_all_do(replicas, ask):
    for service in replicas.services[:2]:
        service.script["read"] = service.script["backup_part"] = RuntimeError("this process is ending")
    assert ask(READ).state == "live"
    assert ask(calls.backup_part("backup", 0, b"block")) is None
    replicas.script(read=KeyError("a bug"))
    before = len(replicas.got("read"))
    with pytest.raises(RollcallError) as caught:
        ask(READ)
    assert caught.value.code == "internal" and len(replicas.got("read")) == before + 3


def test_one_replica_that_keeps_failing_does_not_end_a_call_while_the_others_elect(replicas, ask):
    echo, elected_at = replicas.services[1].script["read"], time.monotonic() + 2.5

    async def electing(ref):
        if time.monotonic() < elected_at:
            raise Unavailable("no quorum")
        return await echo(ref)

    replicas.script(read=electing)
    replicas.services[0].script["read"] = RuntimeError("this process is ending")
    assert ask(READ).state == "live"


def test_a_provision_goes_to_another_replica_while_the_first_is_pending(replicas, ask):
    replicas.services[0].script["provision"] = hang
    assert ask(PROVISION, timeout_s=10).outcome == "created"  # One attempt alone may take 20 s.
    assert {arguments[0] for arguments in replicas.got("provision")} == {WANTED}


@pytest.mark.parametrize("step", [hang, Unavailable("no quorum"), KeyError("a bug")], ids=["hung", "503", "500"])
def test_a_provision_that_may_have_arrived_is_uncertain(replicas, ask, step):
    replicas.stop(1, 2)
    replicas.script(provision=step)
    assert ask(PROVISION, timeout_s=1.5).outcome == "uncertain"


def test_being_turned_away_later_does_not_hide_a_pending_provision(replicas, ask):
    replicas.script(provision=Forbidden("revoked"))
    replicas.services[0].script["provision"] = hang
    assert ask(PROVISION).outcome == "uncertain"


def test_a_provision_that_nobody_took_is_unavailable_not_refused(replicas, ask):
    replicas.stop(1, 2)
    replicas.script(provision=Shed("busy"))
    with pytest.raises(Unavailable) as caught:
        ask(PROVISION, timeout_s=1.9)
    assert caught.value.code == "unavailable"
    assert len(replicas.got("provision")) <= 2  # It kept to Retry-After.


def test_an_uncertain_answer_gives_way_to_a_certain_one(replicas, ask):
    replicas.services[0].script["provision"] = views.Provisioned(vm="vm", outcome="uncertain")
    assert ask(PROVISION).outcome == "created"


def test_a_refusal_comes_with_its_evidence(replicas, ask):
    replicas.script(provision=Refused("taken", code="ip-taken", evidence=["port-1"]))
    result = ask(PROVISION)
    assert (result.outcome, result.problem.code, result.problem.evidence) == ("refused", "ip-taken", ["port-1"])


def test_a_decision_keeps_its_id_across_replicas(replicas, ask):
    replicas.services[0].script["decide"] = Unavailable("no quorum")
    ask(calls.decide(requests.Seal()))
    ids = [decision.id for decision, _ in replicas.got("decide")]
    assert len(ids) >= 2 and len(set(ids)) == 1


def test_status_is_stale_only_if_no_replica_has_a_quorum(replicas, ask):
    for service in replicas.services[:2]:
        service.script["status"] = status(stale=True)
    assert not ask(calls.status()).stale
    replicas.stop(2)
    assert ask(calls.status()).stale
    with pytest.raises(Unavailable):
        ask(calls.status(allow_stale=False), timeout_s=0.5)


@pytest.mark.parametrize("impostor", ["gateway", "another CA"])
def test_only_our_replicas_are_believed(replicas, ask, impostor):
    replicas.stop()
    for number, config in enumerate(replicas.configs):
        if impostor == "gateway":
            replicas.site.authority.issue(config.credentials, "gateway", "g")
        else:
            pki.Authority.create("other").issue(config.credentials, "replica", "0")
        replicas.start(number)
    with pytest.raises(Forbidden, match="replica's certificate"):
        ask(PROVISION)
    assert not replicas.got("provision")


def test_an_expired_certificate_is_named_as_the_cause(replicas, ask):
    replicas.site.authority.issue(replicas.site.client_config().parent / "credentials", "operate", "late", days=-1)
    with pytest.raises(Forbidden, match="has expired"):
        ask(READ)


def test_the_client_stays_with_the_replica_that_answered(replicas):
    replicas.services[0].script["read"] = hang
    client = replicas.client()
    for _ in range(20):
        client.call(READ)
    assert len(replicas.services[0].got("read")) <= 2


def test_a_busy_replica_is_not_doubted_at_once_but_in_the_end(replicas):
    client = replicas.client()
    first, second, _ = client.config.servers
    failover = Failover(client, PROVISION, now=0)
    assert failover.due(0) == first
    for now in (0.8, 1.4, 1.9):
        client.answered_at[first, "POST"] = now - 0.1
        assert failover.due(now) is None
    assert failover.due(2) == second


def test_in_a_burst_each_call_gets_its_own_answer(replicas):
    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()) as client:
            refs = [requests.Ref(kind="vm", id=str(number)) for number in range(1000)]
            readings = await asyncio.gather(*map(client.read, refs))
            assert [reading.id for reading in readings] == [ref.id for ref in refs]

    asyncio.run(burst())


def test_reads_do_not_wait_for_each_other_on_one_connection(replicas, monkeypatch):
    echo, all_here = replicas.services[0].script["read"], asyncio.Barrier(20)

    async def together(ref):
        await all_here.wait()
        return await echo(ref)

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config(), 20) as client:
            await client.connect(1)
            monkeypatch.setattr(pool.Pool, "_connect", hang)
            return await asyncio.gather(*(client.read(requests.Ref(kind="vm", id=str(n))) for n in range(20)))

    replicas.script(read=together)
    assert [reading.id for reading in asyncio.run(burst())] == list(map(str, range(20)))


def test_reads_behind_a_hung_one_go_to_another_replica(replicas):
    echo = replicas.services[0].script["read"]
    replicas.services[0].script["read"] = lambda ref: hang() if ref.id == "0" else echo(ref)

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config(), 20) as client:
            await client.connect(1)
            return await asyncio.gather(*(client.read(requests.Ref(kind="vm", id=str(n))) for n in range(20)))

    assert [reading.id for reading in asyncio.run(burst())] == list(map(str, range(20)))


def test_no_call_waits_for_a_handshake_while_a_connection_is_free(replicas, monkeypatch):
    """A busy replica answers on the connections that it has long before it accepts new ones."""
    handshakes = []

    async def never(self):
        handshakes.append(self)
        await asyncio.Event().wait()

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()) as every:
            client = every.only(every.config.servers[0])
            await client.call(READ)
            monkeypatch.setattr(pool.Pool, "_connect", never)
            readings = await asyncio.gather(*(client.call(READ) for _ in range(200)))
            await client.close()
            return readings

    assert len(asyncio.run(burst())) == 200
    assert len(handshakes) == pool.MOST_HANDSHAKES


def test_connections_opened_ahead_serve_reads_and_writes(replicas, monkeypatch):
    async def use():
        async with AsyncClient.from_file(replicas.site.client_config()) as client:
            await client.connect(2)
            monkeypatch.setattr(pool.Pool, "_connect", hang)
            return await client.call(READ), await client.call(PROVISION)

    reading, provisioned = asyncio.run(use())
    assert (reading.state, provisioned.outcome) == ("live", "created")
