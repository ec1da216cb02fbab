"""The repair writes no hardware that a VM's flavor, image or own mappings give it already."""

import pytest

from rollcall.openstack.repair.nova.topology import properties_for
from tests.openstack.samples import dump_text, locked
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_former_image import with_notes
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import OTHER, statements


@pytest.mark.parametrize("mapped", ["'virtio'", "'scsi'", "NULL"])
def test_a_root_keeps_the_bus_of_its_mapping(complete, repair, mapped):
    vm = complete.vm("steady")
    complete.change("vms", {"vm": vm}, features="devices/channel")
    text = dump_text().replace(f"'{vm}','image_hw_disk_bus','virtio'", f"'{vm}','image_hw_disk_bus','scsi'")
    root = f"'{vm}',0,'image','local',NULL,'disk',"
    assert text != dump_text() and f"{root}'virtio'" in text
    script, report = repair(complete, text.replace(f"{root}'virtio'", root + mapped))
    assert bool(statements(script, vm, "hw_disk_bus")) == (vm in locked(report)) == (mapped != "'virtio'")


@pytest.mark.parametrize("name", ["pioneer", "steady"], ids=["newer", "unshelved"])
@pytest.mark.parametrize("sockets", ["1", "2"])
def test_a_topology_that_the_flavors_limit_gives_is_not_written(complete, repair, name, sockets):
    vm = rest_on(complete, name, complete.one("vms", name=name)["image"], image=OTHER)
    complete.change("vms", {"vm": vm}, flavor="tiny", ram_mb="64", cpu_topology="1 2 1")
    text = with_row(dump_text(), "flavor_extra_specs", f"NULL,NULL,900,1,'hw:cpu_max_sockets','{sockets}'")
    assert bool(statements(repair(complete, text)[0], vm, "image_hw_cpu_cores")) == (sockets == "2")


@pytest.mark.parametrize("key", ["image_hw_cpu_max_sockets", "image_hw_cpu_sockets"])
def test_an_unshelved_vm_keeps_the_properties_that_give_its_topology(complete, repair, key):
    vm = rest_on(complete, "steady", complete.one("vms", name="steady")["image"], image=OTHER)
    complete.change("vms", {"vm": vm}, cpu_topology="1 2 1")
    assert not statements(repair(complete, with_notes(vm, **{key: "1"}))[0], vm, "hw_cpu_")


def test_no_topology_is_written_that_nova_would_refuse():
    assert not properties_for("1 2 2", {"hw:cpu_max_threads": "1"}, {})
    assert properties_for("1 2 2", {"hw:cpu_max_threads": "2"}, {})


@pytest.mark.parametrize("is_unshelved", [False, True])
def test_an_unchanged_vm_with_a_guest_agent_is_not_locked(complete, repair, is_unshelved):
    """Its domain is older than the launch that the dump records."""
    image = complete.one("vms", name="steady")["image"]
    vm = rest_on(complete, "steady", image, image=OTHER if is_unshelved else image)
    complete.change("vms", {"vm": vm}, features="devices/channel", created="2000-01-01 00:00:00")
    assert vm not in locked(repair(complete, dump_text())[1])
