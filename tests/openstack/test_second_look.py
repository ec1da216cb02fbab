"""What an independent tester found in the fixes to the repair and to reading dumps.

Each first showed on the real programs. The changes to the sample export follow what their agents reported.
"""

import re

import pytest

from rollcall.backup import read_backup
from rollcall.model.errors import BadInput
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


def bug(slug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bug-{slug}.md")


def volume_of(export, name):
    return export.one("attachments", vm=export.vm(name))["volume"]


def refusal(read, *arguments):
    try:
        read(*arguments)
    except BadInput as error:
        return str(error)
    return ""


@bug("skipped-host-leaves-ranges-open")
def test_a_range_is_withheld_though_a_roll_call_without_the_skipped_host_proves_it_free(complete, repair):
    leave_out_hv2(complete)
    complete.change("subnets", {"cidr": "198.51.100.0/27"}, proof="roll-call")
    assert "198.51.100.0/27" in "".join(section(repair(complete)[1], "Ranges withheld"))


@bug("backend-guessed-by-majority")
def test_moved_volumes_are_held_though_most_of_their_backend_has_moved(complete, repair):
    moved = [volume_of(complete, name) for name in ("mover", "holder")]
    for volume in (SPARE, *moved):
        complete.change("volumes", {"volume": volume}, attribute_source=f"fast/volume-{volume}")
    for volume in moved:
        complete.change("attachments", {"volume": volume}, attribute_source=f"fast/volume-{volume}")
    _, report = repair(complete, edited(*on_backend(SPARE, "ceph1@fast#fast")))
    assert held(report) >= set(moved) and complete.vm("mover") in locked(report)


@bug("backend-guessed-by-majority")
def test_a_volume_that_has_not_moved_is_not_held_though_two_backends_share_its_pool(complete, repair):
    volume = volume_of(complete, "mover")
    complete.change("volumes", {"volume": SPARE}, state="absent")  # It failed to be made, or has been deleted.
    _, report = repair(complete, edited(*on_backend(f"(?:{SPARE}|{volume})", "ceph1@gold#gold")))
    assert volume not in held(report) and complete.vm("mover") not in locked(report)


@bug("cdrom-volume-made-read-only")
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


@bug("stale-attachment-holds-volume")
def test_a_leftover_record_of_a_vm_that_nova_lacks_does_not_hold_a_volume_in_use(complete, repair):
    vm, volume = complete.vm("mover"), volume_of(complete, "mover")
    stale = f"(NULL,NULL,NULL,0,'{OTHER}','{volume}',NULL,'{OTHER}',NULL,NULL,NULL,NULL,'reserved',NULL,NULL),\n"
    _, report = repair(complete, edited(r"(INSERT INTO `volume_attachment` VALUES\n)", rf"\1{stale}"))
    is_explained = any(volume in line for line in section(report, "Not recovered") + section(report, "VMs locked"))
    assert vm not in locked(report) and (volume not in held(report) or is_explained)


@bug("address-pairs-not-restored")
def test_an_allowed_address_keeps_its_new_mac(complete, repair):
    port, ip, mac = complete.one("ports", vm=complete.vm("steady")), "198.51.100.29", "00:00:5e:00:01:33"
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{ip},{mac},flows")
    old = f"INSERT INTO `allowedaddresspairs` VALUES\n('{port['port']}','{port['mac']}','{ip}');\n"
    script, report = repair(complete, edited(r"(ALTER TABLE `allowedaddresspairs` DISABLE KEYS \*/;\n)", rf"\1{old}"))
    assert statements(script, "`allowedaddresspairs`", mac, ip) or port["vm"] in locked(report)


@bug("dump-without-its-only-cell")
def test_a_dump_with_cell0_but_without_the_only_real_cell_is_refused(tmp_path):
    text = edited(r"(?s)-- Current Database: `nova`\n.*?(?=-- Current Database: )", "")
    assert refusal(converted, tmp_path, text)


@bug("dump-without-a-tables-rows")
def test_a_dump_made_with_ignore_table_data_is_refused(tmp_path):
    text = edited(r"(?s)-- Dumping data for table `ipallocations`\n.*?UNLOCK TABLES;\n", "")
    assert refusal(converted, tmp_path, text)


@bug("dump-with-a-view-is-refused")
def test_a_dump_with_a_views_stand_in_table_is_read(tmp_path):
    assert not refusal(converted, tmp_path, edited("(?=USE `nova_api`;)", VIEW))


@bug("checksum-beside-backup-is-refused")
@pytest.mark.parametrize("name", ["checksums.txt", "md5sum.txt", "cloud.sha256sum", "README.rst", "backup.log.1"])
def test_a_readme_a_log_or_a_checksum_may_lie_beside_a_backup(tmp_path, name):
    (tmp_path / "cloud.sql.gz").write_bytes(DUMP.read_bytes())
    (tmp_path / name).write_text("x\n")
    assert not refusal(read_backup, [tmp_path])


@bug("dump-with-users-is-refused")
def test_a_dump_with_users_and_grants_is_read(tmp_path):
    users = "SELECT COALESCE(CURRENT_ROLE(),'NONE') into @current_role;\nGRANT USAGE ON *.* TO `nova`@`localhost`;\n"
    assert not refusal(converted, tmp_path, edited(r"(?=/\*!40103 SET TIME_ZONE=@OLD)", users))
