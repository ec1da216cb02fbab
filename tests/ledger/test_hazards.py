"""Every way in which another may hold an address or a volume, against every action that puts one into use.

Each cell refuses, or `EXCUSED` says why it need not. `link-up` is not here: it only undoes a `link-down`, and so
returns to a conflict that the operator knows of. For removals see test_grounds.py and test_unbinding.py.
"""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.replica.queries import provisions
from tests.ledger import test_several_parts
from tests.ledger.desk import Desk, host_row, new_id, rows, vm
from tests.ledger.test_grounds import LEFTOVERS, answer, approved, ending, refusal, sent, start
from tests.ledger.test_remedies import carry_out, leaves, starting, unsure_host
from tests.ledger.test_reservations import built, cancel, notes_due, reserve, told
from tests.sim.estates import changed
from tests.sim.truth import merged

IP = "10.0.0.5"
SUBNETS = rows(subnets=[{"subnet": name, "network": "n", "cidr": "10.0.0.0/24"} for name in "st"])
TERMS = {"ip": IP, "volume": "d", "host": "a", "project": "acme"}
STOPPED = vm("v", "a", "stopped", ip=IP, volume="d")


def volume(project="acme"):
    return rows(volumes=[{"volume": "d", "host": "st", "project": project}])


def cloud(*listed, dark=(), **held):
    hosts = {"a": {}, "b": {}, "st": volume(), "sw": SUBNETS} | {host: {} for host in dark}
    desk = Desk(merged(rows(hosts=map(host_row, hosts)), *listed))
    for host in (host for host in hosts if host not in dark):
        desk.join(host, hosts[host], held.get(host, {}))
    desk.settle()
    return desk


def hiding(name, host, power="running"):
    return changed(vm(name, host, power), "ports", f"{name}-port", unseen="ips")


def held(port="", subnet="s", host="b", **more):
    return rows(ips=[{"subnet": subnet, "ip": IP, "port": port, "host": host, "witness": "true"} | more])


def on_b(*parts):
    return lambda desk: desk.report("b", merged(*parts))


def stops_showing_it(desk):
    desk.report("b", merged(hiding("w", "b"), held("w-port")))
    desk.report("b", removed=held("w-port"))


def leased_by_mac(desk):
    desk.report("b", changed(hiding("w", "b"), "ports", "w-port", mac="02:00:00:00:00:01"))
    desk.report("sw", held(host="sw", mac="02:00:00:00:00:01"))


def rests_on_it(desk):
    desk.report("b", rows(hosts=[host_row("b") | {"bases": "d"}]), rows(hosts=[host_row("b")]))


BASE = rows(attachments=[{"volume": "d", "vm": "w", "host": "b", "features": "backing-store"}])
HAZARDS = {
    "a running VM has the address": on_b(vm("w", "b", ip=IP)),
    "under another subnet's id": on_b(vm("w", "b", ip=IP, subnet="t")),
    "on a network that is not known": on_b(vm("w", "b"), held("w-port", "*")),
    "by a witness's word": on_b(vm("w", "b"), held("w-port")),
    "by its DHCP server's word": leased_by_mac,
    "and no longer shows it": stops_showing_it,
    "and is in the air": lambda desk: leaves(desk, vm("w", "b", ip=IP)),
    "and was only heard with it before it left": lambda desk: leaves(desk, merged(vm("w", "b"), held("w-port"))),
    "a host has the address": on_b(held(role="gateway")),
    "a stopped VM has the address": on_b(vm("w", "b", "stopped", ip=IP)),
    "a host may hide addresses": lambda desk: unsure_host(desk, "ips"),
    "a running VM has the volume": on_b(vm("w", "b", volume="d")),
    "a VM in the air has the volume": lambda desk: leaves(desk, vm("w", "b", volume="d")),
    "a stopped VM has the volume": on_b(vm("w", "b", "stopped", volume="d")),
    "a stopped VM's disk rests on the volume": on_b(vm("w", "b", "stopped"), BASE),
    "a nameless disk rests on the volume": rests_on_it,
    "a stranger has the volume": lambda desk: desk.report(
        "st", rows(exports=[{"volume": "d", "host": "st", "client": "x"}])
    ),
    "the volume's node is silent": lambda desk: desk.cut("st"),
    "the volume has a new owner": lambda desk: desk.report("st", volume("bolt"), volume()),
    "a host is not off after all": lambda desk: desk.decide(requests.Readmit(hosts=["c"])),
}


def attested(**held):
    desk = cloud(dark=["c"], **held)
    desk.decide(requests.Attest(hosts=["c"]))
    desk.run(1)
    return desk


def a_grant(hazard):
    hazard(desk := attested())
    return desk.provision("new", **TERMS).outcome == "created"


def a_create(hazard):
    """Whether it gets leave to begin."""
    desk = attested()
    desk.ask("new", **TERMS)
    desk.run(0.5, obey=False)
    export = desk.source("st").tasks[0].order
    desk.report("st", export.rows, outcomes=[agent.Outcome(export.id, True)])
    (create,) = desk.source("a").tasks
    hazard(desk)
    session = desk.source("a").session
    desk.report("a", intent=create.order.id)
    return desk.source("a").session == session


def a_repeat(hazard, defined=None):
    desk = attested()
    request = desk.ask("new", reserve=True, **TERMS)
    desk.run(1)
    desk.report("a", defined, notes=notes_due(desk))
    hazard(desk)
    desk.run(1)
    return told(desk, request) == "reserved"


def a_repeat_once_defined(hazard):
    return a_repeat(hazard, vm(new_id("new"), "a", "stopped", ip=IP, volume="d"))


def a_start(hazard):
    desk = attested(a=STOPPED)
    file = approved(desk, starting())
    hazard(desk)
    start(desk, file)
    desk.run(1, obey=False)
    return bool(sent(desk))


ACTIONS = [a_grant, a_create, a_repeat, a_repeat_once_defined, a_start]
EXCUSED = {
    ("a stopped VM has the address", a_start): "Only one of the two will run. The other's start is then refused.",
    ("a stopped VM has the volume", a_start): "Only one of the two will run. The other's start is then refused.",
    ("the volume has a new owner", a_start): "The VM has the volume already, so nothing is given out.",
}


@pytest.mark.parametrize("action", ACTIONS)
def test_with_no_hazard_it_goes_ahead(action):
    assert action(lambda desk: None)


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("hazard", HAZARDS)
def test_no_action_goes_ahead_beside(hazard, action):
    assert action(HAZARDS[hazard]) == ((hazard, action) in EXCUSED)


@pytest.mark.parametrize("action", [a_create, a_repeat, a_repeat_once_defined])
def test_a_host_that_falls_silent_after_it_answered_undoes_no_grant(action):
    assert action(lambda desk: desk.cut("b"))


EXPORT = rows(exports=[{"volume": "d", "host": "st", "client": "a"}])


@pytest.mark.parametrize("action", [a_repeat, a_repeat_once_defined])
@pytest.mark.parametrize(
    "loss", [lambda desk: desk.cut("a"), lambda desk: desk.report("st", removed=EXPORT)], ids=["host", "export"]
)
def test_a_repeat_is_not_told_to_build_without_its(loss, action):
    assert not action(loss)


def reserved():
    desk = cloud()
    desk.ask("new", reserve=True, ip=IP, subnet="t", host="b")
    desk.run(1)
    desk.report("a", STOPPED)
    return desk


# What was so before the VM was known, or concerns only the VM that is to start.
BEFORE_A_START = {
    "the backup gives the address to a VM that hides its own": lambda: cloud(
        vm("w", "b", ip=IP), a=STOPPED, b=hiding("w", "b")
    ),
    "the backup holds the address for a VM with no agent": lambda: cloud(
        rows(ips=[{"subnet": "s", "ip": IP, "held_for": "w"}]), a=STOPPED
    ),
    "it hides its address, which the backup gives": lambda: cloud(
        STOPPED, a=hiding("v", "a", "stopped"), b=vm("w", "b", ip=IP)
    ),
    "it hides its address, which a switch gives": lambda: cloud(
        a=hiding("v", "a", "stopped"), sw=held("v-port", host="sw"), b=vm("w", "b", ip=IP)
    ),
    "its address is reserved": reserved,
    "its volume's node has never answered": lambda: cloud(volume(), dark=["st"], a=STOPPED),
    "a node that may have its volume has never answered": lambda: cloud(dark=["st"], a=STOPPED),
    "a copy runs on its own host": lambda: cloud(a=merged(STOPPED, {"vms": vm("v", "a")["vms"]})),
    "it would resume saved memory": lambda: cloud(a=changed(STOPPED, "vms", "v", saved="true")),
}


@pytest.mark.parametrize("hazard", BEFORE_A_START)
def test_no_start_is_drafted_if(hazard):
    assert refusal(BEFORE_A_START[hazard](), starting()) in ("may-be-in-use", "state-unknown")


HARMLESS = {
    "its own DHCP entry": {"sw": held("v-port", host="sw")},
    "its reservation in another host's libvirt network": {"b": held(role="reserved")},
    "a VM that hides its addresses, and never had this one": {"b": hiding("w", "b")},
    "a virtual address that both may send from": {
        "a": merged(vm("v", "a", "stopped"), held("v-port", host="a", seen="flows")),
        "b": merged(vm("w", "b"), held("w-port", seen="flows")),
    },
}


@pytest.mark.parametrize("neighbour", HARMLESS)
def test_a_vm_starts_beside(neighbour):
    assert carry_out(cloud(STOPPED, **{"a": STOPPED} | HARMLESS[neighbour]), starting())


def test_a_reserved_vm_starts_with_its_own_parts():
    desk = cloud()
    request = desk.ask("new", reserve=True, **TERMS)
    desk.run(1)
    desk.report("a", vm(request.vm, "a", "stopped", ip=IP, volume="d"))
    assert carry_out(desk, starting(request.vm))


def test_a_start_does_not_count_on_a_link_that_is_being_brought_up():
    desk = cloud(a=STOPPED, b=changed(vm("w", "b", ip=IP), "ports", "w-port", link_down="true"))
    file = approved(desk, starting())
    start(desk, approved(desk, requests.Goal(goal="link-up", ref=requests.Ref(kind="port", id="w-port"))))
    start(desk, file)
    answer(desk)
    assert sent(desk) == [("b", "link-up")] and "may be using" in ending(desk, file)


@pytest.mark.parametrize(
    ("first", "second", "state"),
    [
        ({}, {}, "unknown conflict"),
        ({}, {"features": "backing-store"}, "unknown conflict"),
        ({"readonly": "true"}, {"features": "backing-store"}, "live"),
    ],
)
def test_a_node_that_says_single_outranks_shareable_disks_that_write(first, second, state):
    def user(name, host, marks):
        disk = {"volume": "d", "vm": name, "host": host, "shareable": "true"} | marks
        return merged(vm(name, host), rows(attachments=[disk]))

    desk = cloud(a=user("v", "a", first), b=user("w", "b", second))
    assert desk.read("volume", "d") == state


@pytest.mark.parametrize(("owner", "outcome"), [("bolt", "created"), ("", "refused"), ("cog", "refused")])
def test_a_request_may_have_its_own_volume_beside_one_whose_owner_it_names(owner, outcome):
    desk = test_several_parts.cloud()
    assert desk.provision("new", project="acme", volume_project=owner, volumes=("v", "bolts")).outcome == outcome


def test_the_traces_of_a_reserved_vm_are_offered_for_removal_only_once_it_is_cancelled():
    desk = test_several_parts.cloud()
    request = reserve(desk)
    desk.report("a", defined := built(provisions.answer(desk.world, request), "a", power="stopped"))
    desk.report("a", removed=defined)
    desk.roll_call()
    assert refusal(desk, LEFTOVERS) == "nothing-to-do"
    assert cancel(desk, request) != "cancelled"
    assert [action for action, *_ in carry_out(desk, LEFTOVERS)] == ["unbind", "unexport"]
    assert cancel(desk, request) == "cancelled"
