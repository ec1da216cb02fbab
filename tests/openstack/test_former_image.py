"""A rebuilt VM's record keeps nothing of its former image from which nova would build another machine."""

import json
import re

import pytest

from tests.openstack.samples import locked
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_kept_from_the_dump import with_rows
from tests.openstack.test_understood import OTHER, statements

METADATA = "`nova`.`instance_system_metadata`"
Q35, LATER = "pc-q35-7.2", "2027-01-06 00:00:00"


def with_notes(vm, **notes):
    rows = (f"(NULL,NULL,NULL,{9000 + n},'{vm}','{key}','{notes[key]}',0)" for n, key in enumerate(notes))
    return with_rows(instance_system_metadata=",\n".join(rows))


def add_drive(export, name, bus):
    drive = {"device": "sda", "bus": bus, "kind": "cdrom", "source": f"vms/{export.vm(name)}_disk.config"}
    export.change("vms", {"name": name}, disks=json.dumps([*json.loads(export.one("vms", name=name)["disks"]), drive]))
    return export.vm(name)


def removed(script, vm):
    keys = [{line.split("'")[3] for line in statements(script, vm, f"{verb} {METADATA}")} for verb in ("FROM", "INTO")]
    return keys[0] - keys[1]


@pytest.mark.parametrize("name", ["steady", "holder", "pioneer"])
@pytest.mark.parametrize("boots_from_volume", [False, True])
def test_a_config_drive_keeps_its_bus(complete, repair, name, boots_from_volume):
    vm = add_drive(complete, name, "scsi")
    complete.change("vms", {"vm": vm}, machine_type=Q35, **{"image": ""} if boots_from_volume else {})
    script, report = repair(complete)
    assert statements(script, vm, "'image_hw_cdrom_bus', 'scsi'") and vm not in locked(report)
    assert statements(script, vm, "`instances`", "`config_drive`", "'True'")


@pytest.mark.parametrize("name", ["steady", "pioneer"])
def test_a_resize_builds_the_same_machine(complete, repair, name):
    complete.change("vms", {"name": name}, machine_type=Q35, firmware="uefi")
    script, _ = repair(complete)
    for key, value in (("hw_machine_type", Q35), ("hw_firmware_type", "uefi")):
        assert statements(script, complete.vm(name), "`request_specs`", key, value)


@pytest.mark.parametrize("base", ["", OTHER], ids=["raw", "qcow2"])
def test_what_the_domain_lacks_is_removed(complete, repair, base):
    vm = rest_on(complete, "steady", base, image=OTHER, vcpus="2", **{} if base else {"created": LATER})
    complete.change("ports", {"vm": vm}, model="virtio")
    former = {"image_os_secure_boot": "required", "image_hw_tpm_version": "2.0", "image_os_type": "windows"}
    former |= {"image_hw_scsi_model": "virtio-scsi", "image_hw_vif_multiqueue_enabled": "true"}
    script, report = repair(complete, with_notes(vm, **former, image_hw_watchdog_action="disabled"))
    assert removed(script, vm) == former.keys() and (vm in locked(report)) == (not base)
    assert not statements(script, vm, "'error'")
    assert statements(script, vm, "`os_type` = NULL") and statements(script, vm, "JSON_REMOVE", "os_secure_boot")


def test_what_it_still_has_stays(complete, repair):
    vm = rest_on(complete, "steady", OTHER, image=OTHER, features="devices/channel", scsi_model="virtio-scsi")
    text = with_notes(vm, image_hw_qemu_guest_agent="yes", image_hw_scsi_model="virtio-scsi")
    assert not removed(repair(complete, text)[0], vm)


@pytest.mark.parametrize(("base", "is_rebuilt"), [(OTHER, True), ("", False)], ids=["rebuilt", "unshelved"])
def test_what_no_agent_reports_locks_a_rebuilt_vm(complete, repair, base, is_rebuilt):
    vm = rest_on(complete, "steady", base, image=OTHER)
    _, report = repair(complete, with_notes(vm, image_hw_cpu_sockets="2"))
    assert (vm in locked(report)) == ("hw_cpu_sockets=2" in report) == is_rebuilt


def test_so_do_queues_that_its_record_lacks(complete, repair):
    vm = rest_on(complete, "steady", OTHER, image=OTHER)
    complete.change("ports", {"vm": vm}, features="driver/queues")
    assert vm in locked(repair(complete)[1])


@pytest.mark.parametrize("earlier", ["devices/watchdog", "devices/channel"])
def test_a_device_for_which_an_earlier_repair_locked_it_is_no_second_reason(complete, repair, earlier):
    vm = rest_on(complete, "steady", "", features="devices/watchdog", created=LATER)
    _, report = repair(complete, with_notes(vm, rollcall_inexact=f"not restored: {earlier}"))
    assert ("differ in hw_watchdog_action" in report) == (earlier != "devices/watchdog")


def test_a_vm_that_was_not_rebuilt_keeps_everything(complete, repair):
    vm = rest_on(complete, "steady", "")
    text = with_notes(vm, image_os_secure_boot="optional", image_hw_cpu_sockets="2")
    assert not statements(repair(complete, text)[0], vm)


@pytest.mark.parametrize(("since_the_dump", "snapshot"), [(True, "other"), (True, OTHER), (False, "other")])
def test_a_disk_with_no_base_locks_a_vm_that_may_have_been_rebuilt(complete, repair, since_the_dump, snapshot):
    vm = rest_on(complete, "steady", "", image=OTHER, **{"created": LATER} if since_the_dump else {})
    script, report = repair(complete, with_notes(vm, shelved_image_id=snapshot))
    assert (vm in locked(report)) == (since_the_dump and snapshot != OTHER)
    assert not statements(script, vm, "'error'")


UNSHOWN = {"image_os_secure_boot": "optional", "image_os_type": "windows", "image_hw_watchdog_action": "reset"}


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("when", ["before", "shelved-in-the-dump", "since"])
def test_an_unshelved_vm_keeps_the_properties_that_its_domain_does_not_show(complete, repair, has_base, when):
    """A host may lack secure boot, and a flavor may overrule the watchdog. The next host or flavor need not."""
    base = complete.one("vms", name="steady")["image"] * has_base
    vm = rest_on(complete, "steady", base, image=OTHER, **{} if when == "before" else {"created": LATER})
    shelved = {"shelved_image_id": OTHER} if when == "shelved-in-the-dump" else {}
    script, report = repair(complete, with_notes(vm, **UNSHOWN, **shelved))
    assert ("if it was rebuilt and not unshelved, remove its" in report) == (when == "since" and not has_base)
    assert not removed(script, vm) and not statements(script, vm, "`os_type` = NULL")


def test_a_rebuild_that_never_reached_its_host_leaves_no_property_of_its_image(complete, repair):
    vm = rest_on(complete, "steady", "", image=OTHER)
    text, count = re.subn(
        rf"(?m)^(\(.*'steady'.*'{vm}',(?:[^,]*,){{5}})NULL", r"\1'rebuilding'", with_notes(vm, **UNSHOWN)
    )
    script, report = repair(complete, text)
    assert count == 1 and "task_state" in report and removed(script, vm) == UNSHOWN.keys()
