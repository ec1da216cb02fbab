"""Each test runs with the blocking client and with the asyncio one."""

import asyncio
import contextlib
import socket
import time
from contextlib import closing

import pytest

from rollcall.client import Client, aio, calls, connector, failover, outage
from rollcall.client.aio import AsyncClient
from rollcall.client.failover import Failover
from rollcall.common.config import split_address
from rollcall.common.net import pki
from rollcall.model import requests, views
from rollcall.model.errors import Forbidden, Refused, RollcallError, Unavailable
from rollcall.replica.api.http import Shed
from tests.api.scripted import eventually, hang, status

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


def test_a_provision_that_nobody_took_is_unavailable_not_refused(replicas, ask, monkeypatch):
    """Each replica is asked once. An attempt that was still out at the deadline would rightly make it uncertain."""
    monkeypatch.setattr(failover, "FIRST_PAUSE_S", 60)
    monkeypatch.setattr(failover, "LONGEST_PAUSE_S", 60)
    replicas.stop(1, 2)
    replicas.script(provision=Shed("busy"))
    with pytest.raises(Unavailable) as caught:
        ask(PROVISION, timeout_s=5)
    assert (caught.value.code, len(caught.value.evidence)) == ("unavailable", 3)


def test_a_provision_that_is_shed_keeps_to_retry_after(replicas, ask):
    replicas.stop(1, 2)
    replicas.script(provision=Shed("busy"))
    with contextlib.suppress(Unavailable):
        assert ask(PROVISION, timeout_s=1.9).outcome == "uncertain"
    assert len(replicas.got("provision")) <= 2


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


def test_a_call_passes_replicas_that_call_a_good_certificate_expired_unless_all_do(replicas, ask):
    expired = Forbidden("certificate 1 has expired", code="expired")
    for service in replicas.services[:2]:
        service.script["read"] = service.script["provision"] = expired
    assert ask(READ).state == "live"
    assert ask(PROVISION).outcome == "created"
    replicas.script(read=expired)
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
    assert failover.due(0) == (first, PROVISION)
    for now in (0.8, 1.4, 1.9):
        client.answered_at[first, "POST"] = now - 0.1
        assert failover.due(now) is None
    assert failover.due(2) == (second, PROVISION)


def test_in_a_burst_each_call_gets_its_own_answer(replicas):
    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()) as client:
            refs = [requests.Ref(kind="vm", id=str(number)) for number in range(1000)]
            readings = await asyncio.gather(*map(client.read, refs))
            assert [reading.id for reading in readings] == [ref.id for ref in refs]

    asyncio.run(burst())


def test_reads_behind_a_hung_one_go_to_another_replica(replicas):
    echo = replicas.services[0].script["read"]
    replicas.services[0].script["read"] = lambda ref: hang() if ref.id == "0" else echo(ref)

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config(), 20) as client:
            await client.connect(1)
            return await asyncio.gather(*(client.read(requests.Ref(kind="vm", id=str(n))) for n in range(20)))

    assert [reading.id for reading in asyncio.run(burst())] == list(map(str, range(20)))


@pytest.fixture
def handshakes(monkeypatch):
    made = []
    monkeypatch.setattr(aio, "check_replica", made.append)
    return made


def test_a_burst_of_reads_opens_few_connections(replicas, handshakes):
    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()).only(replicas.site.replicas[0].api) as client:
            return await asyncio.gather(*(client.call(READ) for _ in range(500)))

    assert len(asyncio.run(burst())) == 500
    assert len(handshakes) <= aio.AT_ONCE["point"]


@pytest.mark.parametrize("call", [READ, PROVISION], ids=["reads", "writes"])
def test_no_call_waits_for_a_handshake_while_a_connection_is_free(replicas, monkeypatch, call):
    """A busy replica answers on the connections that it has long before it accepts new ones."""
    begun = []
    monkeypatch.setattr(aio, "CONNECT_TIMEOUT_S", None)  # However long the test takes, no handshake is begun again.

    async def never(*_):
        begun.append(True)
        await asyncio.Event().wait()

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()).only(replicas.site.replicas[0].api) as client:
            await client.call(call)
            monkeypatch.setattr(asyncio.get_running_loop(), "sock_connect", never)
            return await asyncio.gather(*(client.call(call) for _ in range(200)))

    assert len(asyncio.run(burst())) == 200
    assert len(begun) == connector.FEW_HANDSHAKES


def test_connections_that_long_calls_hold_are_replaced_several_at_a_time(replicas, monkeypatch):
    begun, held, arrived = [], 3 * connector.BUSY_PER_HANDSHAKE, []
    monkeypatch.setattr(aio, "CONNECT_TIMEOUT_S", None)

    async def wait(*_, **__):
        arrived.append(True)
        await asyncio.Event().wait()

    async def never(*_):
        begun.append(True)
        await asyncio.Event().wait()

    async def until(is_so):
        async with asyncio.timeout(20):
            while not is_so():
                await asyncio.sleep(0.01)

    async def burst():
        async with AsyncClient.from_file(replicas.site.client_config()).only(replicas.site.replicas[0].api) as client:
            tasks = [asyncio.create_task(client.call(PROVISION)) for _ in range(held)]
            await until(lambda: len(arrived) == held and not any(q.opening for q in client._connector._queues.values()))
            monkeypatch.setattr(asyncio.get_running_loop(), "sock_connect", never)
            tasks += [asyncio.create_task(client.call(PROVISION)) for _ in range(30)]
            await until(lambda: len(begun) >= connector.FEW_HANDSHAKES + 3)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    replicas.services[0].script["provision"] = wait
    asyncio.run(burst())


@pytest.mark.parametrize("first_to_give_up", [False, True])
def test_in_an_outage_only_a_few_calls_keep_asking_and_all_are_answered_after_it(replicas, first_to_give_up):
    echo = replicas.services[0].script["read"]

    async def no_quorum(_):
        raise Unavailable("no quorum")

    async def pile_up():
        async with AsyncClient.from_file(replicas.site.client_config(), 60) as client:
            first = [asyncio.create_task(client.call(READ)) for _ in range(outage.SCOUTS)]
            await asked(12 * outage.SCOUTS)
            later = [asyncio.create_task(client.read(requests.Ref(kind="vm", id=str(n)))) for n in range(200)]
            while len({ref.id for ref, *_ in replicas.got("read")} - {"vm"}) < len(later):
                await asyncio.sleep(0.02)
            await asked(len(replicas.got("read")) + 400)
            repeats = sum(ref.id != "vm" for ref, *_ in replicas.got("read")) - len(later)
            for task in first * first_to_give_up:
                task.cancel()
            replicas.script(read=echo)
            return repeats, await asyncio.gather(*later)

    async def asked(times):
        while len(replicas.got("read")) < times:
            await asyncio.sleep(0.02)

    replicas.script(read=no_quorum)
    repeats, readings = asyncio.run(pile_up())
    assert repeats == 0 and [reading.id for reading in readings] == list(map(str, range(200)))


def test_connections_opened_ahead_serve_reads_and_writes(replicas, handshakes):
    async def use():
        async with AsyncClient.from_file(replicas.site.client_config()).only(replicas.site.replicas[0].api) as client:
            await client.connect(2)
            return await asyncio.gather(*(client.call(call) for call in (READ, PROVISION) * 2))

    reading, provisioned, *_ = asyncio.run(use())
    assert (reading.state, provisioned.outcome, len(handshakes)) == ("live", "created", 4)


COSTLY = {"decide": calls.decide(requests.Seal()), "hosts": calls.hosts()}


@pytest.mark.parametrize("method", COSTLY)
def test_a_slow_costly_call_stays_with_a_replica_that_is_at_work(replicas, ask, method):
    answer = replicas.services[0].script[method]
    replicas.script(**{method: lambda *_: asyncio.sleep(3.5, answer)})
    assert ask(COSTLY[method]) == answer
    assert len(replicas.got(method)) == 1


@pytest.mark.parametrize("trouble", ["no quorum", "paused"])
def test_a_costly_call_leaves_a_replica_that_is_not(replicas, ask, trouble):
    replicas.services[0].script["decide"], replicas.services[0].serving = hang, False
    if trouble == "paused":
        replicas.stop(0)
    with socket.create_server(
        split_address(replicas.site.replicas[0].api) if trouble == "paused" else ("127.0.0.1", 0)
    ):
        assert ask(COSTLY["decide"]).summary == "Done."


def test_reads_leave_a_replica_that_lags_but_answers(replicas):
    echo = replicas.services[0].script["read"]

    async def late(ref):
        await asyncio.sleep(0.25)
        return await echo(ref)

    replicas.services[0].script["read"] = late
    client = replicas.client()
    for _ in range(20):
        client.call(READ)
    assert len(replicas.services[0].got("read")) <= 2


def test_an_export_goes_to_a_replica_that_has_room(replicas):
    for service in replicas.services:
        service.chunks = [bytes(1 << 20)] * 200  # More than any buffer on the way holds.
    with closing(replicas.client().export()) as first, closing(replicas.client().export()) as second:
        assert next(first) and next(second)
        replicas.services[1].chunks = replicas.services[2].chunks = [b"third"]
        assert b"".join(replicas.client().export()) == b"third"
    replicas.services[0].chunks = [b"room again"]
    alone = replicas.client().only(replicas.site.replicas[0].api)
    assert eventually(lambda: b"".join(alone.export())) == b"room again"
