"""A dump from the middle of a resize, as a second repair's is if one was under way when the daemons were held."""

import pytest

from rollcall.openstack.repair.nova.locks import INEXACT
from rollcall.openstack.repair.work import MARK, REASON
from tests.openstack.samples import dump_text, locked, section
from tests.openstack.test_kinds_and_marks import with_columns, with_notes
from tests.openstack.test_understood import statements


@pytest.mark.parametrize(
    "task", ["resize_prep", "resize_migrating", "resize_migrated", "resize_finish", "resize_reverting"]
)
@pytest.mark.parametrize("power", ["running", "stopped", "unseen"])
def test_a_vm_whose_disk_may_be_set_aside_stays_locked_unless_it_runs(complete, repair, task, power):
    vm = complete.vm("steady")
    seen = {"state": "unknown", "reason": "silent", "source": "backup"} if power == "unseen" else {"power": power}
    complete.change("vms", {"vm": vm}, **seen)
    script, report = repair(complete, with_columns(dump_text(), "instances", vm, task_state=task))
    is_in_doubt = power != "running" and task != "resize_prep"
    assert bool(statements(script, vm, INEXACT)) == (f"{vm}_resize" in report) == is_in_doubt
    assert (vm in locked(report)) == (is_in_doubt or power == "unseen")


@pytest.mark.parametrize("was_locked", [False, True])
def test_a_resize_that_awaited_its_owner_stands_and_is_named(complete, repair, was_locked):
    vm = complete.vm("steady")
    state = {"vm_state": "error", "locked": 1, "locked_by": "admin"} if was_locked else {"vm_state": "resized"}
    notes = {MARK: "resized ", "locked_reason": REASON} if was_locked else {}
    script, report = repair(complete, with_notes(with_columns(dump_text(), "instances", vm, **state), vm, notes))
    assert statements(script, vm, "`migration_context` = NULL") and vm not in locked(report)
    assert f"{vm}_resize" in "".join(section(report, "Not recovered"))
