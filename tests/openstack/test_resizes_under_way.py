"""A dump from the middle of a resize, as a second repair's is if one was under way when the daemons were held."""

import pytest

from rollcall.openstack.repair.nova.locks import INEXACT
from rollcall.openstack.repair.work import MARK, REASON
from tests.openstack.samples import dump_text, locked, section
from tests.openstack.test_kinds_and_marks import with_columns, with_notes
from tests.openstack.test_understood import statements

NEWER = "5a5a5a5a-0000-4000-8000-000000000000"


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


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_resize_that_awaited_its_owner_stands_and_is_named(complete, repair, is_behind):
    vm = complete.vm("steady")
    state = {"vm_state": "error", "locked": 1, "locked_by": "admin"} if is_behind else {"vm_state": "resized"}
    notes = {MARK: "resized ", "locked_reason": REASON} if is_behind else {}
    script, report = repair(complete, with_notes(with_columns(dump_text(), "instances", vm, **state), vm, notes))
    assert statements(script, vm, "`migration_context` = NULL") and vm not in locked(report)
    assert f"{vm}_resize" in "".join(section(report, "Not recovered"))


@pytest.mark.parametrize("name", ["steady", "pioneer"], ids=["in the dump", "newer"])
@pytest.mark.parametrize("power", ["running", "stopped"])
@pytest.mark.parametrize("is_listed", [True, False])
def test_a_folder_that_a_host_has_set_aside_locks_its_vm_unless_that_runs(complete, repair, name, power, is_listed):
    vm = complete.vm(name)
    complete.change("vms", {"vm": vm}, power=power)
    assert vm not in locked(repair(complete)[1])
    complete.change("hosts", {"host": "hv1"}, resizing=vm if is_listed else "*")
    report = repair(complete)[1]
    assert (vm in locked(report)) == (power == "stopped")
    assert (f"{vm}_resize" in report) == (is_listed or power == "stopped")


def test_a_vm_whose_only_trace_is_that_folder_is_not_gone(complete, repair, tmp_path):
    vm = complete.vm("doomed")
    complete.change("hosts", {"host": "hv2"}, resizing=f"{vm} {NEWER}")
    script, report = repair(complete, approve=f"vm {vm}")
    assert "'deleted'" not in script and vm in locked(report) and f"hv2 has a folder {NEWER}_resize" in report


@pytest.mark.parametrize("name", ["steady", "pioneer"], ids=["in the dump", "newer"])
def test_a_stopped_vm_whose_folder_nova_has_erased_is_locked(complete, repair, name):
    vm = complete.vm(name)
    complete.change("vms", {"vm": vm}, power="stopped")
    complete.change("hosts", {"host": complete.one("vms", vm=vm)["host"]}, erased=vm)
    report = repair(complete)[1]
    assert vm in locked(report) and "its deletion may have been cut short" in report
