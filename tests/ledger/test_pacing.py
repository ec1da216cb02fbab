"""Work that is put off or done in steps, so that the store stays free to answer."""

import asyncio
from random import Random

from rollcall.model.protocol import gateway
from rollcall.model.requests import Provision
from rollcall.replica.decide.planner import Planner
from rollcall.replica.facts import effects, entries
from rollcall.replica.queries import status
from rollcall.replica.rules.grants import checks
from rollcall.replica.store import scope_counter
from tests.ledger.desk import ERA, Desk, effects_in, host_row, new_id, rows, scope_counts

HOSTS = {"a": "r1", "b": "r1", "c": "r2", "d": "r3"}


def settled():
    subnet = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1"}])
    desk = Desk(rows(hosts=[host_row(*pair) for pair in HOSTS.items()]) | subnet)
    for host, rack in HOSTS.items():
        desk.join(host, subnet if host == "a" else {}, rack=rack)
    desk.settle()
    return desk


def test_a_waiting_provision_is_left_alone_until_its_last_host_answers(monkeypatch):
    desk, planner, looks, check = settled(), Planner(Random(1), 0), [], checks.check_request
    monkeypatch.setattr(checks, "check_request", lambda *arguments: looks.append(1) or check(*arguments))
    desk.commit(entries.Ask(Provision(request=f"{ERA}-r", vm=new_id("v"), vcpus=1, ram_mb=1, subnet="s")))
    [call] = planner.plan(desk.world, 0)
    desk.commit(call)
    called = desk.world.state.index
    desk.send(gateway.Answered(called, [desk.connections["a"]]))
    assert not planner.plan(desk.world, 0.001) and len(looks) == 1
    desk.send(gateway.Answered(called, [desk.connections["b"]]))
    assert list(map(type, effects_in(planner.plan(desk.world, 0.002)))) == [effects.Granted, effects.OrderSent]


def test_scopes_counted_in_steps_follow_the_ledger_and_let_others_run(monkeypatch):
    monkeypatch.setattr(scope_counter, "SHARE", float("inf"))
    desk, counter, turns = settled(), scope_counter.ScopeCounter(), []

    async def count_twice():
        before = await counter.count(desk.world)
        desk.cut("d")
        asyncio.get_running_loop().call_soon(turns.append, 1)
        return before, await counter.count(desk.world), len(turns)

    before, after, others_ran = asyncio.run(count_twice())
    assert before != after == (scope_counts(desk.world), False) and others_ran


def test_nobody_waits_for_many_scopes_to_be_counted(monkeypatch):
    monkeypatch.setattr(scope_counter, "FEW", 0)
    desk, counter = settled(), scope_counter.ScopeCounter()

    async def poll():
        answers = [await counter.count(desk.world)]
        while answers[-1][1]:
            await asyncio.sleep(0)
            answers.append(await counter.count(desk.world))
        return answers

    first, *_, last = asyncio.run(poll())
    assert first == (status.count_states(()), True) and last == (scope_counts(desk.world), False)


def test_many_scopes_are_not_counted_until_the_rebuild_settles_or_drags_on(monkeypatch):
    monkeypatch.setattr(scope_counter, "FEW", 0)
    monkeypatch.setattr(scope_counter, "PUT_OFF_S", 3600)
    desk = Desk(rows(hosts=[host_row("a")]))
    desk.join("a")

    async def poll(counter, times):
        for _ in range(times):
            counts, behind = await counter.count(desk.world)
            if not behind:
                return counts
            await asyncio.sleep(0.001)
        return None

    async def story():
        assert await poll(counter := scope_counter.ScopeCounter(), 50) is None
        with monkeypatch.context() as later:
            later.setattr(scope_counter, "PUT_OFF_S", 0)
            assert await poll(scope_counter.ScopeCounter(), 60_000) == scope_counts(desk.world)
        desk.settle()
        assert await poll(counter, 60_000) == scope_counts(desk.world)

    asyncio.run(story())
