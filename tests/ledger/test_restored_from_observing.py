"""The store is restored from a copy that was made under `rebuild --observe`."""

import pytest

from rollcall.agent.core.fence import Admit, Fence
from rollcall.agent.core.memory import Memory
from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet.sessions import position
from rollcall.replica.queries import provisions
from tests.ledger.desk import KEY, Desk, host_row, rows
from tests.ledger.test_grants import new_term
from tests.standby.nights import SUBNET


def observing():
    desk = Desk(order=False, roster=False)
    desk.order(rows(hosts=map(host_row, "ab"), subnets=[SUBNET]), observe=True)
    desk.join("a")
    desk.join("b")
    desk.roll_call()
    return desk


def rebuild(desk, number):
    order = requests.Rebuild(generation=sign(Generation(number, desk.state.store, 0), KEY), backup="b")
    desk.commit(entries.Begin("rebuild", "operator", order))
    assert desk.state.epoch.generation == number
    for host in desk.connections:
        desk.report(host)
    desk.decide(requests.Roster())
    desk.settle()


def is_admitted(desk, memory):
    """By the real guards of the agent on a."""
    state, source = desk.state, desk.source("a")
    welcome = agent.Welcome(0, source.session, state.epoch.signed, state.term, source.proof, position(state), b"")
    return isinstance(Fence(memory, KEY.public_key()).judge(welcome, memory, 0), Admit)


@pytest.fixture
def restored():
    """The lost history made a VM on b, which is silent now. The agent on a remembers that history, and says so."""
    lost, desk = observing(), observing()
    rebuild(lost, 100)
    assert lost.provision("web", request="order-74", host="b").outcome == "created"
    memory = Memory(100, lost.state.store, position(lost.state), lost.state.term)
    new_term(desk, "cold")
    number = desk.connections["a"] = 1000
    desk.send(gateway.Opened(number, agent.Hello("a", "boot-a", number, 100, memory.position.index), "serial-a"))
    assert is_admitted(desk, memory)
    desk.report("a")
    rebuild(desk, 200)
    assert is_admitted(desk, memory)
    return desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restored-from-observing.md")
def test_a_chosen_id_is_not_refused_while_its_vm_runs_on_a_silent_host(restored):
    request = restored.ask("web", request="order-74", host="b")
    restored.run(15)
    assert provisions.answer(restored.world, request).outcome == "uncertain"
