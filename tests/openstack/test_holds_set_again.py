"""An operator's own hold, set between two repairs, that looks like the first repair's."""

import pytest

from rollcall.openstack.repair.nova.locks import INEXACT
from rollcall.openstack.repair.work import MARK, REASON
from tests.openstack.samples import dump_text, locked, section
from tests.openstack.test_differences import SPARE
from tests.openstack.test_kinds_and_marks import INSTANCES, NOTES, VOLUMES, volume_of, with_columns, written
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements

EARLIER, BEGUN, ENDED, LATER = (f"2027-01-06 12:0{minute}:00" for minute in range(4))


def locked_by_a_repair(vm, notes, **actions):
    text = with_columns(dump_text(), "instances", vm, locked=1, locked_by="admin")
    for number, (key, value) in enumerate(notes.items(), 9000):
        text = with_row(text, "instance_system_metadata", f"'{BEGUN}',NULL,NULL,{number},'{vm}','{key}','{value}',0")
    for number, (action, time) in enumerate(actions.items(), 9000):
        text = with_row(text, "instance_actions", f"'{time}',NULL,NULL,{number},'{action}','{vm}'{',NULL' * 6},0")
    return text


@pytest.mark.parametrize("name", ["steady", "doomed"])
@pytest.mark.parametrize(("marked", "reason"), [("owner", "abuse"), ("owner", REASON), ("", REASON)])
@pytest.mark.parametrize(
    ("actions", "is_newer"),
    [
        ({"unlock": LATER, "lock": LATER}, True),
        ({"lock": LATER}, True),
        ({"lock": EARLIER}, False),
        ({"reboot": LATER}, False),
    ],
)
def test_an_administrators_newer_lock_stays(complete, repair, name, marked, reason, actions, is_newer):
    vm, wanted = complete.vm(name), "admin" if is_newer else marked
    script, _ = repair(complete, locked_by_a_repair(vm, {MARK: f"active {marked}", "locked_reason": reason}, **actions))
    if name == "steady":
        assert written(script, INSTANCES, vm, "locked_by") == [wanted or "NULL"]
    else:  # It is locked again, and the next repair reads the mark.
        assert bool(statements(script, NOTES, vm, f"'active {wanted}'")) == is_newer


def test_a_mark_is_dated_anew_when_the_repair_locks_over_an_owners_newer_lock(complete, repair):
    vm = complete.vm("doomed")
    text = locked_by_a_repair(vm, {MARK: "active owner"}, unlock=LATER, lock=LATER)
    script, _ = repair(complete, with_columns(text, "instances", vm, locked_by="owner"))
    assert statements(script, "DELETE", NOTES, vm, MARK) and statements(script, NOTES, vm, "'active owner'")


@pytest.mark.parametrize("actions", [{"lock": LATER}, {"unlock": LATER, "lock": LATER}])
def test_only_unlocking_accepts_an_inexact_record(complete, repair, actions):
    vm = complete.vm("steady")
    script, report = repair(complete, locked_by_a_repair(vm, {MARK: "active ", INEXACT: "a sketch"}, **actions))
    assert (vm in locked(report)) == ("unlock" not in actions)
    assert written(script, INSTANCES, vm, "locked_by") == ["admin"]


def held_by_a_repair(volume, status, changed_at, ended):
    text = with_columns(dump_text(), "volumes", volume, status="maintenance", updated_at=changed_at)
    return with_row(text, "volume_admin_metadata", f"'{BEGUN}',{ended},NULL,0,900,'{volume}','{MARK}','{status}'")


TIMES = pytest.mark.parametrize(
    ("changed_at", "ended", "is_newer"),
    [(LATER, f"'{ENDED}'", True), (ENDED, f"'{ENDED}'", False), (LATER, "NULL", True), (BEGUN, "NULL", False)],
)


@TIMES
def test_an_operators_newer_maintenance_stays(complete, repair, changed_at, ended, is_newer):
    volume = volume_of(complete, "mover")
    script, report = repair(complete, held_by_a_repair(volume, "in-use", changed_at, ended))
    assert written(script, VOLUMES, volume, "status") == ["in-use"] * (not is_newer)
    assert (f"Volume {volume} stays in maintenance" in report) == is_newer
    assert (volume in "".join(section(report, "No longer withheld"))) != is_newer


@TIMES
def test_nor_is_it_released_with_the_detached_volumes(complete, repair, tmp_path, changed_at, ended, is_newer):
    repair(complete, held_by_a_repair(SPARE, "available", changed_at, ended))
    assert (SPARE in (tmp_path / "out/release-volumes.sql").read_text()) != is_newer


def with_a_frozen_snapshot(text, volume):
    snapshot = f"NULL,NULL,NULL,0,'frozen','{volume}',NULL,'former','backing-up','100%',1"
    snapshot += f"{',NULL' * 5},'a-type'{',NULL' * 4},1"
    head, _, cinder = text.partition("USE `cinder`")
    return f"{head}USE `cinder`{with_row(cinder, 'snapshots', snapshot)}"


def held_for_a_transfer(volume, changed_at=LATER, ended=f"'{ENDED}'"):
    """Only the first repair's record says that another project's VM has it."""
    text = with_columns(held_by_a_repair(volume, "in-use", changed_at, ended), "volumes", volume, project_id="former")
    text = with_columns(text, "volume_attachment", volume, id="00000000-0000-5000-8000-000000000000")
    return with_a_frozen_snapshot(text, volume)


def thaws(script, volume):
    return bool(statements(script, "`snapshots` SET `status` = 'available'", volume))


@TIMES
@pytest.mark.parametrize("is_mended", [False, True])
def test_no_maintenance_answers_for_a_transfer(complete, repair, changed_at, ended, is_newer, is_mended):
    volume, vm = volume_of(complete, "mover"), complete.one("vms", name="mover")
    text = held_for_a_transfer(volume, changed_at, ended)
    if is_mended:
        text = text.replace("'former'", f"'{vm['project']}'")
    script, report = repair(complete, text)
    assert thaws(script, volume) == is_mended
    assert (vm["vm"] in locked(report)) == ("belongs to project former" in report) == (not is_mended)
    assert written(script, VOLUMES, volume, "status") == ["in-use"] * (is_mended and not is_newer)


@TIMES
def test_nor_does_it_thaw_a_detached_volumes_snapshot(complete, repair, changed_at, ended, is_newer):
    text = with_a_frozen_snapshot(held_by_a_repair(SPARE, "available", changed_at, ended), SPARE)
    script, report = repair(complete, text)
    assert not thaws(script, SPARE) and f"{SPARE} with snapshot frozen" in report
    assert statements(script, "INSERT", SPARE, MARK, "'maintenance'" if is_newer else "'available'")


def test_the_marks_are_dated_after_every_change_to_a_volume(complete, repair):
    script, _ = repair(complete)
    assert script.rindex(VOLUMES) < script.index("`volume_admin_metadata` SET updated_at")


@pytest.mark.parametrize("is_held", [False, True])
def test_a_host_that_a_hand_back_has_left_held_may_be_behind_the_dump(complete, repair, is_held):
    table = "CREATE TABLE `rollcall_held_services` (\n  `id` int NOT NULL\n);\n"
    table += f"INSERT INTO `rollcall_held_services` VALUES {','.join(f'({n})' for n in range(99 if is_held else 1))};\n"
    script, _ = repair(complete, dump_text().replace("USE `nova`;\n", f"USE `nova`;\n{table}", 1))
    assert ('"behind":["hv1","hv2"]' if is_held else '"behind":[]') in script
