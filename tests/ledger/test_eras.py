"""A request belongs to one era. See journal/eras.md."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollcall.agent.core.pending import for_report
from rollcall.model import requests
from rollcall.model.machine import UNSTARTED
from rollcall.model.pending import of_order
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.protocol.log import OVERRIDDEN
from rollcall.model.request_ids import port_for, vm_for
from rollcall.model.tables import COLUMNS
from rollcall.replica.control.node import Node
from rollcall.replica.queries import provisions
from rollcall.replica.queries.queue import queue
from rollcall.replica.store.service import StoreService
from tests.ledger.desk import Desk, host_row, new_id, rows
from tests.ledger.test_grants import IP, advance, begin, come_back, decline, new_term, obey, sent

SUBNETS = [
    {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": "sw"},
    {"subnet": "far", "network": "f", "cidr": "10.1.0.0/16", "registrar": "sw", "racks": "r2"},
    {"subnet": "flat", "network": "l", "cidr": "10.2.0.0/16"},
]
HOSTS = [host_row(*each) for each in {"a": "r1", "b": "r2", "sw": "r2", "st": "r2"}.items()]
OF_A_LOST_ERA = "era0123456789abcdef-1"
TOO_LARGE = {"ram_mb": 10**9}
each_cold_start = pytest.mark.parametrize("events", ["cold", "cold advance", "cold objection advance", "cold cold"])


def cloud(hosts=HOSTS):
    desk = Desk(rows(hosts=HOSTS))
    for host in hosts:
        own = {"volumes": [{"volume": "v", "host": "st"}]} if host["host"] == "st" else {"subnets": SUBNETS}
        desk.join(host["host"], rows(**own), rack=host["rack"])
    desk.decide(requests.Roster(hosts=HOSTS))
    desk.settle()
    return desk


def through(desk, events):
    """`a` stays silent."""
    if "a" in desk.connections:
        desk.cut("a")
    for event in events.split():
        if event == "advance":
            advance(desk)
        elif event == "objection":
            decline(desk, "b", "continuity", 100)
        else:
            new_term(desk, event)
    come_back(desk, "b", "sw", "st")
    desk.decide(requests.Roster(hosts=HOSTS))
    desk.restart()
    desk.run(12)
    return desk


def wish(desk, id="ERA-1", **terms):
    terms = {"vm": new_id("web"), "vcpus": 2, "ram_mb": 1024, "subnet": "s"} | terms
    request = requests.Provision(request=id.replace("ERA", desk.state.history.era), **terms)
    return replace(request, vm=vm_for(request))


def entry_for(desk, request):
    (node := Node(0, Random(1))).world = desk.world
    return node.ask(request, "")


def answer(desk, request):
    desk.commit(entry_for(desk, request))
    for _ in range(30):
        if request.request in desk.state.requests.open_terms:
            desk.run(0.5)
    return provisions.answer(desk.world, request)


def ending(desk, request):
    found = answer(desk, request)
    return f"refused {found.problem.code}" if found.outcome == "refused" else found.outcome


def made(request, tables=("vms", "ports", "ips"), host="a", port="", **more):
    """What a history that is lost has made for it."""
    cells = {"vm": request.vm, "port": port or port_for(request), "host": host, "subnet": request.subnet, "ip": IP}
    cells |= {"vcpus": "2", "ram_mb": "1024", "power": "running", "volume": request.volume}
    fields = {table: {column: cells.get(column, "") for column in COLUMNS[table]} for table in tables}
    return rows(**{table: [row | more if table == "vms" else row] for table, row in fields.items()})


def returns(desk, added=None):
    desk.connect("a")
    desk.report("a", added)
    desk.run(3)


def ordered(desk, steps, id="ERA-1"):
    desk.commit(entry_for(desk, request := wish(desk, id, host="a", ip=IP)))
    if "bind" in steps:
        obey(desk, "sw", sent(desk, "sw"))
    if "leave" in steps:
        begin(desk, "a")
    return request


@each_cold_start
@pytest.mark.parametrize("terms", [{}, {"vm": ""}, {"host": "a"}, TOO_LARGE], ids=str)
def test_a_lost_request_is_neither_made_again_nor_refused_and_is_told_of_its_vm(events, terms):
    """Its registrar has no binding to show for it."""
    request = wish(desk := cloud(), **terms)
    through(desk, events)
    assert ending(desk, request) == "uncertain" and not desk.world.claims.count("ips")
    desk.decide(requests.Attest(hosts=["a"]))
    assert ending(desk, request) == "uncertain" and not desk.world.claims.count("ips")
    returns(desk, made(request))
    found = answer(desk, request)
    assert (found.outcome, found.host, found.ip, found.port) == ("created", "a", IP, port_for(request))


@each_cold_start
@pytest.mark.parametrize("until", ["it reports", "it is retired"])
def test_with_no_vm_it_lapses(events, until):
    request = wish(desk := cloud())
    through(desk, events)
    if until == "it reports":
        returns(desk)
        desk.cut("a")
    else:
        desk.decide(requests.Retire(hosts=["a"]))
    desk.run(3)
    assert ending(desk, request) == "lapsed" and not desk.world.claims.count("vms")


@each_cold_start
def test_a_request_of_the_new_era_waits_for_no_silent_host(events):
    desk = through(cloud(), events)
    terms = {"vm": ""} if "objection" in events else {}  # After a known loss, a named VM may exist.
    assert ending(desk, wish(desk, **terms | TOO_LARGE)) == "refused no-room"
    assert ending(desk, wish(desk, "ERA-2", **terms)) == "created"


@each_cold_start
def test_its_vm_may_have_left_its_subnet_and_lost_its_port(events):
    request = wish(desk := cloud(), subnet="far")
    assert ending(through(desk, events), request) == "uncertain"
    returns(desk, made(request, ("vms", "ports"), port="plugged-in-since"))
    assert ending(desk, request) == "uncertain"


def test_a_derived_vm_id_passes_for_new_only_in_its_own_request():
    lost = wish(desk := cloud(), vm="")
    through(desk, "cold")
    assert ending(desk, wish(desk, vm=lost.vm)) == "refused vm-id-unproven"
    assert ending(desk, wish(desk, "ERA-2", vm="")) == "created"


@pytest.mark.parametrize("has_a_rival", [False, True])
def test_what_a_replica_judged_before_the_cold_start_is_void(has_a_rival):
    request = wish(desk := cloud(), host="b")
    early = entry_for(desk, request)
    through(desk, "cold")
    if has_a_rival:
        assert ending(desk, wish(desk, "ERA-2")) == "created"
    desk.commit(early)
    desk.run(15)
    assert early.choice and ending(desk, request) == "uncertain" and desk.world.claims.count("vms") == has_a_rival


def test_a_store_that_is_rolled_back_refuses_only_ids_of_its_own_era():
    old = wish(desk := cloud())
    through(desk, "cold objection")
    assert ending(desk, old) == "uncertain"
    assert ending(desk, wish(desk)) == "refused rolled-back"


def test_a_lost_request_is_not_refused_for_its_own_export():
    request = wish(desk := through(cloud(), "cold"), OF_A_LOST_ERA, volume="v")
    desk.report("st", rows(exports=[{"volume": "v", "host": "st", "client": "a"}]))
    assert ending(desk, request) == "uncertain"
    returns(desk, made(request, ("vms", "ports", "ips", "attachments")))
    assert ending(desk, request) == "created"


@each_cold_start
@pytest.mark.parametrize("steps", ["", "bind", "bind leave"])
@pytest.mark.parametrize("at_last", ["lapsed", "created"])
def test_an_open_request_never_goes_on_and_keeps_what_it_reserved_until_the_reports_decide(events, steps, at_last):
    request = ordered(desk := cloud(), steps)
    through(desk, events)
    assert ending(desk, request) == "uncertain" and bool(desk.world.reserved.addresses) == bool(steps)
    assert ending(desk, wish(desk, vcpus=3)) == "refused vm-exists"
    assert ending(desk, rival := wish(desk, OF_A_LOST_ERA, vcpus=3)) == "uncertain"
    returns(desk, made(request) if at_last == "created" else {})
    assert not (desk.state.requests.jobs or desk.world.reserved.addresses or desk.source("a").tasks)
    assert ending(desk, request) == at_last and desk.world.claims.count("vms") == (at_last == "created")
    assert not [item for item in queue(desk.world) if item.cause == "uncertain-provisions"]
    assert ending(desk, rival) == "lapsed"


@each_cold_start
@pytest.mark.parametrize("id", ["ERA-2", OF_A_LOST_ERA])
@pytest.mark.parametrize("volume", ["", "v"])
def test_an_open_request_is_not_credited_with_anothers_vm_however_alike(events, id, volume):
    """In the lost history its create failed, and another request got its VM id, host and address."""
    first = ordered(desk := cloud(), "bind leave")
    maker = wish(desk, id, host="a", ip=IP, volume=volume)
    through(desk, events)
    assert ending(desk, maker) == "uncertain"
    returns(desk, made(maker, ("vms", "ports", "ips", *["attachments"] * bool(volume))))
    assert (ending(desk, first), ending(desk, maker)) == ("lapsed", "created")


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize(
    ("tables", "more"),
    [(("vms",), {}), (("vms", "ports"), {}), (("vms", "ports", "ips"), {"power": "stopped", UNSTARTED: "true"})],
)
def test_a_request_with_a_half_made_vm_lapses_once_that_is_deleted(is_open, tables, more):
    desk = cloud()
    request = ordered(desk, "bind leave") if is_open else wish(desk)
    returns(through(desk, "cold"), half := made(request, tables, **more))
    assert ending(desk, request) == "uncertain"
    desk.report("a", removed=half, why="deleted")
    desk.run(3)
    assert ending(desk, request) == "lapsed"


@pytest.mark.parametrize("events", ["", "cold", "cold objection advance"])
def test_a_further_request_for_a_vm_id_always_gets_one_answer_that_names_the_first(events):
    first = ordered(desk := cloud(), "")
    problems = [answer(desk, wish(desk, "ERA-2", host="a", ip=IP)).problem]
    assert ending(desk, first) == "created"
    problems.append(answer(desk, wish(desk, "ERA-3", host="a", ip=IP)).problem)
    problems.append(answer(through(desk, events), wish(desk, "ERA-4", host="a", ip=IP)).problem)
    assert problems == problems[:1] * 3 and problems[0].code == "vm-exists" and first.request in problems[0].message
    assert ending(desk, first) == "created"


def test_a_failed_create_leaves_no_doubt_for_a_retry_or_for_its_rival():
    first = ordered(desk := cloud(), "bind", "ERA-1")
    desk.report("a", outcomes=[Outcome(sent(desk, "a").id, False, "no")])
    assert ending(desk, first) == "refused create-failed"
    desk.cut("a")
    desk.commit(entry_for(desk, retry := wish(desk, "ERA-2")))
    assert ending(desk, wish(desk, "ERA-3", vcpus=3)) == "refused vm-exists"
    assert ending(desk, retry) == "created"


@pytest.mark.parametrize("binding", ["none", "early", "late", "gone"])
def test_a_new_store_does_not_take_the_registrars_word_that_an_id_of_another_era_has_no_vm(binding):
    request = wish(desk := cloud(HOSTS[1:]), OF_A_LOST_ERA)
    if binding != "early":
        desk.commit(entry_for(desk, request))
    if binding != "none":
        desk.report("sw", bound := made(request, ("ips",), "sw"))
    if binding == "gone":
        desk.report("sw", removed=bound)
    desk.roll_call()
    assert ending(desk, request) == "uncertain"


def test_but_not_an_attestation():
    (desk := cloud(HOSTS[1:])).decide(requests.Attest(hosts=["a"]))
    desk.run(3)
    assert ending(desk, wish(desk, OF_A_LOST_ERA, subnet="flat")) == "uncertain"
    assert answer(desk, wish(desk, subnet="flat")).proof == "attested"


def test_derived_ids_never_change():
    """A repeat finds its VM by them, under any later release."""
    request = requests.Provision(request="order-77", vcpus=2, ram_mb=512, subnet="s")
    assert (vm := vm_for(request)) == "e44fe3ac-417e-8ca1-9a8c-9633d03144e8"
    assert port_for(replace(request, vm=vm)) == "8a1138a9-417e-810e-8a8c-9633d0354661"


def test_after_an_override_nothing_is_granted_until_the_epoch_has_advanced():
    """Voters that it left out may start by themselves, and serve under the old generation."""
    new_term(desk := cloud(), "cold", OVERRIDDEN)
    returns(through(desk, "cold"))
    assert ending(desk, wish(desk, vm="")) == "refused rolled-back"
    assert "rollcall epoch advance" in [each for item in queue(desk.world) for each in item.commands]
    returns(through(desk, "advance"))
    assert ending(desk, wish(desk, "ERA-2", vm="")) == "created"


def test_a_lapse_names_a_binding_that_its_registrar_may_yet_make():
    request = wish(desk := cloud())
    returns(through(desk, "cold"))
    desk.report("sw", pending=for_report(of_order(Order("lost", "bind", IP, made(request, ("ips",), "sw")))))
    found = answer(desk, request)
    assert (found.outcome, found.problem.evidence) == ("lapsed", [f"It may leave the binding of {IP} on sw."])


def test_whoever_is_told_lapsed_may_ask_for_the_same_vm_id_at_once():
    """See journal/bugs/lapsed-request-still-holds-its-vm-id.md."""
    desk = cloud()
    desk.log_only(entry_for(desk, first := wish(desk)))
    new_term(desk, "cold")
    come_back(desk, "a", "b", "sw", "st")
    desk.decide(requests.Roster(hosts=HOSTS))
    desk.settle()
    assert provisions.answer(desk.world, first).outcome == "lapsed" and first.vm in desk.state.requests.jobs
    (node := Node(0, Random(1))).world = desk.world
    node.read = lambda done, now: done(True)

    def work():
        desk.run(0.5)
        node.advance(0, 0)

    async def repeat():
        driver = SimpleNamespace(node=node, loop=asyncio.get_running_loop())
        driver.soon = lambda: driver.loop.call_soon(work)
        told = await StoreService(driver).provision(first, "operator", serial="1")
        return told.outcome, told.ignored, ending(desk, wish(desk, "ERA-2"))

    assert asyncio.run(repeat()) == ("lapsed", True, "created")
