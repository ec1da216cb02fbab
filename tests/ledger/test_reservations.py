"""A reservation holds its parts until its VM has them, or until a roll call after a cancel shows that it has not."""

from itertools import count

import pytest
from msgspec.structs import replace

from rollcall.model import blocks, requests
from rollcall.model.errors import BadInput, Refused
from rollcall.model.request_ids import port_for
from rollcall.replica.facts import entries
from rollcall.replica.queries import comparison, explain, lists, plans, provisions, reservations
from rollcall.replica.queries.queue import queue
from rollcall.replica.queries.queue.reservations import OLD_S
from rollcall.replica.rules import handing_back
from tests.handback.incident import Incident
from tests.handback.test_compare import findings
from tests.ledger.desk import ERA, rows, vm
from tests.ledger.plain import exported
from tests.ledger.test_grants import come_back, new_term
from tests.ledger.test_several_parts import BACK, HOSTS, cloud

FRONT = "10.0.0.9"
RIVALS = {"front": {"ip": FRONT}, "back": {"subnet": "t", "ip": BACK.ip}, "v": {"volume": "v"}}
_names = count()


def notes_due(desk, host="a"):
    return desk.state.requests.to_note.get(desk.source(host).id, {})


def reserve(desk, name="web", noted=True, **terms):
    request = desk.ask(name, reserve=True, **{"ip": FRONT, "ports": (BACK,), "volume": "v", "host": "a"} | terms)
    desk.run(1)
    desk.notes = notes_due(desk)
    if noted:
        desk.report("a", notes=desk.notes)
    return request


def told(desk, request):
    answer = provisions.answer(desk.world, request)
    return f"{answer.outcome} {answer.problem.code}" if answer.outcome == "uncertain" else answer.outcome


def is_held(desk, part):
    problem = desk.provision(f"rival{next(_names)}", **RIVALS[part]).problem
    return bool(problem) and "is reserved by request" in problem.message


def built(answer, host, ports=2, power="running", volume="v"):
    own = {"vm": answer.vm, "host": host}
    return rows(
        vms=[own | {"power": power}],
        ports=[own | {"port": port.port} for port in answer.ports[:ports]],
        ips=[{"subnet": port.subnet, "ip": port.ip, "port": port.port, "host": host} for port in answer.ports[:ports]],
        attachments=[own | {"volume": volume}] * bool(volume),
    )


def cancel(desk, request, seconds=8):
    desk.commit(entries.Cancel(request.request, "scheduler"))
    desk.run(seconds)
    return reservations.cancellation(desk.world, request.request).outcome


def cold_start(desk, **notes):
    new_term(desk, "cold")
    come_back(desk, *sorted(HOSTS.keys() - {"a"}))
    desk.connect("a")
    desk.report("a", **notes)
    desk.run(1)


def test_it_holds_its_addresses_volume_room_and_vm_id_and_shows_that():
    desk = cloud()
    request = reserve(desk, vcpus=15)
    desk.restart()
    assert told(desk, request) == "reserved" and all(is_held(desk, part) for part in RIVALS)
    assert desk.provision("large", host="a").problem.code == "no-room"
    assert request.request in desk.provision("web").problem.message
    assert desk.read("ip", BACK.ip, "t") == desk.read("attachment", request.vm, "v") == "reserved"
    for kind, id, within in (("ip", FRONT, "s"), ("volume", "v", ""), ("vm", request.vm, ""), ("host", "a", "")):
        assert explain.explain(desk.world, requests.Ref(kind=kind, id=id, within=within)).reservations == [
            request.request
        ]
    assert desk.state.audit.provisions[0].what.startswith(f"Reserved VM {request.vm} on a, with {FRONT}")
    assert not plans.leftovers(desk.world, requests.Goal(goal="leftovers")).steps
    with pytest.raises(BadInput, match="other terms"):
        told(desk, replace(request, reserve=False))


def test_a_released_address_is_listed_as_reserved_again():
    desk, old = cloud(), vm("old", "a", ip=BACK.ip, subnet="t")
    desk.report("a", old)
    desk.report("a", removed=old, why="deleted")
    desk.run(3)
    desk.decide(requests.Release())
    reserve(desk)
    listed = lists.listing(desk.world, requests.Filter(kind="ip", subnet="t", state="reserved")).readings
    assert [(each.id, each.state) for each in listed] == [(BACK.ip, "reserved")]


@pytest.mark.parametrize("reserves", [True, False])
def test_every_reader_shows_it_held_under_a_subnet_that_overlaps_its_own(reserves):
    desk, old = cloud(), vm("old", "a", ip=BACK.ip, subnet="older")
    desk.report("a", older := rows(subnets=[{"subnet": "older", "network": "back", "cidr": "10.1.0.0/24"}]))
    desk.report("a", old)
    desk.report("a", removed=old, why="deleted")
    desk.run(3)
    desk.decide(requests.Release())
    desk.ask("web", reserve=reserves, subnet="t", ip=BACK.ip, host="a")
    desk.run(1, obey=False)
    listed = lists.listing(desk.world, requests.Filter(kind="ip", state="reserved")).readings
    assert sorted(each.within for each in listed) == ["older", "t"]
    assert sorted((row["subnet"], row["state"]) for row in exported(desk, "ips")) == [
        ("older", "reserved"),
        ("t", "reserved"),
    ]
    for subnets in (["t"], ["t", "older"]):
        database = rows(ips=[{"subnet": subnet, "ip": BACK.ip} for subnet in subnets])
        assert f"ip {BACK.ip}" not in findings(desk, older, database)


def test_an_export_doubts_a_held_address_if_a_read_does():
    desk = cloud()
    desk.report("b", rows(subnets=[{"subnet": "older", "network": "back", "cidr": "10.1.0.0/24"}]))
    reserve(desk)
    desk.decide(requests.Seal())
    desk.roll_call()
    desk.report("b", rival := vm("rival", "b", ip=BACK.ip, subnet="older"))
    desk.report("b", removed=rival)
    shown = {row["subnet"]: row["state"] for row in exported(desk, "ips") if row["ip"] == BACK.ip}
    assert shown["t"] == desk.read("ip", BACK.ip, "t").split()[0] == "unknown"


def test_nobody_may_build_on_it_until_its_host_has_saved_a_copy():
    desk = cloud()
    request = reserve(desk, noted=False)
    assert told(desk, request) == "uncertain unanswered" and is_held(desk, "back")
    desk.report("a", notes=desk.notes)
    assert told(desk, request) == "reserved" and not notes_due(desk)
    desk.cut("a")
    come_back(desk, "a")  # With an empty disk.
    assert notes_due(desk).keys() == {request.request}


@pytest.mark.parametrize("host", "ab")
def test_it_becomes_its_vms_once_that_runs_on_any_host(host):
    desk = cloud()
    request = reserve(desk)
    answer = provisions.answer(desk.world, request)
    desk.report(host, stopped := built(answer, host, power="stopped"))
    desk.run(1)
    assert told(desk, request) == "reserved"
    desk.report(host, {"vms": built(answer, host)["vms"]}, {"vms": stopped["vms"]})
    desk.run(1)
    assert provisions.answer(desk.world, request) == replace(answer, outcome="created", host=host)
    assert not reservations.listing(desk.world) and notes_due(desk) == {request.request: ""}
    assert cancel(desk, request, 0) == "created"


def test_what_its_vm_lacks_is_held_until_a_cancel():
    desk = cloud()
    request = reserve(desk, vcpus=15)
    desk.report("b", built(provisions.answer(desk.world, request), "b", ports=1, volume=""))
    desk.run(1)
    assert told(desk, request) == "created" and is_held(desk, "back") and is_held(desk, "v")
    assert desk.provision("large", host="a").outcome == "created"
    assert [(each.state, len(each.ports), each.volumes) for each in reservations.listing(desk.world)] == [
        ("built", 1, ["v"])
    ]
    assert cancel(desk, request) == "created" and desk.provision("next", **RIVALS["back"]).outcome == "created"
    assert [port.ip for port in provisions.answer(desk.world, request).ports] == [FRONT]


@pytest.mark.parametrize("has_its_id", [True, False])
def test_an_address_that_no_report_can_show_is_held_while_its_card_exists(has_its_id):
    desk = cloud()
    request = reserve(desk, volume="")
    own = {"vm": request.vm if has_its_id else "another-id", "host": "a"}
    card = {
        "port": "made-up",
        "network": "back",
        "unseen": "ips",
        "mac": provisions.answer(desk.world, request).ports[1].mac,
    }
    desk.report("a", guest := rows(vms=[own | {"power": "running"}], ports=[own | card]))
    assert cancel(desk, request) == ("created" if has_its_id else "pending") and is_held(desk, "back")
    desk.report("a", removed=guest, why="deleted")
    desk.run(3)
    assert not reservations.listing(desk.world)


@pytest.mark.parametrize("has_its_vm", [False, True])
@pytest.mark.parametrize("attested", [False, True])
def test_a_cancel_waits_for_every_hypervisor(has_its_vm, attested):
    desk = cloud()
    request = reserve(desk)
    answer = provisions.answer(desk.world, request)
    desk.cut("b")
    if attested:
        desk.decide(requests.Attest(hosts=["b"]))
    assert cancel(desk, request) == "pending" and told(desk, request) == "uncertain cancelling" and is_held(desk, "v")
    desk.connect("b")
    desk.report("b", built(answer, "b", power="stopped") if has_its_vm else None)
    desk.run(3)
    assert told(desk, request) == cancel(desk, request, 0) == ("created" if has_its_vm else "cancelled")


def test_a_roll_call_from_before_a_cancel_frees_nothing():
    desk = cloud()
    request = reserve(desk)
    desk.roll_call()
    desk.commit(entries.Cancel(request.request, "scheduler"))
    desk.now += 0.5
    desk.plan()
    assert told(desk, request) == "uncertain cancelling"


def test_a_cancelled_request_stays_so_and_its_parts_are_free():
    desk = cloud()
    request = reserve(desk)
    assert cancel(desk, request) == "cancelled"
    desk.commit(entries.Ask(request))
    assert told(desk, request) == "cancelled" and desk.provision("web", **RIVALS["back"]).outcome == "created"
    assert [step.action for step in plans.leftovers(desk.world, requests.Goal(goal="leftovers")).steps] == [
        "unbind",
        "unexport",
    ]
    cold_start(desk, notes=desk.notes)  # From an old disk.
    assert not reservations.listing(desk.world) and notes_due(desk) == {request.request: ""}
    with pytest.raises(Refused, match="has no reservation"):
        reservations.cancellation(desk.world, "unheard-of")


@pytest.mark.parametrize("copy", ["lacks it", "has it under way", "has it"])
def test_it_outlasts_a_restore(copy):
    lost = cloud()
    request = reserve(lost)
    answer, desk = provisions.answer(lost.world, request), lost if copy == "has it" else cloud()
    if copy == "has it under way":
        desk.commit(entries.Ask(request))
    cold_start(desk, notes=lost.notes)
    desk.commit(entries.Ask(request))
    assert told(desk, request) == "uncertain era-ended" and all(is_held(desk, part) for part in RIVALS)
    desk.report("b", built(answer, "b"))
    desk.run(1)
    assert provisions.answer(desk.world, request) == replace(answer, outcome="created", host="b")


def test_a_stale_copy_of_a_cancelled_one_holds_its_parts_after_a_restore_but_lets_nobody_build():
    request = reserve(lost := cloud())
    assert cancel(lost, request) == "cancelled"
    cold_start(desk := cloud(), notes=lost.notes)
    assert told(desk, request) == "uncertain era-ended" and is_held(desk, "back")
    assert cancel(desk, request) == "cancelled" and not is_held(desk, "back")


def test_an_address_that_two_histories_reserved_is_held_until_both_end():
    lost, desk = cloud(), cloud()
    first, second = reserve(desk, request=f"{ERA}-1"), reserve(lost, "other", request=f"{ERA}-2")
    cold_start(desk, notes=lost.notes)
    assert cancel(desk, first) == "cancelled" and is_held(desk, "back")
    assert cancel(desk, second) == "cancelled" and not is_held(desk, "back")


def test_a_vm_that_took_it_in_a_lost_history_is_known_by_its_card():
    lost, desk = cloud(), cloud()
    answer = provisions.answer(lost.world, request := reserve(lost))
    cold_start(desk, added=built(answer, "a"))
    assert [port.ip for port in provisions.answer(desk.world, request).ports] == [FRONT, BACK.ip]


def test_it_is_not_confirmed_once_another_vm_has_taken_a_part():
    desk = cloud()
    request = reserve(desk)
    desk.report("b", vm("rogue", "b", ip=BACK.ip, subnet="t"))
    assert told(desk, request) == "uncertain reservation-in-doubt"


@pytest.mark.parametrize(
    "damage",
    [("[2,", "[3,"), (f'["{FRONT}",', "["), (FRONT, "junk"), ('"era', '"x'), ('"who"', '"x":' + "[" * 50_000)],
    ids=range(5),
)
def test_a_damaged_copy_is_dropped(damage):
    lost, desk = cloud(), cloud()
    id = reserve(lost).request
    desk.report("a", notes={"renamed": lost.notes[id], id: lost.notes[id].replace(*damage)})
    assert not reservations.listing(desk.world) and notes_due(desk) == {"renamed": "", id: ""}


def test_an_old_one_is_in_the_queue():
    desk = cloud()
    request = reserve(desk)
    assert not queue(desk.world)
    desk.now += OLD_S + 5
    desk.run(1)
    assert [item.commands[-1] for item in queue(desk.world)] == [f"rollcall reservation cancel {request.request}"]


def test_a_hand_back_names_it_and_a_database_must_have_it():
    desk = cloud()
    request = reserve(desk, volume="")
    desk.decide(requests.Close())
    assert told(desk, request) == "uncertain closed" and handing_back.unsettled(desk.world) == [request.vm]
    assert "old-reservations" in [item.id for item in queue(desk.world)]
    found = comparison.compare(
        desk.world, blocks.encode(rows(ips=[{"subnet": "s", "ip": FRONT, "port": port_for(request)}]))
    ).differences
    assert [(each.id, each.change) for each in found if each.kind == "ip"] == [(BACK.ip, "created")]


def test_the_return_to_standby_ends_its_request_and_keeps_its_address():
    desk = Incident(hypervisors=1)
    request = desk.ask("web", reserve=True)
    desk.work(3)
    desk.tell("hv00", notes=notes_due(desk, "hv00"))
    assert told(desk, request) == "reserved"
    desk.hand_back()
    desk.finish()
    assert told(desk, request) == "uncertain handed-back" and len(desk.world.reserved.addresses) == 1
    assert [each.state for each in reservations.listing(desk.world)] == ["uncertain"]
