"""Changes to subnets and to a VM's hardware that only some of a report shows."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from tests.machines.samples import Guest
from tests.openstack.samples import dump_text, locked
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_dhcp_switched_off import MODES, NETWORK, V4_ID, changed, server_ip, switched
from tests.openstack.test_former_image import LATER, Q35, with_notes
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_settings_of_the_past import DHCP_PORT, V6, shape_of, stop_serving
from tests.openstack.test_understood import port_of, statements

NEWER = {"cidr": "203.0.113.0/28"}  # Its network also has 203.0.113.64/28.
NEWER_ID = "cce85f48-558e-4366-9bde-fe167c30ae59"
SIX = "2001:db8:2::/64"
HPET = "</devices><clock><timer name='hpet' present='{}'/></clock><devices>"
VIDEO = "<video><model type='vga' vram='{}'/></video>"
CHANNEL = "<channel type='unix'><target type='virtio' name='{}'/></channel>"


@pytest.mark.parametrize("is_off", [False, True])
def test_dhcp_stays_off_beside_slaac(complete, repair, is_off):
    """With its ranges left out, the server that has not changed is one that only `ovs` reports."""
    stop_serving(complete, {"network": NETWORK})
    if is_off:
        complete.remove("ips", ip=server_ip(complete, "."))
    assert switched(repair(complete, changed(dump_text(), MODES, "NULL,'slaac'"))[0]) == ({V4_ID} if is_off else set())


@pytest.mark.parametrize("outside", ["192.0.2.254", "203.0.113.254", "203.0.113.66"])
@pytest.mark.parametrize("has_options", [False, True])
def test_a_newer_subnet_keeps_a_gateway_outside_its_range(complete, repair, outside, has_options):
    complete.change(
        "subnets", NEWER, gateways=f"{outside} 203.0.113.65", **{} if has_options else {"dhcp_options": "{}"}
    )
    complete.serve(NEWER, **{NEWER_ID: {"gateway": outside}} if has_options else {})
    complete.isolate("@unrestored", when=not has_options)
    script, _ = repair(complete)
    assert statements(script, "INTO `neutron`.`subnets`", f"'203.0.113.0/28', '{outside}'")
    assert statements(script, "INTO `neutron`.`ipallocationpools`", "'203.0.113.1', '203.0.113.14'")


@pytest.mark.parametrize("is_outside", [False, True])
def test_a_gateway_that_may_be_either_subnets_keeps_dhcp_stopped(complete, repair, is_outside):
    complete.change("subnets", NEWER, gateways="192.0.2.254" if is_outside else "203.0.113.65", dhcp_options="")
    assert ("may name 192.0.2.254" in complaints(repair, complete)) == is_outside


@pytest.mark.parametrize("now", ["192.0.2.254", "192.0.2.253", ""])
def test_a_gateway_outside_the_range_is_compared(complete, repair, now):
    text = changed(dump_text(), "'198.51.100.1',1,", "'192.0.2.254',1,")
    complete.change("subnets", BLUE, gateways=now)
    assert ("keeps gateway 192.0.2.254" in complaints(repair, complete, text)) == (not now)
    updates = statements(repair(complete, text, isolated=["@unrestored"])[0], V4_ID, "`gateway_ip` =")
    assert ["192.0.2.253" in each for each in updates] == [True] * (now == "192.0.2.253")


def derived(mac):
    first, *rest = mac.split(":")
    return (
        "2001:db8:2:0:{:x}{}:{}ff:fe{}:{}{}".format(int(first, 16) ^ 2, *rest).replace(":0", ":").replace("::", ":0:")
    )


@pytest.mark.parametrize("is_stateless", [False, True])
def test_a_newer_subnet_keeps_its_stateless_mode(complete, repair, is_stateless):
    space, port = complete.one("subnets", **V6), complete.one("ports", port=port_of(complete, "steady"))
    listed = f"{space['neutron_subnets']} newer={SIX}"
    complete.change("subnets", V6, cidrs=f"{space['cidrs']} {SIX}", neutron_subnets=listed)
    complete.serve(V6, newer={})
    server = complete.one("ips", ip=server_ip(complete, ":"))
    mac = complete.one("ports", port=DHCP_PORT)["mac"]
    complete.add("ips", **server | {"ip": derived(mac) if is_stateless else "2001:db8:2::1"})
    own = derived(port["mac"])
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{own},{port['mac']},flows")
    script, _ = repair(complete)
    (subnet,) = statements(script, "INTO `neutron`.`subnets`", SIX)
    assert ("'dhcpv6-stateless'" in subnet) == is_stateless
    assert bool(statements(script, "INTO `neutron`.`ipallocations`", port["port"], own)) == is_stateless
    assert bool(statements(script, "INTO `neutron`.`allowedaddresspairs`", own)) != is_stateless


@pytest.mark.parametrize("topology", ["121", "211"])
def test_a_resized_vm_keeps_its_topology(complete, repair, topology):
    vm = complete.vm("steady")
    complete.change("vms", {"vm": vm}, flavor="newer", vcpus="2", **shape_of(topology, "virtio"))
    script, report = repair(complete)
    assert bool(statements(script, vm, "'image_hw_cpu_cores', '2'")) == (topology == "121")
    assert vm not in locked(report)


def test_a_socket_for_each_cpu_is_kept_against_the_flavor(complete, repair):
    vm = complete.vm("pioneer")
    complete.change("vms", {"vm": vm}, flavor="tiny", ram_mb="64", **shape_of("211", "virtio"))
    text = with_row(dump_text(), "flavor_extra_specs", "NULL,NULL,900,1,'hw:cpu_cores','2'")
    assert statements(repair(complete, text)[0], vm, "'image_hw_cpu_sockets', '2'")


def rebooted(export, devices, **more):
    """Its domain is newer than its launch, as after a rebuild or a hard reboot."""
    fields = parse(Guest(1).xml().replace("<devices>", f"<devices>{devices}"), "running").fields
    shown = {name: fields.get(name, "") for name in ("features", "guest_agent", "fittings")}
    return rest_on(export, "steady", "", created=LATER, **shown, **more)


@pytest.mark.parametrize("in_the_domain", [False, True])
@pytest.mark.parametrize("in_the_record", [False, True])
@pytest.mark.parametrize(
    ("device", "notes"),
    [
        (CHANNEL.format("org.qemu.guest_agent.0"), {"image_hw_qemu_guest_agent": "yes"}),
        ("<watchdog model='i6300esb'/>", {"image_hw_watchdog_action": "reset"}),
    ],
    ids=["agent", "watchdog"],
)
def test_a_rebuild_that_names_no_other_image_locks(complete, repair, device, notes, in_the_record, in_the_domain):
    vm = rebooted(complete, device * in_the_domain)
    _, report = repair(complete, with_notes(vm, **notes) if in_the_record else dump_text())
    assert (vm in locked(report)) == (in_the_domain != in_the_record)


@pytest.mark.parametrize("giver", ["spice", "libvirt", "flavor"])
def test_what_no_image_gave_locks_nothing(complete, repair, giver):
    device = CHANNEL.format("com.redhat.spice.0") if giver == "spice" else "<watchdog model='i6300esb'/>"
    device = "<watchdog model='itco' action='reset'/>" if giver == "libvirt" else device
    vm = rebooted(complete, device, **{"machine_type": Q35} if giver == "libvirt" else {})
    text = dump_text()
    if giver == "libvirt":
        text = changed(text, f"'{vm}','image_hw_cdrom_bus','ide'", f"'{vm}','image_hw_cdrom_bus','sata'")
        text = changed(text, f"'{vm}','image_hw_machine_type','pc'", f"'{vm}','image_hw_machine_type','q35'")
    elif giver == "flavor":
        text = changed(text, r"\"extra_specs\": {}", r"\"extra_specs\": {\"hw:watchdog_action\": \"reset\"}")
    assert vm not in locked(repair(complete, text)[1])


def test_a_rebuild_that_changes_only_the_topology_is_noticed(complete, repair):
    vm = rebooted(complete, "", cpu_topology="1 2 1")
    script, report = repair(complete)
    assert vm in locked(report) or statements(script, vm, "'image_hw_cpu_cores', '2'")


@pytest.mark.parametrize(("recorded", "seen"), [("", "qxl"), ("qxl", ""), ("qxl", "qxl"), ("", "")])
def test_so_is_one_that_changes_only_the_video_card(complete, repair, recorded, seen):
    vm = rebooted(complete, "", video_model=seen)
    text = changed(
        dump_text(),
        f"'{vm}','image_hw_video_model','virtio'",
        f"'{vm}','image_hw_video_model','{recorded or 'virtio'}'",
    )
    written = statements(repair(complete, text)[0], vm, f"'image_hw_video_model', '{seen or 'virtio'}'")
    assert bool(written) == (recorded != seen)


@pytest.mark.parametrize(
    ("part", "plain", "key", "value"),
    [
        ("<input type='keyboard' bus='virtio'/>", "", "image_hw_input_bus", "virtio"),
        ("<serial type='tcp'/>" * 2, "<serial type='tcp'/>", "image_hw_serial_port_count", "2"),
        (HPET.format("yes"), HPET.format("no"), "image_hw_time_hpet", "True"),
        (VIDEO.format(32768), VIDEO.format(16384), "image_hw_video_ram", "32"),
    ],
    ids=["keyboard", "serials", "hpet", "vram"],
)
@pytest.mark.parametrize(("in_the_domain", "in_the_record"), [(True, False), (False, True), (True, True)])
def test_so_is_one_that_changes_only_a_fitting(complete, repair, part, plain, key, value, in_the_domain, in_the_record):
    vm = rebooted(complete, part if in_the_domain else plain)
    text = with_notes(vm, **{key: value}) if in_the_record else dump_text()
    text = text.replace(f"'{vm}','image_hw_input_bus','usb'", f"'{vm}','unused','usb'")
    script, report = repair(complete, with_row(text, "flavor_extra_specs", "NULL,NULL,9,1,'hw_video:ram_max_mb','64'"))
    assert bool(statements(script, vm, "DELETE", f"'{key}'")) == (in_the_domain != in_the_record)
    assert bool(statements(script, vm, f"'{key}', '{value}'")) == (not in_the_record) and vm not in locked(report)


def test_video_memory_that_the_flavor_would_refuse_locks(complete, repair):
    vm = rebooted(complete, VIDEO.format(32768))
    script, report = repair(complete)
    assert vm in locked(report) and not statements(script, "image_hw_video_ram")


def test_a_newer_subnet_keeps_a_gateway_that_it_shares(complete, repair):
    """`gateways` lists it once, just as if only the sibling had it."""
    complete.change("subnets", NEWER, gateways="203.0.113.65")
    complete.serve(NEWER, **{NEWER_ID: {"gateway": "203.0.113.65"}})
    assert statements(repair(complete)[0], "INTO `neutron`.`subnets`", "'203.0.113.0/28', '203.0.113.65'")
