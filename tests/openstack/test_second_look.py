"""What an independent tester found in the fixes to the repair and to reading dumps.

Each first showed on the real programs. The changes to the sample export follow what their agents reported.
"""

import re

import pytest

from rollcall.backup import read_backup
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.work import derived_id
from tests.openstack.samples import DUMP, dump_text, locked, section
from tests.openstack.test_convert import converted
from tests.openstack.test_differences import SPARE, held, leave_out_hv2, on_backend
from tests.openstack.test_understood import OTHER, edited, statements

# How older versions of mysqldump write a view. In MariaDB mysql.user is one, so --all-databases has this.
VIEW = """USE `mysql`;
DROP TABLE IF EXISTS `user`;
/*!50001 DROP VIEW IF EXISTS `user`*/;
/*!50001 CREATE TABLE `user` (
  `Host` tinyint NOT NULL
) ENGINE=MyISAM */;
"""


def volume_of(export, name):
    return export.one("attachments", vm=export.vm(name))["volume"]


def refusal(read, *arguments):
    try:
        read(*arguments)
    except BadInput as error:
        return str(error)
    return ""


@pytest.mark.parametrize("proof", ["roll-call", "attested"])
def test_a_range_is_withheld_though_a_roll_call_without_the_skipped_host_proves_it_free(complete, repair, proof):
    leave_out_hv2(complete)
    complete.change("subnets", {"cidr": "198.51.100.0/27"}, proof=proof)
    assert "198.51.100.0/27" in "".join(section(repair(complete)[1], "Ranges withheld"))


def test_moved_volumes_are_held_though_most_of_their_backend_has_moved(complete, repair):
    moved = [volume_of(complete, name) for name in ("mover", "holder")]
    for volume in (SPARE, *moved):
        complete.change("volumes", {"volume": volume}, attribute_source=f"fast/volume-{volume}")
    for volume in moved:
        complete.change("attachments", {"volume": volume}, attribute_source=f"fast/volume-{volume}")
    _, report = repair(complete, edited(*on_backend(SPARE, "ceph1@fast#fast")))
    assert held(report) >= set(moved) and complete.vm("mover") in locked(report)


def test_a_volume_that_has_not_moved_is_not_held_though_two_backends_share_its_pool(complete, repair):
    volume = volume_of(complete, "mover")
    complete.change("volumes", {"volume": SPARE}, state="absent")  # It failed to be made, or has been deleted.
    _, report = repair(complete, edited(*on_backend(f"(?:{SPARE}|{volume})", "ceph1@gold#gold")))
    assert volume not in held(report) and complete.vm("mover") not in locked(report)


def test_a_backend_that_no_record_names_is_held_whole_if_it_lies_in_two_pools(complete, repair):
    moved = volume_of(complete, "holder")
    for volume in (SPARE, moved, volume_of(complete, "mover")):
        complete.change("volumes", {"volume": volume}, attribute_source=f"fast/volume-{volume}")
    _, report = repair(complete, dump_text().replace("volumes/volume-", "volume-"))
    assert held(report) >= {SPARE, moved}


def test_a_connection_that_a_repair_wrote_does_not_name_a_backends_pool(complete, repair):
    own, volume = "36949088-5321-4f71-a8b1-cdeb9eb5820b", volume_of(complete, "mover")
    for each in (SPARE, volume, volume_of(complete, "holder")):
        complete.change("volumes", {"volume": each}, attribute_source=f"fast/volume-{each}")
    text = edited(f"volumes/volume-{volume}", f"fast/volume-{volume}").replace(own, derived_id("attachment"))
    assert SPARE in held(repair(complete, text)[1])


def test_a_volume_that_was_never_made_does_not_put_a_shared_pool_in_doubt(complete, repair):
    volume = volume_of(complete, "holder")
    complete.change("volumes", {"volume": SPARE}, state="absent")
    text = edited(*on_backend(f"(?:{SPARE}|{volume})", "ceph1@gold#gold"))
    assert volume not in held(repair(complete, re.sub(f"('{SPARE}'.*)'available'", r"\1'error'", text))[1])


def test_a_new_volume_in_a_cdrom_drive_is_mapped_as_one(complete, repair):
    vm = complete.vm("holder")
    complete.change("attachments", {"vm": vm}, readonly="true")
    complete.change("vms", {"vm": vm}, disks=complete.one("vms", vm=vm)["disks"].replace('"disk"', '"cdrom"'))
    assert statements(repair(complete)[0], "INTO `nova`.`block_device_mapping`", volume_of(complete, "holder"), "cdrom")


def test_a_volume_in_a_cdrom_drive_is_not_made_read_only(complete, repair):
    vm, volume = complete.vm("mover"), volume_of(complete, "mover")
    complete.change("attachments", {"vm": vm}, device="hda", bus="ide", readonly="true")  # libvirt sets the last.
    disks = complete.one("vms", vm=vm)["disks"]
    drive = disks.replace('"vdb","bus":"virtio","kind":"disk"', '"hda","bus":"ide","kind":"cdrom"')
    complete.change("vms", {"vm": vm}, disks=drive)
    mapping = rf"'/dev/vdb'(,\d,NULL,'{volume}'.*'volume','volume',NULL,)(?:'disk'|NULL),(?:'virtio'|NULL)"
    text, count = re.subn(mapping, r"'/dev/hda'\1'cdrom','ide'", dump_text())
    if count != 1 or drive == disks:
        pytest.fail("the samples have changed")
    assert not statements(repair(complete, text)[0], "INTO `cinder`.`volume_admin_metadata`", volume, "'True'")


def test_a_leftover_record_of_a_vm_that_nova_lacks_does_not_hold_a_volume_in_use(complete, repair):
    vm, volume = complete.vm("mover"), volume_of(complete, "mover")
    stale = f"(NULL,NULL,NULL,0,'{OTHER}','{volume}',NULL,'{OTHER}',NULL,NULL,NULL,NULL,'reserved',NULL,NULL),\n"
    _, report = repair(complete, edited(r"(INSERT INTO `volume_attachment` VALUES\n)", rf"\1{stale}"))
    is_explained = any(volume in line for line in section(report, "Not recovered") + section(report, "VMs locked"))
    assert vm not in locked(report) and (volume not in held(report) or is_explained)


def test_an_allowed_address_keeps_its_new_mac(complete, repair):
    port, ip, mac = complete.one("ports", vm=complete.vm("steady")), "198.51.100.29", "00:00:5e:00:01:33"
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{ip},{mac},flows")
    old = f"INSERT INTO `allowedaddresspairs` VALUES\n('{port['port']}','{port['mac']}','{ip}');\n"
    script, report = repair(complete, edited(r"(ALTER TABLE `allowedaddresspairs` DISABLE KEYS \*/;\n)", rf"\1{old}"))
    assert statements(script, "`allowedaddresspairs`", mac, ip) or port["vm"] in locked(report)


@pytest.mark.parametrize("is_hybrid", [True, False])
def test_a_pair_with_another_mac_covers_the_ports_own_only_where_macs_are_not_shown(complete, repair, is_hybrid):
    port, ip = complete.one("ports", vm=complete.vm("steady")), "198.51.100.29"
    complete.isolate("@unrestored", when=is_hybrid)
    firewall = "" if is_hybrid else port["firewall"]
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{ip},{port['mac']},flows", firewall=firewall)
    old = f"INSERT INTO `allowedaddresspairs` VALUES\n('{port['port']}','00:00:5e:00:01:33','{ip}');\n"
    script, _ = repair(complete, edited(r"(ALTER TABLE `allowedaddresspairs` DISABLE KEYS \*/;\n)", rf"\1{old}"))
    assert bool(statements(script, "`allowedaddresspairs`", ip)) != is_hybrid


def test_a_dump_with_cell0_but_without_the_only_real_cell_is_refused(tmp_path):
    text = edited(r"(?s)-- Current Database: `nova`\n.*?(?=-- Current Database: )", "")
    assert refusal(converted, tmp_path, text)


def test_a_dump_made_with_ignore_table_data_is_refused(tmp_path):
    text = edited(r"(?s)-- Dumping data for table `ipallocations`\n.*?UNLOCK TABLES;\n", "")
    assert refusal(converted, tmp_path, text)


def test_a_dump_with_a_views_stand_in_table_is_read(tmp_path):
    assert not refusal(converted, tmp_path, edited("(?=USE `nova_api`;)", VIEW))


@pytest.mark.parametrize("name", ["checksums.txt", "md5sum.txt", "cloud.sha256sum", "README.rst", "backup.log.1"])
def test_a_readme_a_log_or_a_checksum_may_lie_beside_a_backup(tmp_path, name):
    (tmp_path / "cloud.sql.gz").write_bytes(DUMP.read_bytes())
    (tmp_path / name).write_text("x\n")
    assert not refusal(read_backup, [tmp_path])


def test_a_dump_with_users_and_grants_is_read(tmp_path):
    users = "SELECT COALESCE(CURRENT_ROLE(),'NONE') into @current_role;\nGRANT USAGE ON *.* TO `nova`@`localhost`;\n"
    users += "USE mysql;\n"
    assert not refusal(converted, tmp_path, edited(r"(?=/\*!40103 SET TIME_ZONE=@OLD)", users))


def test_a_dump_that_lacks_a_table_and_its_version_too_is_refused(tmp_path):
    text = re.sub(r"(?ms)^CREATE TABLE `(?:alembic_version|subnets)` .*?^UNLOCK TABLES;\n", "", dump_text())
    assert refusal(converted, tmp_path, text)
