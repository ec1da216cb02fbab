"""A volume's kind, a root beside an image, a shelved VM's disk, and what a second repair makes of the first's marks."""

import json
import re

import pytest

from rollcall.openstack.repair.nova.locks import INEXACT
from rollcall.openstack.repair.sql import literal
from rollcall.openstack.repair.work import MARK, REASON
from tests.openstack.samples import dump_text, locked, section
from tests.openstack.test_differences import SPARE
from tests.openstack.test_policy import undo
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements
from tests.openstack.test_values_that_act import MAPPING

VOLUMES, INSTANCES, NOTES = "`cinder`.`volumes`", "`nova`.`instances`", "`nova`.`instance_system_metadata`"


def with_columns(text, table, key, **columns):
    """In the table's one row that has this key."""
    start = text.index(f"INSERT INTO `{table}` VALUES")
    names = re.findall(r"(?m)^  `(\w+)`", text[text.rindex(f"CREATE TABLE `{table}`", 0, start) : start])
    (row,) = (line[1:-2] for line in text[start : text.index("UNLOCK", start)].splitlines() if f"'{key}'" in line)
    values = dict(zip(names, re.findall(r"'(?:[^'\\]|\\.)*'|[^,]+", row), strict=True))
    return text.replace(row, ",".join((values | {name: literal(value) for name, value in columns.items()}).values()))


def volume_of(export, vm):
    return export.one("attachments", vm=export.vm(vm))["volume"]


def written(script, table, key, column):
    return re.findall(rf"`{column}` = '?([\w-]+)", "".join(x.split("WHERE")[0] for x in statements(script, table, key)))


def unseen(export, vm):
    for table in ("vms", "ports", "attachments"):
        export.remove(table, vm=vm)
    return with_columns(dump_text(), "instances", vm, host=None, node=None, vm_state="shelved_offloaded")


def with_notes(text, vm, notes):
    for number, (key, value) in enumerate(notes.items(), 9000):
        if value:
            text = with_row(text, "instance_system_metadata", f"NULL,NULL,NULL,{number},'{vm}','{key}','{value}',0")
    return text


@pytest.mark.parametrize("vm", ["holder", "mover"])
@pytest.mark.parametrize(
    ("dumped", "mark", "wanted"), [(1, "false", "0"), (1, "", "0"), (0, "true", "1"), (1, "true", "")]
)
def test_a_volume_is_of_the_kind_that_its_domain_shows(complete, repair, vm, dumped, mark, wanted):
    volume = volume_of(complete, vm)
    complete.change("attachments", {"volume": volume}, shareable=mark)
    script, report = repair(complete, with_columns(dump_text(), "volumes", volume, multiattach=dumped))
    assert written(script, VOLUMES, volume, "multiattach") == list(wanted)
    assert bool(statements(script, MAPPING, volume, '"multiattach": true')) == (mark == "true")
    assert (f"Volume {volume} has been made" in report) == bool(wanted) and complete.vm(vm) not in locked(report)


def test_one_that_no_vm_has_is_single_until_the_flags_are_restored(complete, repair, tmp_path):
    script, report = repair(complete, with_columns(dump_text(), "volumes", SPARE, multiattach=1))
    assert written(script, VOLUMES, SPARE, "multiattach") == ["0"] and SPARE in "".join(section(report, "Given a safe"))
    assert written((tmp_path / "out/restore-flags.sql").read_text(), VOLUMES, SPARE, "multiattach") == ["1"]


def test_one_that_only_records_have_keeps_its_kind_and_is_held(complete, repair):
    volume = volume_of(complete, "mover")
    text = with_columns(unseen(complete, complete.vm("mover")), "volumes", volume, multiattach=1)
    script, report = repair(complete, text)
    assert not written(script, VOLUMES, volume, "multiattach") and f"that volume {volume} is multi-attach" in report
    assert written(script, VOLUMES, volume, "status") == ["maintenance"]


@pytest.mark.parametrize(
    ("status", "mark", "released"),
    [
        ("reserved", "available", "reserved"),
        ("error", "available", "error"),
        ("maintenance", "available", "reserved"),
        ("maintenance", "error", "error"),
    ],
)
def test_no_mark_frees_a_shelved_vms_volume(complete, repair, tmp_path, status, mark, released):
    volume = volume_of(complete, "mover")
    text = with_columns(unseen(complete, complete.vm("mover")), "volumes", volume, status=status)
    text = with_columns(text, "volume_attachment", volume, attach_status="reserved")
    repair(complete, with_row(text, "volume_admin_metadata", f"NULL,NULL,NULL,0,900,'{volume}','{MARK}','{mark}'"))
    assert written((tmp_path / "out/release-volumes.sql").read_text(), VOLUMES, volume, "status") == [released]


@pytest.mark.parametrize("name", ["steady", "doomed"])
@pytest.mark.parametrize(
    ("marked", "locked_by", "reason", "wanted"),
    [
        ("", "admin", REASON, ""),
        ("owner", "admin", REASON, "owner"),
        ("owner", "admin", "from before", "owner"),
        ("", "owner", "", "owner"),
        ("", "admin", "", "admin"),
        ("", "admin", "abuse", "admin"),
        ("owner", None, "", ""),
    ],
)
def test_a_mark_counts_only_while_the_repairs_lock_stands(complete, repair, name, marked, locked_by, reason, wanted):
    vm = complete.vm(name)
    text = with_columns(dump_text(), "instances", vm, locked=bool(locked_by), locked_by=locked_by)
    script, _ = repair(complete, with_notes(text, vm, {MARK: f"active {marked}", "locked_reason": reason}))
    if name == "steady":
        assert written(script, INSTANCES, vm, "locked_by") == [wanted or "NULL"]
    else:  # It is locked again, and the next repair reads the mark.
        assert bool(statements(script, NOTES, vm, f"'active {wanted}'")) == (wanted != marked)
        assert bool(statements(script, "DELETE", NOTES, vm, MARK)) == (wanted != marked)
        assert bool(statements(script, NOTES, vm, REASON)) == (not reason)


def test_a_volume_whose_vm_was_unseen_is_completed(complete, repair):
    volume = volume_of(complete, "diskless")
    complete.change("attachments", {"volume": volume}, shareable="true")
    text = with_columns(dump_text(), "volumes", SPARE, id=volume, project_id=None, status="maintenance")
    snapshot = f"NULL,NULL,NULL,0,'s','{volume}',NULL,NULL,'backing-up','100%',1" + ",NULL" * 10 + ",1"
    head, _, cinder = text.partition("USE `cinder`")
    script, _ = repair(complete, f"{head}USE `cinder`{with_row(cinder, 'snapshots', snapshot)}")
    assert written(script, VOLUMES, volume, "multiattach") == written(script, VOLUMES, volume, "bootable") == ["1"]
    assert written(script, "`snapshots`", volume, "project_id") == [complete.one("vms", name="diskless")["project"]]


@pytest.mark.parametrize("beside", [[], ["disk.config"], ["disk.swap"]])
def test_a_vm_on_a_volume_has_one_root_though_it_names_an_image(complete, repair, beside):
    fact = complete.one("vms", name="diskless")
    vm, more = fact["vm"], [{"device": "hda", "bus": "ide", "source": f"/instances/{file}"} for file in beside]
    image = complete.one("vms", name="steady")["image"]
    complete.change("vms", {"vm": vm}, image=image, disks=json.dumps(more + json.loads(fact["disks"])))
    script, report = repair(complete)
    assert not statements(script, MAPPING, vm, "'image'") and statements(script, MAPPING, vm, "'virtio', 0, 0, 0")
    assert statements(script, vm, '"is_bfv": true') and not statements(script, vm, "DISK_GB")
    assert vm not in locked(report)


@pytest.mark.parametrize("is_blind", [False, True])
@pytest.mark.parametrize("image", ["", "its-snapshot"])
def test_a_shelved_vm_is_locked_if_its_disk_is_an_image(complete, repair, tmp_path, image, is_blind):
    vm = complete.vm("doomed")
    if is_blind:
        complete.forget_roster()
    script, report = repair(complete, with_notes(unseen(complete, vm), vm, {"shelved_image_id": image}))
    assert written(script, INSTANCES, vm, "locked_by") == ["admin"] * bool(image or is_blind)
    assert ("its-snapshot" in report) == bool(image) and not written(script, INSTANCES, vm, "vm_state")
    assert bool(statements(script, vm, INEXACT)) == bool(image and is_blind)
    undone = written(undo(tmp_path), INSTANCES, vm, "locked_by")
    assert undone == ["NULL"] * bool(image and not is_blind)
