"""The state shows no generation before this era, so only agents can tell whether a request was served already."""

import pytest

from rollcall.agent.core.fence import Admit, Fence
from rollcall.agent.core.memory import Memory
from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet.sessions import position
from rollcall.replica.ledger.handback import give_up_the_generation
from rollcall.replica.queries import provisions
from tests.ledger.desk import ERA, KEY, Desk, host_row, rows
from tests.ledger.test_grants import new_term
from tests.standby.nights import SUBNET

OLD_CONTROLLER = Memory(41, "old", agent.Position(9, b"long ago"))


def observing(hosts="ab", subnet=SUBNET):
    desk = Desk(order=False, roster=False)
    desk.order(rows(hosts=map(host_row, hosts), subnets=[subnet]), observe=True)
    for host in hosts:
        desk.join(host, rows(subnets=[subnet] * (subnet.get("registrar") == host)))
    desk.roll_call()
    return desk


def with_a_registrar(hosts="ab"):
    return observing(hosts, SUBNET | {"registrar": "a"})


def rebuild(desk, number):
    order = requests.Rebuild(generation=sign(Generation(number, desk.state.store, 0), KEY), backup="b")
    desk.commit(entries.Begin(f"rebuild-{number}", "operator", order))
    assert desk.state.epoch.generation == number
    for host in desk.connections:
        desk.report(host)
    desk.decide(requests.Roster())
    desk.settle()


def obeyed(desk, number, store=""):
    store = store or desk.state.store
    return Memory(number, store, position(desk.state), desk.state.term, signed=sign(Generation(number, store, 0), KEY))


def greet(desk, host, memory):
    fence, number = Fence(memory, KEY.public_key()), 1000 + desk.state.index
    index, mark = (memory.position.index, memory.position.mark) if memory else (0, b"")
    desk.connections[host] = number
    hello = agent.Hello(host, f"boot-{host}", number, fence.generation, index, store=fence.signed_for, mark=mark)
    desk.send(gateway.Opened(number, hello, f"serial-{host}"))
    desk.report(host)


def is_admitted(desk, memory):
    """By the real guards of the agent on a."""
    state, source = desk.state, desk.source("a")
    welcome = agent.Welcome(0, source.session, state.epoch.signed, state.term, source.nonce, position(state), b"")
    return isinstance(Fence(memory, KEY.public_key()).judge(welcome, memory, 0), Admit)


def outcome(desk, name="web", **terms):
    request = desk.ask(name, **terms)
    desk.run(15)
    return provisions.answer(desk.world, request).outcome


@pytest.fixture
def restored():
    """The lost history made a VM on b, which is silent now. The agent on a remembers that history, and says so."""
    lost, desk = observing(), observing()
    rebuild(lost, 100)
    assert lost.provision("web", request=f"{ERA}-74", host="b").outcome == "created"
    new_term(desk, "cold")
    greet(desk, "a", memory := obeyed(lost, 100))
    assert is_admitted(desk, memory)
    rebuild(desk, 200)
    assert is_admitted(desk, memory)
    return desk


def test_a_lost_request_is_not_refused_while_its_vm_runs_on_a_silent_host(restored):
    assert outcome(restored, request=f"{ERA}-74", host="b") == "uncertain"


def told_first(desk):
    new_term(desk, "cold")
    greet(desk, "a", obeyed(desk, 100))
    greet(desk, "c", None)
    rebuild(desk, 200)


def told_after_the_order(desk):
    new_term(desk, "cold")
    greet(desk, "a", None)
    rebuild(desk, 200)
    greet(desk, "c", obeyed(desk, 100))


def told_before_a_power_cut(desk):
    new_term(desk, "cold")
    greet(desk, "b", obeyed(desk, 100))
    power_cut(desk)


def by_snapshot_restore(desk):
    desk.log_only(entries.Restored("operator", snapshot=desk.state.index))
    power_cut(desk)


def power_cut(desk, memory=None):
    desk.restart()
    new_term(desk, "cold")
    for host in "ac":
        greet(desk, host, memory)
    rebuild(desk, 200)


@pytest.mark.parametrize("story", [told_first, told_after_the_order, told_before_a_power_cut, by_snapshot_restore])
def test_once_the_loss_is_known_nothing_that_it_may_have_made_passes_for_new(story):
    story(desk := with_a_registrar("abc"))
    assert outcome(desk, request=f"{ERA}-74", host="a") == "uncertain"
    assert desk.provision("named", host="a").problem.code == "vm-id-unproven"
    greet(desk, "b", obeyed(desk, 100))
    assert outcome(desk, request=f"{ERA}-74", host="a") == "lapsed"
    assert outcome(desk, "named", host="a") == "created"


def test_a_host_that_the_copy_has_as_off_may_have_come_back():
    (desk := observing("abc")).cut("b")
    desk.decide(requests.Attest(hosts=["b"]))
    assert desk.state.operator.attested["b"]
    told_first(desk)
    assert not desk.state.operator.attested["b"]


@pytest.mark.parametrize("memory", [None, OLD_CONTROLLER])
def test_a_mere_power_cut_holds_up_nothing_more_beside_a_dark_host(memory):
    power_cut(desk := with_a_registrar("abc"), memory)
    greet(desk, "c", obeyed(desk, 200))
    assert outcome(desk, host="a") == "created"
    greet(desk, "b", memory)
    assert outcome(desk, "other", host="a") == "created"


def test_too_few_agents_cannot_show_that_it_was_a_mere_power_cut():
    new_term(desk := with_a_registrar("abc"), "cold")
    greet(desk, "a", None)
    rebuild(desk, 200)
    assert desk.provision("web", host="a").problem.code == "vm-id-unproven"
    greet(desk, "c", None)
    assert outcome(desk, host="a") == "created"


def test_a_generation_that_was_handed_back_is_no_sign_of_a_loss():
    rebuild(desk := with_a_registrar("abc"), 100)
    give_up_the_generation(desk.world)
    power_cut(desk, obeyed(desk, 100))
    assert outcome(desk, host="a") == "created"


@pytest.mark.parametrize("host", "ab")
def test_a_store_that_an_agent_has_obeyed_before_may_have_served_a_request(host):
    (desk := with_a_registrar()).cut("b")
    greet(desk, "a", obeyed(desk, 100, "replaced"))
    rebuild(desk, 200)
    assert outcome(desk, request="era0123456789abcdef-74", host=host) == "uncertain"
    assert outcome(desk, "a new one", vm="", host="a") == "created"
    greet(desk, "b", obeyed(desk, 100, "replaced"))
    assert outcome(desk, request="era0123456789abcdef-74", host=host) == "lapsed"
