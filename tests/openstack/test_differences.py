"""A record that differs from the machines is restored exactly, or locked and listed."""

import json

import pytest

from tests.openstack.samples import locked, section
from tests.openstack.test_understood import edited, port_of, statements

SPARE = "cadf5b17-7ed4-4b8c-9752-53068d929c1b"  # Attached to nothing, in the dump and since.
DOOMED = "198.51.100.12"  # The address that the dump gives to a VM which has been deleted since.


def listed_as_gone(tmp_path):
    return [line.split()[1] for line in (tmp_path / "out/gone.txt").read_text().splitlines() if line[0] != "#"]


def held(report):
    return {line.strip() for line in section(report, "Volumes put")}


def ipv4(export, name):
    return next(row for row in export.rows("ips", port=port_of(export, name)) if "." in row["ip"])


def unshow(export, **tables):
    manifest = export.folder / "manifest.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"unshown": tables}))


def with_disks(export, name, *more, first=()):
    """Each is a device, a bus and the name of its file."""

    def described(disks):
        return [{"device": device, "bus": bus, "source": f"/instances/{file}"} for device, bus, file in disks]

    row = export.one("vms", name=name)
    disks = described(first) + json.loads(row["disks"]) + described(more)
    export.change("vms", {"name": name}, disks=json.dumps(disks))
    return row["vm"]


def on_backend(volume, backend):
    return rf"(?m)^(\(.*'{volume}'.*)'ceph1@ceph#ceph'", rf"\1'{backend}'"


def leave_out_hv2(export):
    for vm in export.rows("vms", host="hv2"):
        for table in ("vms", "ports", "attachments"):
            export.remove(table, vm=vm["vm"])
    export.remove("ips", host="hv2")
    export.remove("hosts", host="hv2")
    export.isolate("hv2")


def test_nothing_is_gone_or_free_while_a_hypervisor_is_left_out(complete, repair, tmp_path):
    doomed = complete.vm("doomed")
    leave_out_hv2(complete)
    script, report = repair(complete, approve=f"vm {doomed}")
    assert "'deleted'" not in script and doomed in locked(report) and doomed not in listed_as_gone(tmp_path)
    assert SPARE in held(report) and section(report, "Segments withheld")


def test_a_left_out_hosts_vms_stay_as_they_are_though_a_witness_names_it(complete, repair):
    own = {complete.vm("holder"), complete.vm("sleeper")}
    leave_out_hv2(complete)
    complete.add("hosts", host="hv2", state="unknown", reason="unreachable", source="witness")
    assert own.isdisjoint(locked(repair(complete)[1]))


def test_a_vm_that_was_lost_with_a_retired_host_is_not_deleted(complete, repair, tmp_path):
    vm = complete.vm("mover")  # The dump has it on hv1.
    complete.change("hosts", {"host": "hv2"}, state="absent", source="operator")
    for table in ("vms", "ports", "attachments"):
        complete.change(table, {"vm": vm}, state="absent")
    script, report = repair(complete, approve=f"vm {vm}")
    assert "'deleted'" not in script and vm in locked(report)
    assert "may since have moved to a retired host" in (tmp_path / "out/gone.txt").read_text()


def test_one_retyped_volume_does_not_make_its_old_backend_pass_for_read(complete, repair):
    moved = complete.one("attachments", vm=complete.vm("holder"))["volume"]
    complete.change("volumes", {"volume": SPARE}, state="absent")
    script, report = repair(complete, edited(*on_backend(f"(?:{SPARE}|{moved})", "ceph1@slow#slow")), f"volume {SPARE}")
    assert "'deleted'" not in script and moved in held(report)


def test_a_volume_may_have_gone_to_a_backend_that_is_not_read(complete, repair):
    unread = complete.one("attachments", vm=complete.vm("dozer"))["volume"]
    for volume in (SPARE, unread):
        complete.change("volumes", {"volume": volume}, state="absent")
    script, report = repair(complete, edited(*on_backend(unread, "ceph1@slow#slow")), f"volume {SPARE}")
    assert "'deleted'" not in script and SPARE in held(report)


def test_a_volume_in_another_pool_is_held(complete, repair):
    attachment = complete.one("attachments", vm=complete.vm("mover"))
    complete.change("volumes", {"volume": attachment["volume"]}, attribute_source="fast/volume-x")
    _, report = repair(complete)
    assert attachment["volume"] in held(report) and SPARE not in held(report) and attachment["vm"] in locked(report)


def test_a_volume_that_is_open_for_no_vm_is_held(complete, repair):
    unshow(complete, exports=[{"volume": SPARE, "host": "ceph1", "client": "hv1"}])
    assert SPARE in held(repair(complete)[1])


@pytest.mark.parametrize(("size", "grows"), [((1 << 30) + (2 << 20), False), (3 << 29, True)])
def test_an_images_header_does_not_grow_its_volume(complete, repair, size, grows):
    complete.change("volumes", {"volume": SPARE}, size_gb="2", size_bytes=str(size))
    assert bool(statements(repair(complete)[0], SPARE, "`size`")) == grows


def test_a_shelved_vm_whose_volume_another_vm_uses_is_locked(complete, repair):
    vm = complete.vm("dozer")
    volume = complete.one("attachments", vm=vm)["volume"]
    new = complete.one("attachments", vm=complete.vm("holder")) | {"attribute_source": "", "device": "vdc"}
    for table in ("vms", "ports", "attachments"):
        complete.remove(table, vm=vm)
    complete.add("attachments", **new | {"volume": volume})
    _, report = repair(complete, edited("'dozer','hv1'", "'dozer',NULL"))
    assert vm in locked(report) and volume in held(report)


@pytest.mark.parametrize(("change", "written"), [({"device": "vdc"}, "'/dev/vdc'"), ({"readonly": "true"}, '"ro"')])
def test_a_volume_that_was_attached_anew_is_mapped_as_the_domain_has_it(complete, repair, change, written):
    complete.change("attachments", {"vm": complete.vm("mover")}, **change)
    assert statements(repair(complete)[0], "UPDATE `nova`.`block_device_mapping`", written)


def test_a_config_drive_is_not_the_root(complete, repair):
    vm = with_disks(complete, "diskless", first=[("hda", "ide", "disk.config")])
    complete.change("attachments", {"vm": vm}, boot="")
    script, report = repair(complete)
    assert statements(script, "INTO `nova`.`instances`", vm, "'/dev/vda'") and vm not in locked(report)
    assert statements(script, vm, "'image_hw_disk_bus', 'virtio'")
    assert statements(script, "`block_device_mapping`", vm, "'virtio', 0, 0, 0")


def test_a_vm_with_two_possible_roots_is_locked(complete, repair):
    assert with_disks(complete, "diskless", ("sda", "scsi", "other")) in locked(repair(complete)[1])


@pytest.mark.parametrize(("file", "is_mapped"), [("disk.local", False), ("disk.eph0", True)])
def test_an_ephemeral_disk_keeps_its_file(complete, repair, file, is_mapped):
    vm = with_disks(complete, "pioneer", ("vdb", "virtio", file))
    assert bool(statements(repair(complete)[0], "`block_device_mapping`", vm, "'blank'")) == is_mapped


@pytest.mark.parametrize("change", [{"root_gb": "40"}, {"ephemeral_gb": "5"}, {"flavor": "same-sizes"}], ids=str)
def test_any_other_flavor_is_a_resize(complete, repair, change):
    complete.change("vms", {"name": "steady"}, **change)
    assert statements(repair(complete)[0], "`instance_extra` SET `flavor`", complete.vm("steady"))


def test_a_renumbered_network_keeps_its_new_segment(complete, repair):
    complete.change("ports", {"segment": "110"}, segment="220")
    script, report = repair(complete)
    assert statements(script, "UPDATE `neutron`.`networksegments` SET `segmentation_id` = 220")
    assert statements(script, "INTO `neutron`.`ml2_vxlan_allocations`", "(220, 1)")
    assert complete.vm("steady") not in locked(report)


def test_a_port_on_another_segment_than_the_rest_is_locked(complete, repair):
    complete.isolate("@unrestored")
    complete.change("ports", {"vm": complete.vm("steady")}, segment="220")
    script, report = repair(complete)
    assert not statements(script, "UPDATE `neutron`.`networksegments`") and complete.vm("steady") in locked(report)
    assert port_of(complete, "steady") in "".join(section(report, "Keep"))


def test_a_port_keeps_its_new_mac(complete, repair):
    port, mac = port_of(complete, "steady"), "fa:16:3e:aa:bb:cc"
    complete.change("ports", {"port": port}, mac=mac)
    script, _ = repair(complete)
    for table in ("ports", "virtual_interfaces", "instance_info_caches"):
        assert statements(script, f".`{table}`", port, mac)


def test_a_port_with_another_ports_mac_is_locked(complete, repair):
    complete.isolate("@unrestored")
    port = port_of(complete, "steady")
    complete.change("ports", {"port": port}, mac=complete.one("ports", vm=complete.vm("holder"))["mac"])
    script, report = repair(complete)
    assert not statements(script, port) and complete.vm("steady") in locked(report)


@pytest.mark.parametrize(("basis", "is_dropped"), [("flows", True), ("metadata", False)])
def test_a_replaced_address_leaves_its_port_and_stays_taken(complete, repair, basis, is_dropped):
    old = ipv4(complete, "steady")
    complete.change("ports", {"port": old["port"]}, owned_by=basis)
    complete.change("ips", {"ip": old["ip"]}, state="reserved", source="backup")
    complete.add("ips", **old | {"ip": "198.51.100.29"})
    complete.list_members()
    script, report = repair(complete)
    assert bool(statements(script, "DELETE FROM `neutron`.`ipallocations`", f"'{old['ip']}'")) == is_dropped
    assert (f"{old['ip']} in" in "".join(section(report, "Addresses withheld"))) == is_dropped
    assert (complete.vm("steady") in locked(report)) != is_dropped


@pytest.mark.parametrize("has_lease", [True, False])
def test_an_address_in_conflict_does_not_go_to_the_last_reporter(complete, repair, has_lease):
    first, last = ipv4(complete, "diskless"), complete.one("ports", vm=complete.vm("steady"))
    about = {"state": "unknown", "reason": "conflict"}
    complete.change("ips", {"ip": first["ip"]}, port=last["port"], **about)
    mac = complete.one("ports", port=first["port"])["mac"]
    unshow(complete, ips=[first | about] + [first | about | {"port": "", "witness": "true", "mac": mac}] * has_lease)
    script, report = repair(complete)
    owners = statements(script, "INTO `neutron`.`ipallocations`", f"'{first['ip']}'")
    assert [first["port"] in line for line in owners] == [True] * has_lease
    assert statements(script, "`allowedaddresspairs`", last["port"], first["ip"]) and last["vm"] in locked(report)
    assert bool(statements(script, "`allowedaddresspairs`", first["port"])) != has_lease


def test_dhcps_word_counts_though_the_table_shows_the_hypervisors(complete, repair):
    port, ip = complete.one("ports", vm=complete.vm("steady")), "198.51.100.29"
    row = ipv4(complete, "steady") | {"ip": ip, "state": "reserved", "witness": "true", "mac": port["mac"]}
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{ip},{port['mac']},flows")
    complete.add("ips", **row | {"seen": "flows"})
    unshow(complete, ips=[row | {"port": ""}])
    assert statements(repair(complete)[0], "INTO `neutron`.`ipallocations`", port["port"], ip)


def test_a_stopped_vm_that_cannot_have_its_address_is_locked(complete, repair):
    complete.remove("ports", vm=complete.vm("doomed"))
    complete.remove("ips", ip=DOOMED)
    complete.change("ips", {"ip": ipv4(complete, "diskless")["ip"]}, ip=DOOMED)
    complete.change("vms", {"name": "diskless"}, power="stopped")
    assert any(complete.vm("diskless") in line and DOOMED in line for line in section(repair(complete)[1], "VMs lock"))


def test_an_unseen_guest_keeps_its_lease_of_an_address_that_the_dump_gives_to_another(complete, repair):
    mac = "fa:16:3e:aa:bb:cc"
    lease = {"state": "unknown", "reason": "unconfirmed", "source": "agent:net1", "witness": "true", "mac": mac}
    complete.change("ips", {"ip": DOOMED}, port="", **lease)
    script, report = repair(complete)
    (stand_in,) = section(report, "Stand-in")
    assert mac in stand_in and statements(script, "UPDATE `neutron`.`ipallocations`", stand_in.split()[1], DOOMED)


def test_a_port_may_go_on_using_a_range(complete, repair):
    port = complete.one("ports", vm=complete.vm("steady"))
    complete.change("ports", {"port": port["port"]}, allowed_ranges=f"10.244.0.0/16,{port['mac']}")
    assert statements(repair(complete)[0], "`allowedaddresspairs`", port["port"], "'10.244.0.0/16'")


def test_a_volume_that_is_none_of_the_guests_disks_is_not_mapped(complete, repair):
    own = complete.one("attachments", vm=complete.vm("mover"))
    complete.add("attachments", **own | {"volume": SPARE, "attribute_source": "", "features": "backing-store"})
    script, report = repair(complete)
    assert not statements(script, "`block_device_mapping`", SPARE) and SPARE in held(report)


@pytest.mark.parametrize(("other", "is_added"), [("ceph2@ceph#ceph", True), ("ceph1@other#other", False)])
def test_a_newer_volume_goes_to_any_host_of_a_backend_that_several_serve(complete, repair, other, is_added):
    newer = complete.one("attachments", vm=complete.vm("diskless"))["volume"]
    script, report = repair(complete, edited(*on_backend(SPARE, other)))
    assert bool(statements(script, "INTO `cinder`.`volumes`", newer, "'ceph1@ceph#ceph'")) == is_added
    assert ("is not added" in report) != is_added


def test_a_port_that_has_left_its_vm_locks_that_also_while_an_unseen_host_may_have_it(complete, repair, tmp_path):
    vm, port = complete.vm("steady"), port_of(complete, "steady")
    complete.change("ports", {"port": port}, state="unknown", reason="unconfirmed", source="backup")
    complete.remove("ips", port=port)
    complete.list_members()
    script, report = repair(complete, approve=f"port {port}")
    assert f"  {vm} (port {port} seems to have left it)" in section(report, "VMs locked")
    assert port not in listed_as_gone(tmp_path) and not statements(script, port, "`device_id`")


def test_and_once_that_is_approved_the_groups_that_it_leaves_lock_no_vm(complete, repair):
    vm, port = complete.vm("steady"), port_of(complete, "steady")
    complete.change("ports", {"port": port}, state="absent")
    complete.change("ips", {"port": port}, state="reserved", source="backup")
    complete.list_members()
    assert vm not in locked(repair(complete, approve=f"port {port}")[1])
