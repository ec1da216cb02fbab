"""A setting that the machines contradict is not taken from the dump, and one that they show is not lost."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from tests.machines.samples import Guest
from tests.openstack.samples import dump_text, locked
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_kept_from_the_dump import BLUE, lost
from tests.openstack.test_policy import with_flag
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_understood import OTHER, statements

V6, V6_ID = {"cidr": "2001:db8:1::/64"}, "82b986d7-a1ab-443b-87ec-9d7290bda958"
ATTACHMENT = "36949088-5321-4f71-a8b1-cdeb9eb5820b"
DHCP_PORT = "84511e7d-18a6-4fd5-8f0b-d88e2934197c"


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("change", [{}, {"device": "vdc"}, {"device": "sda", "bus": "scsi"}])
def test_a_volume_that_was_attached_anew_outlives_its_vm(complete, repair, change, has_record):
    """Its own statement clears the flag, whatever becomes of the safe value."""
    volume, text = with_flag(complete)
    complete.change("attachments", {"volume": volume}, **change)
    if not has_record:  # cinder was dumped after the detachment, and nova before it.
        assert f",0,'{ATTACHMENT}'" in text
        text = text.replace(f",0,'{ATTACHMENT}'", f",1,'{ATTACHMENT}'")
    script, report = repair(complete, text)
    is_kept = bool(statements(script, "UPDATE `nova`.`block_device_mapping`", ", `delete_on_termination` = 0"))
    assert is_kept == bool(change) == ("delete_on_termination" in lost(report))


def test_so_does_one_that_was_attached_anew_under_the_same_device(complete, repair):
    script, _ = repair(complete, with_flag(complete)[1])
    assert statements(script, "UPDATE `nova`.`block_device_mapping`", "`delete_on_termination` = 0")


def stop_serving(export, where):
    export.change("subnets", where, source="backup", report="")


def test_dhcp_that_was_switched_off_stays_off(complete, repair):
    assert not statements(repair(complete)[0], "`enable_dhcp` = 0")
    stop_serving(complete, V6)
    (update,) = statements(repair(complete)[0], "`enable_dhcp` = 0")
    assert V6_ID in update


@pytest.mark.parametrize(
    ("old", "new"),
    [(f"('{DHCP_PORT}','2001:db8:1::1'", "('other','2001:db8:1::1'"), ("'dhcpv6-stateful'", "'slaac'")],
    ids=["not-served-yet", "never-listed"],
)
def test_a_subnet_that_dhcp_never_listed_keeps_it(complete, repair, old, new):
    stop_serving(complete, V6)
    assert old in dump_text()
    assert not statements(repair(complete, dump_text().replace(old, new))[0], "`enable_dhcp` = 0")


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_dhcp_server_that_was_removed_does_not_return_unannounced(complete, repair, has_restarted):
    stop_serving(complete, {"network": complete.one("subnets", **BLUE)["network"]})
    complete.remove("ports", port=DHCP_PORT)
    complete.remove("ips", port=DHCP_PORT)
    if has_restarted:  # Its folders are left, with no dnsmasq.
        complete.change("hosts", {"host": "net1"}, unsure="ips")
    assert ("would serve 198.51.100.0/27 again" in complaints(repair, complete)) != has_restarted
    assert not statements(repair(complete, isolated=["@unrestored"])[0], "`enable_dhcp` = 0")


def shape_of(topology, video):
    parts = "<cpu><topology sockets='{}' dies='1' cores='{}' threads='{}'/></cpu>".format(*topology)
    xml = Guest(1).xml().replace("<devices>", f"{parts}<devices><video><model type='{video}'/></video>")
    fields = parse(xml, "running").fields
    return {name: fields.get(name, "") for name in ("cpu_topology", "video_model")}


@pytest.mark.parametrize("name", ["pioneer", "steady"], ids=["newer", "rebuilt"])
@pytest.mark.parametrize("is_usual", [False, True])
def test_a_vm_keeps_its_cpu_topology_and_video_card(complete, repair, name, is_usual):
    vm = rest_on(complete, name, OTHER, image=OTHER)
    complete.change("vms", {"vm": vm}, vcpus="4", **shape_of(*("411", "virtio") if is_usual else ("122", "qxl")))
    script, report = repair(complete)
    for key, value in {"cpu_sockets": "1", "cpu_cores": "2", "cpu_threads": "2", "video_model": "qxl"}.items():
        assert bool(statements(script, vm, f"'image_hw_{key}', '{value}'")) != is_usual
        assert bool(statements(script, vm, "`request_specs`", f"hw_{key}")) != is_usual
    assert vm not in locked(report)


@pytest.mark.parametrize("cores", ["1", "2"])
def test_a_topology_that_the_flavor_gives_does_not_outlast_it(complete, repair, cores):
    vm = complete.vm("pioneer")
    complete.change("vms", {"vm": vm}, flavor="tiny", ram_mb="64", **shape_of("121", "virtio"))
    text = with_row(dump_text(), "flavor_extra_specs", f"NULL,NULL,900,1,'hw:cpu_cores','{cores}'")
    assert bool(statements(repair(complete, text)[0], vm, "image_hw_cpu_cores")) == (cores == "1")
