"""Nothing that one incident began or was told acts in the next, and nothing that it alone knows is lost."""

import pytest

from rollcall.model import requests
from rollcall.model.standby import DriftQuery
from rollcall.replica.decide import batches
from rollcall.replica.facts import effects
from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.queries import losses, readiness
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import host_row, merged, rows, vm
from tests.ledger.test_reservations import notes_due, told
from tests.standby.nights import Nights
from tests.standby.test_cycle import Cycle
from tests.standby.test_readiness import ask

IP = "10.0.0.77"


def nights(desk, count, *listed):
    for _ in range(count):
        desk.night(*listed)
        desk.work(3)


@pytest.fixture(params=["by this release", "by 0.5.0"])
def any_hand_back(request, monkeypatch):
    if request.param == "by 0.5.0":
        usual, newer = batches.to_standby, effects.JobsEnded | effects.IncidentEnded
        monkeypatch.setattr(batches, "to_standby", lambda world: [e for e in usual(world) if not isinstance(e, newer)])


@pytest.mark.parametrize("later", ["incident", "late hand-back"])
@pytest.mark.parametrize("returns", ["in standby", "afterwards"])
@pytest.mark.parametrize("had_leave", [True, False])
@pytest.mark.usefixtures("any_hand_back")
def test_a_create_that_a_dark_host_had_in_hand_is_never_ordered_again(had_leave, returns, later):
    desk = Cycle(hypervisors=2)
    request = desk.ask("stuck", host="hv01", ip=IP)
    desk.run(3, obey=False)
    if had_leave:
        desk.tell("hv01", intent=desk.source("hv01").tasks[0].order.id)
    assert desk.state.requests.jobs[request.vm].had_leave == had_leave
    desk.about["hv01"] = {"migrations": "overlap"}
    desk.cut("hv01")
    desk.hand_back()
    desk.finish()
    if returns == "in standby":
        desk.connect("hv01", boot="second")
        nights(desk, 1)
    if later == "incident":
        desk.lose()
    else:
        desk.decide(requests.Close(generation=desk.next_generation()))
        desk.decide(requests.Roster())  # In place of whole cables.
    desk.held = set(desk.daemons)
    if returns == "afterwards":
        desk.connect("hv01", boot="second")
    desk.work(3)
    desk.settle()
    desk.now += 3600
    desk.work(15)
    job = desk.state.requests.jobs.get(request.vm)
    assert ("create", "hv01") not in desk.acts and (not job or job.phase is Phase.ENDED or later != "incident")


def test_an_order_to_rebuild_that_arrives_after_the_hand_back_fences_nobody():
    desk = Cycle(hypervisors=2)
    order = {"generation": desk.next_generation(), "after": desk.state.index}
    desk.hand_back()
    desk.finish()
    desk.begin(**order)
    assert desk.state.stands_by


def reserved(built):
    desk = Cycle(hypervisors=2)
    request = desk.ask("web", reserve=True, ip=IP, host="hv00")
    desk.work(3)
    desk.tell("hv00", notes=notes_due(desk, "hv00"))
    assert told(desk, request) == "reserved"
    own = {"vm": request.vm, "host": "hv00"}
    if built:
        desk.tell("hv00", rows(vms=[own | {"power": "running"}], ports=[own | {"port": "p", "unseen": "ips"}]))
        desk.work(3)
    desk.hand_back()
    desk.finish()
    return desk, request


@pytest.mark.parametrize(("built", "backups"), [(False, 0), (False, 1), (True, 0), (True, 3)])
def test_a_reserved_address_that_no_backup_has_is_still_held(built, backups):
    desk, request = reserved(built)
    nights(desk, backups)
    desk.restart()
    desk.lose()
    assert desk.read("ip", IP, "s") != "absent" and ("s", IP) in desk.world.reserved.addresses
    assert told(desk, request) == ("created" if built else "uncertain handed-back")


@pytest.mark.parametrize("built", [False, True])
def test_a_backup_with_its_address_ends_the_reservation(built):
    desk, _ = reserved(built)
    nights(desk, 1, rows(ips=[{"subnet": "s", "ip": IP, "port": "p"}]))
    assert not desk.state.requests.reservations


@pytest.mark.parametrize("port", ["", "another"])
def test_but_not_if_its_card_may_have_the_address_and_the_backup_does_not_put_it_there(port):
    desk, _ = reserved(built=True)
    nights(desk, 3, rows(ips=[{"subnet": "s", "ip": IP, "port": port}]))
    desk.lose()
    desk.decide(requests.Release())
    assert desk.read("ip", IP, "s") != "absent" and ("s", IP) in desk.world.reserved.addresses


def test_two_backups_without_it_end_it_if_its_vm_was_never_built():
    desk, _ = reserved(built=False)
    nights(desk, 2)
    assert not desk.state.requests.reservations


CABLE = rows(links=[{"host": "hv00", "peer": "burnt", "via": "lldp"}])
NAMINGS = {"nothing": {}, "hosts": rows(hosts=[host_row("burnt")]), "a VM": vm("new", "burnt"), "a witness": {}}


@pytest.mark.parametrize("backups", [1, 3])
@pytest.mark.parametrize("retired", ["in the incident", "in standby"])
@pytest.mark.parametrize("named_by", NAMINGS)
def test_a_retired_name_is_waited_for_again_if_anything_gives_it(named_by, retired, backups):
    desk = Cycle(hypervisors=2)
    if retired == "in standby":
        desk.stand_by()
    desk.tell("hv00", CABLE)
    desk.tell("hv00", removed=CABLE)
    assert desk.decide(requests.Retire(hosts=["burnt"])).count == 1
    if retired == "in standby":
        nights(desk, 1)
    else:
        desk.hand_back()
        desk.finish()
    if named_by == "a witness":
        desk.tell("hv00", CABLE)
    nights(desk, backups, NAMINGS[named_by])
    assert ask(desk).forecast.silent_hosts == ["burnt"] * (named_by != "nothing")
    desk.lose()
    assert (desk.provision("after").outcome == "created") == (named_by == "nothing")


def test_a_standbys_last_retirement_counts_unless_the_rebuild_brings_another_backup():
    for other, expected in (({}, False), ({"backup": "newer", "parts": 1, "replace": True}, True)):
        desk = Nights()
        desk.join("a")
        desk.decide(requests.Retire(hosts=["b"]))
        desk.rebuild(confirm=False, **other)
        assert ("b" not in desk.state.map.retired) == expected


def test_a_host_that_fell_silent_before_the_backup_loses_what_that_puts_on_it():
    desk = Nights()
    desk.join("a")
    desk.join("b")
    desk.roll_call()
    desk.cut("b")
    desk.night(vm("shop", "b"))
    desk.rebuild()
    assert losses.losses(desk.world, losses.to_be_retired(desk.world, ["b"])).counts["vm"] == 1
    desk.decide(requests.Retire(hosts=["b"]))
    desk.run(3)
    assert losses.losses(desk.world, losses.retired(desk.world)).counts["vm"] == 1


def test_an_item_of_the_queue_has_no_note_from_the_last_incident():
    desk = Cycle(hypervisors=2, dark=["dark"])
    (item,) = queue(desk.world)
    desk.decide(requests.Assign(items=[requests.Assignment(item=item.key, assignee="ana", note="safe to attest")]))
    assert [each.note for each in queue(desk.world)] == ["safe to attest"]
    desk.stand_by(rows(hosts=[host_row("dark")]))
    desk.lose()
    assert [(each.key, each.assignee, each.note) for each in queue(desk.world)] == [(item.key, "", "")]


def drift(desk):
    return readiness.drift(desk.copy(), DriftQuery()).items


@pytest.mark.parametrize("mended", ["in standby", "in an incident"])
def test_what_was_set_aside_and_mended_hides_no_later_difference(mended):
    desk, listed = Cycle(hypervisors=2), merged(vm("on-hv00", "hv00"), vm("on-hv01", "hv01"))
    desk.stand_by(listed)
    desk.tell("hv01", copy := vm("on-hv00", "hv01"))
    desk.work(5)
    names = [
        requests.DriftRef(cause=each.cause, kind=each.kind, id=each.id, within=each.within) for each in drift(desk)
    ]
    assert Nights.decide(desk, requests.SetAside(differences=names), "harmless").count and not drift(desk)
    desk.tell("hv01", removed=copy, why="deleted")
    desk.work(5)
    if mended == "in standby":
        Nights.sample(desk)
    else:
        desk.lose()
        desk.stand_by(listed)
    desk.tell("hv01", copy)
    desk.work(5)
    assert len(drift(desk)) == len(names)


def test_a_late_hand_back_keeps_the_drift_and_a_failed_trial():
    desk = Cycle(hypervisors=2)
    desk.hand_back(kept=["hv01"])
    desk.finish()
    nights(desk, 3)
    desk.decide(requests.NoteTrial(verified=False, summary="it failed"))
    before = [each.id for each in drift(desk)]
    desk.decide(requests.Close(generation=desk.next_generation()))
    desk.work(3)
    desk.release()
    assert not desk.finish().left and desk.state.stands_by
    assert before and [each.id for each in drift(desk)] == before and not ask(desk).ready
