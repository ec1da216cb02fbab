"""What has changed since the dump does not come back unannounced."""

import pytest

from tests.openstack.samples import locked, section
from tests.openstack.test_differences import leave_out_hv2
from tests.openstack.test_understood import OTHER, edited, port_of, statements


def in_state(export, name, state):
    return edited(rf"(?m)^(\(.*)'(?:active|stopped)'(.*'{name}'.*'{export.vm(name)}')", rf"\1'{state}'\2")


def lost(report):
    return "\n".join(section(report, "Not recovered"))


@pytest.mark.parametrize("state", ["shelved", "soft-delete"])
def test_a_stopped_domain_is_in_no_state_in_which_nova_erases_it(complete, repair, state):
    vm = complete.vm("dozer")
    script, report = repair(complete, in_state(complete, "dozer", state))
    assert statements(script, vm, "`vm_state` = 'stopped'") and vm in lost(report)


@pytest.mark.parametrize("state", ["shelved", "soft-delete"])
def test_nova_erases_nothing_on_a_host_that_was_left_out(complete, repair, state):
    vm, text = complete.vm("holder"), in_state(complete, "holder", state)
    leave_out_hv2(complete)
    assert statements(repair(complete, text)[0], vm, "`vm_state` = 'error'")


def test_a_vm_that_was_being_built_gets_what_nova_writes_at_its_launch(complete, repair):
    vm = complete.vm("steady")
    assert not statements(repair(complete)[0], vm)
    script, report = repair(complete, edited(rf"(?m)^(\(.*)'2027[^']*'(,NULL,'steady'.*'{vm}')", r"\1NULL\2"))
    assert statements(script, vm, "`launched_at` = '2027", "'/dev/vda'") and vm not in locked(report)
    assert statements(script, vm, "INTO `nova`.`block_device_mapping`", "'/dev/vda'")
    assert statements(script, vm, "`instance_info_caches`", port_of(complete, "steady"))


def test_a_rebuilt_vm_keeps_its_hardware(complete, repair):
    vm = complete.vm("steady")
    complete.change("vms", {"vm": vm}, image=OTHER, firmware="uefi", machine_type="pc-q35-7.2")
    complete.change("ports", {"vm": vm}, model="e1000")
    script, report = repair(complete)
    written = [line.split("'")[3:6:2] for line in statements(script, vm, "INTO `nova`.`instance_system_metadata`")]
    wanted = {"vif_model": "e1000", "firmware_type": "uefi", "machine_type": "pc-q35-7.2"}
    assert dict(written) == {f"image_hw_{key}": value for key, value in wanted.items()} and vm not in locked(report)


def test_a_vm_that_was_rebuilt_with_hardware_that_is_not_restored_is_locked(complete, repair):
    complete.change("vms", {"name": "steady"}, image=OTHER, features="devices/tpm")
    assert complete.vm("steady") in locked(repair(complete)[1])
