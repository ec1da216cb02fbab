"""Every action, crossed with every way to lose the record of it, and with all that could rest on its not happening.

See journal/pending-actions.md. tests/ledger/test_pending_records.py has the store that is wholly new.
"""

from typing import NamedTuple, get_args

import pytest

from rollcall.model import requests
from rollcall.model.pending import CHANGED, ON_RECORDS
from rollcall.model.protocol import agent as wire
from rollcall.model.requests import Goal, Ref
from rollcall.model.signed import FRESH_FOR_S, ON_DAEMONS, Action
from rollcall.replica.queries import handback, provisions
from tests.sim.agents import OLD_MEMORY, change_of
from tests.sim.estates import guest
from tests.sim.restores import SUBNETS, copy_of_store, roll_back
from tests.sim.stage import refusal, restart
from tests.sim.test_pending_steps import IP, VM, apply, copied, ending, goal, restore, stall
from tests.sim.truth import rows, vm_rows

ADDRESS, VOLUME, PORT = Ref(kind="ip", id=IP, within="flat"), Ref(kind="volume", id="v1"), Ref(kind="port", id="p")
LEFTOVERS = Goal(goal="leftovers")


def keeping(ref, side, reversible=False):
    return Goal(goal="resolve", ref=ref, keep=side, reversible=reversible)


def pair(other, **held):
    return [guest("v", "hv1", **held), guest(other, "hv2", **held)]


class Case(NamedTuple):
    host: str
    estate: list
    first: object  # A plan's goal, or a request's terms.
    rivals: list  # Each would be spoilt by it, and has the words that refuse it.
    kept: tuple = ()  # The subnet in which its address must go into the export.


MAY_GO = "may yet remove the side that was to stay"
CASES = {
    "create": Case(
        "hv1",
        [],
        {"host": "hv1", "subnet": "wide", "ip": IP, "volume": "v1"},
        [({"subnet": "wide", "ip": IP}, IP), ({"subnet": "flat", "volume": "v1"}, "olume v1"), (LEFTOVERS, "no steps")],
        ("wide",),
    ),
    "bind": Case("sw1", [], {"subnet": "wide", "ip": IP}, [({"subnet": "wide", "ip": IP}, "may yet bind")], ("wide",)),
    "export": Case(
        "st1",
        [],
        {"host": "hv1", "subnet": "flat", "volume": "v1"},
        [({"host": host, "subnet": "flat", "volume": "v1"}, "may yet export") for host in ("hv2", "")],
    ),
    "unbind": Case(
        "sw1",
        [rows(ips=[{"subnet": "wide", "ip": IP, "port": "p", "host": "sw1"}])],
        LEFTOVERS,
        [({"subnet": "wide", "ip": IP}, "may yet unbind")],
    ),
    "unexport": Case(
        "st1",
        [rows(exports=[{"volume": "shared", "host": "st1", "client": "hv1"}])],
        LEFTOVERS,
        [({"host": host, "subnet": "flat", "volume": "shared"}, "may yet unexport") for host in ("hv1", "")],
    ),
    "start": Case(
        "hv1",
        pair("w", volume="v1", power="stopped"),
        goal("start", "v", "hv1"),
        [(goal("start", "w", "hv2"), "may yet start")],
    ),
    "delete": Case("hv1", pair("v", power="stopped"), keeping(VM, "hv2"), [(keeping(VM, "hv1"), MAY_GO)]),
    "stop": Case("hv1", pair("v"), keeping(VM, "hv2", True), [(keeping(VM, "hv1", True), MAY_GO)]),
    "detach": Case("hv1", pair("w", volume="v1"), keeping(VOLUME, "w"), [(keeping(VOLUME, "v"), MAY_GO)]),
    "unassign": Case(
        "hv1", pair("w", subnet="flat", ip=IP), keeping(ADDRESS, "w-port"), [(keeping(ADDRESS, "v-port"), MAY_GO)]
    ),
    "link-down": Case(
        "hv1",
        pair("w", subnet="flat", ip=IP),
        keeping(ADDRESS, "w-port", True),
        [(keeping(ADDRESS, "v-port", True), MAY_GO)],
    ),
    "link-up": Case(
        "hv1",
        [
            vm_rows("v", "hv1", "flat", IP)
            | rows(ports=[{"port": "v-port", "host": "hv1", "vm": "v", "link_down": "true"}]),
            guest("w", "hv2", "flat", IP, power="stopped"),
        ],
        Goal(goal="link-up", ref=Ref(kind="port", id="v-port"), hosts=["hv1"]),
        [(goal("start", "w", "hv2"), "may be using")],
    ),
    "unplug": Case(
        "hv1",
        [*pair("w"), rows(ports=[{"port": "p", "host": "hv1", "vm": "v"}, {"port": "p", "host": "hv2", "vm": "w"}])],
        keeping(PORT, "hv2"),
        [(keeping(PORT, "hv1"), MAY_GO)],
    ),
}


def test_no_action_is_left_out():
    """Each scan tells which daemons run, and a host with one that does is given nothing. A reboot changes no row."""
    actions = {each for kind in get_args(Action) for each in get_args(kind)}
    assert CASES.keys() == CHANGED.keys() == actions - {*ON_DAEMONS, "reboot"}


def begun(action, *, has_ended):
    """Its machine has shown nothing so far, and will not hear of it a second time."""
    case = CASES[action]
    sim, copy = copied(*case.estate)
    acts = stall(sim, host=case.host) if has_ended else stall(sim, "", case.host)
    sim.agents[case.host].actuator = "fails"
    apply(sim, case.first) if isinstance(case.first, Goal) else sim.clients.provision("first", **case.first)
    sim.wait("the action", lambda: acts, step=0.001)
    sim.clock.run(2 * has_ended)
    assert acts[0].action == action
    return sim, copy, acts[0]


def told(sim, rival):
    if rival is LEFTOVERS and not sim.reader().draft(rival).steps:
        return "no steps"
    if isinstance(rival, Goal):
        return ending(sim, rival)
    answer = sim.provision("", **rival)  # A VM id of the caller's could be refused first, and hide the rest.
    return answer.problem.message if answer.problem else "done"


@pytest.mark.parametrize(
    ("agent", "store"),
    [
        *((agent, store) for agent in ("stays", "restarts", "dies in it") for store in ("stays", "cold", "restored")),
        ("dies in it, and loses its disk", "stays"),
        ("dies in it, and loses its disk", "cold"),
        ("loses its disk", "cold"),
    ],
)
@pytest.mark.parametrize("action", CASES)
def test_nothing_rests_on_its_not_happening(action, agent, store):
    case, (sim, copy, _) = CASES[action], begun(action, has_ended="dies" not in agent)
    copy = copy if store == "restored" else copy_of_store(sim)
    if "disk" in agent:
        sim.agents[case.host].swap_disk(None)
    if agent != "stays":
        restart(sim, case.host)
    sim.clock.run(20) if store == "stays" else restore(sim, copy)
    for rival, words in case.rivals:
        assert words in told(sim, rival)
    assert [sim.read("ip", IP, subnet).split()[0] for subnet in case.kept] == ["reserved"] * len(case.kept)
    back = handback.progress(sim.world)
    assert back.unsettled == ["first"] if action == "create" else f"{case.host} may yet {action}" in back.uncertain[0]


@pytest.mark.parametrize("action", CASES)
def test_nor_when_every_record_of_it_is_lost(action):
    sim = wholly_forgotten(action)
    for rival, _ in CASES[action].rivals:
        assert told(sim, rival) != "done"


def wholly_forgotten(action):
    case, (sim, copy, _) = CASES[action], begun(action, has_ended=True)
    sim.agents[case.host].swap_disk(None)
    restart(sim, case.host)
    restore(sim, copy)
    sim.agents[case.host].actuator = ""
    sim.decide(sim.operator.release("wide"))
    return sim


@pytest.mark.parametrize("action", ["create", "bind", "export", "unexport"])
def test_that_doubt_names_its_remedy_and_spares_other_requests(action):
    host, rival, sim = CASES[action].host, CASES[action].rivals[-1][0], wholly_forgotten(action)
    assert [item.commands for item in sim.reader().queue() if item.cause == "forgetful-hosts"] == [
        [f"rollcall abandon {host}"]
    ]
    spared = "wide" if action == "create" else "flat"
    answer = ending(sim, rival) if rival is LEFTOVERS else sim.provision("", **rival).problem.next_step
    assert f"rollcall abandon {host}" in answer and told(sim, {"subnet": spared}) == "done"
    sim.decide(requests.Abandon(vm=host))
    assert told(sim, rival) == "done"


@pytest.mark.parametrize("rival", ["volume", "address"])
def test_nor_a_create_that_has_left_no_binding_or_export(monkeypatch, rival):
    open_only = rows(volumes=[{"volume": "image", "host": "st1", "multiattach": False, "exports": "open-only"}])
    terms = {"subnet": "flat"} | ({"volume": "image"} if rival == "volume" else {"ip": IP})
    monkeypatch.setitem(CASES, "create", Case("hv1", [open_only], terms | {"host": "hv1"}, []))
    sim = wholly_forgotten("create")
    box = sim.truth.boxes["st1"]
    if granted := [row for table, row in box.rows() if table == "exports"]:  # As in Ceph, it lapses.
        sim.truth.change(box, change_of("unexport", {"exports": granted}), "")
    sim.clock.run(20)
    assert told(sim, terms | {"host": "hv2"}) != "done"


def held_back(sim):
    answers = {subnet: sim.provision("", subnet=subnet, vcpus=1, ram_mb=1).problem for subnet in SUBNETS}
    assert all("rollcall abandon" in problem.next_step for problem in answers.values() if problem), answers
    return {subnet for subnet, problem in answers.items() if problem}


@pytest.mark.parametrize("host", ["hv1", "hv2", "hv3", "sw1", "st1"])
def test_only_the_subnets_that_a_forgetful_host_could_spoil_are_held_back(host):
    sim, copy = copied(guest("n", "hv3", "near", IP))  # It shows the reach.
    sim.agents[host].swap_disk(None)
    restart(sim, host)
    restore(sim, copy)
    assert held_back(sim) == set(filter(sim.forgetting.may_take_any_address, SUBNETS))
    assert sim.forgetting.has_forgotten(host)
    sim.decide(requests.Abandon(vm=host))
    assert not held_back(sim)


@pytest.mark.parametrize("loss", ["", "a disk, and reports"])
def test_no_subnet_is_held_back_if_no_step_can_be_forgotten(loss):
    sim, _ = copied()
    for host, agent in sim.agents.items() if loss else ():
        agent.swap_disk(None)
        restart(sim, host)
    sim.clock.run(15)
    restore(sim, copy_of_store(sim))
    assert not held_back(sim) and not any(map(sim.forgetting.has_forgotten, sim.agents))


def test_a_power_cut_casts_no_doubt_on_a_host_that_has_yet_to_obey():
    sim, _ = copied()
    sim.agents["hv1"].swap_disk(None)
    sim.agents["hv1"].jumped_s += 2 * FRESH_FOR_S
    restart(sim, "hv1")
    sim.clock.run(15)
    roll_back(sim, *copy_of_store(sim))
    sim.clock.run(20)
    assert not sim.agents["hv1"].disk and not sim.world.state.history.forgetful


@pytest.mark.parametrize("first_session", ["lasts", "breaks off", "ends in a power cut"])
@pytest.mark.parametrize("credentials", ["kept", "new"])
@pytest.mark.parametrize("state", [None, OLD_MEMORY], ids=["empty", "old"])
def test_a_host_that_has_lost_only_its_state_has_forgotten_nothing(state, credentials, first_session):
    """With new credentials, it has its generation from the kernel's memory."""
    sim, _ = copied()
    agent = sim.agents["sw1"]
    agent.place, signed = agent.place._replace(home="home"), agent.disk.signed
    restart(sim, "sw1")
    sim.clock.run(15)
    agent.kill()
    agent.swap_disk(state, kept=["credentials"] * (credentials == "kept"))
    restore(sim, copy_of_store(sim))
    if credentials == "new":
        agent.place = agent.place._replace(folder="new")
    if first_session != "lasts":
        agent.intercept = lambda message: None if isinstance(message, wire.Report) else message
    agent.start()
    agent.core.fence.recall(signed)
    sim.wait("a memory", lambda: agent.disk != state)
    if first_session != "lasts":
        agent.kill()
        if first_session == "ends in a power cut":
            restore(sim, copy_of_store(sim))
        agent.intercept = lambda message: message
        agent.start()
    sim.clock.run(20)
    assert held_back(sim) == ({"wide"} if credentials == "new" else set())


@pytest.mark.parametrize("end", ["shows", "is abandoned"])
@pytest.mark.parametrize("action", ON_RECORDS)
def test_the_doubt_of_a_record_ends_for_good(action, end):
    case, (sim, _, act) = CASES[action], begun(action, has_ended=True)
    sim.agents[case.host].actuator = ""
    (item,) = (item for item in sim.reader().queue() if item.cause == "uncertain-actions")
    if end == "shows":
        sim.truth.change(sim.truth.boxes[case.host], change_of(action, act.rows), "")
    else:
        sim.decide(requests.Abandon(vm=item.commands[0].removeprefix("rollcall abandon ")))
    restart(sim, case.host)
    restore(sim, copy_of_store(sim))
    assert not handback.progress(sim.world).uncertain
    sim.decide(sim.operator.release("wide"))
    is_taken = (action, end) in (("bind", "shows"), ("export", "shows"), ("unbind", "is abandoned"))
    assert (refusal(sim, **case.rivals[0][0]) == "created") != is_taken


def forgotten_create(vm, copied_when):
    """Its order is queued on hv1, and every record of that is lost."""
    sim, copy = copied()
    acts = stall(sim, host="hv1")
    sim.agents["hv1"].actuator = "fails"
    request = sim.clients.provision(vm, host="hv1", subnet="wide")
    if copied_when == "it waited":
        sim.cut("hv1")
        sim.wait("the job", lambda: sim.world.state.requests.jobs, step=0.001)
        sim.clock.run(0.1)
        copy = copy_of_store(sim)
        sim.network.heal()
    sim.wait("the action", lambda: acts, step=0.001)
    sim.clock.run(2)
    sim.agents["hv1"].swap_disk(None)
    restart(sim, "hv1")
    restore(sim, copy)
    sim.agents["hv1"].actuator = ""
    sim.clock.run(20)
    assert bool(sim.reader().of_ended_eras()) == (copied_when == "it waited")
    return sim, request


VM_IDS = pytest.mark.parametrize("vm", [None, "", "web-7"], ids=["random", "derived", "thought of"])
COPIES = pytest.mark.parametrize("copied_when", ["it had not come", "it waited"])


@VM_IDS
@COPIES
def test_the_request_of_a_forgotten_create_lapses_only_at_the_operators_word(vm, copied_when):
    sim, request = forgotten_create(vm, copied_when)
    answer = provisions.to_tell(sim.world, request)
    assert answer.outcome == "uncertain" and "rollcall abandon hv1" in answer.problem.next_step
    sim.decide(requests.Abandon(vm="hv1"))
    sim.clock.run(2)
    assert provisions.to_tell(sim.world, request).outcome == "lapsed" and not sim.reader().of_ended_eras()


@VM_IDS
def test_nor_is_its_vms_id_given_again_before_that(vm):
    sim, request = forgotten_create(vm, "it had not come")
    terms = {"subnet": "wide", "host": "hv2"}
    problem = sim.provision(request.vm, **terms).problem
    assert problem and problem.code == "vm-id-unproven" and "rollcall abandon hv1" in problem.next_step
    assert refusal(sim, "", **terms) == "created"
    sim.decide(requests.Abandon(vm="hv1"))
    assert refusal(sim, request.vm, **terms) == "created"


@pytest.mark.parametrize("host", ["sw1", "st1"])
def test_a_host_that_creates_no_vm_keeps_no_id_in_doubt(host):
    sim, copy = copied()
    request = sim.clients.provision(subnet="no such")
    sim.wait("its refusal", lambda: sim.clients.answers)
    sim.agents[host].swap_disk(None)
    restart(sim, host)
    restore(sim, copy)
    assert sim.world.state.history.forgetful == {host}
    assert provisions.to_tell(sim.world, request).outcome == "lapsed" and refusal(sim, request.vm) == "created"
