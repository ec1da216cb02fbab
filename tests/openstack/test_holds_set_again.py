"""An operator's own hold, set between two repairs, that looks like the first repair's."""

import pytest

from rollcall.backup.openstack.repair.work import MARK
from tests.openstack.samples import dump_text
from tests.openstack.test_kinds_and_marks import INSTANCES, VOLUMES, volume_of, with_columns, with_notes, written
from tests.openstack.test_routers import with_row

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/second-repair-trusts-old-marks.md"
)


def test_an_administrators_newer_lock_stays_on_a_vm_that_its_owner_had_locked(complete, repair):
    vm = complete.vm("steady")
    text = with_columns(dump_text(), "instances", vm, locked=1, locked_by="admin")
    script, _ = repair(complete, with_notes(text, vm, {MARK: "active owner", "locked_reason": "abuse"}))
    assert written(script, INSTANCES, vm, "locked_by") == ["admin"]


def test_an_operators_newer_maintenance_stays(complete, repair):
    volume = volume_of(complete, "mover")
    text = with_columns(dump_text(), "volumes", volume, status="maintenance", updated_at="2027-01-05 12:00:00")
    mark = f"'2027-01-04 12:00:00',NULL,NULL,0,900,'{volume}','{MARK}','in-use'"
    assert not written(repair(complete, with_row(text, "volume_admin_metadata", mark))[0], VOLUMES, volume, "status")
