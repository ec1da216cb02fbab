"""Every column is harmless, shown by a machine, or given a safe value."""

import gzip
import re
from collections import Counter

import msgspec
import pytest

from rollcall.backup.openstack import schema
from rollcall.openstack.repair import policy
from tests.openstack.samples import DATA, Export, dump_text, section
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import edited, statements

NETWORK, GUEST = "c035e3dc-9772-467a-8db7-6912a628dc8f", "0" * 32
TREATED = Counter((service, table, column) for service, table, columns, _ in policy.entries() for column in columns)


def unpacked(path):
    return gzip.decompress(path.read_bytes()).decode()


def tables_of(text):
    """Each with its service, its columns, and whether it has rows."""
    for database, part in re.findall(r"(?ms)^USE `(\w+)`;(.*?)(?=^USE `|\Z)", text):
        for table, body in re.findall(r"(?ms)^CREATE TABLE `(\w+)` \((.*?)^\)", part):
            columns = re.findall(r"(?m)^  `(\w+)`", body)
            yield database.partition("_cell")[0], table, columns, f"INSERT INTO `{table}` VALUES" in part


def untreated(dump):
    return [
        f"{service}.{table}.{column}"
        for service, table, columns, has_rows in tables_of(dump)
        if (has_rows or table in policy.SERVICES[service]) and (service, table, policy.EVERY) not in TREATED
        for column in columns
        if (service, table, column) not in TREATED and column not in policy.BOOKKEEPING
    ]


@pytest.mark.parametrize("dump", sorted(DATA.glob("*.sql.gz")), ids=lambda path: path.name)
def test_every_column_of_a_real_dump_has_a_treatment(dump):
    assert not untreated(unpacked(dump))


def test_the_policy_names_each_column_once_and_none_that_no_release_has():
    real = {
        (service, table, column)
        for dump in DATA.glob("*.sql.gz")
        for service, table, columns, _ in tables_of(unpacked(dump))
        for column in (*columns, policy.EVERY)
    }
    assert set(TREATED.values()) == {1} and not TREATED.keys() - real


def test_every_column_that_is_read_has_a_treatment():
    named = {(table, column) for _, table, column in TREATED}
    kinds = set(schema.TABLES) - {
        schema.OldVersion,
        schema.WithheldSegment,
        schema.HeldService,
        schema.Admission,
    }  # Refused, and our own.
    read = {(kind.table, field.encode_name) for kind in kinds for field in msgspec.structs.fields(kind)}
    assert not {each for each in read - named if each[1] not in policy.BOOKKEEPING}


@pytest.mark.parametrize("name", ["complete", "dark"])
def test_every_table_that_is_written_has_a_treatment_for_each_column(repair, tmp_path, name):
    script, _ = repair(Export(name, tmp_path / name))
    written = set(
        re.findall(r"(?m)^(?:INSERT INTO|UPDATE|DELETE FROM) `(\w+?)(?:_cell0)?`\.`(?!rollcall)(\w+)`", script)
    )
    by_column = {(service, table) for service, table, column in TREATED if column != policy.EVERY}
    assert len(written) > 25 and not written - by_column


def undo(tmp_path):
    return (tmp_path / "out/restore-flags.sql").read_text()


def with_flag(export):
    volume = export.one("attachments", vm=export.vm("mover"))["volume"]
    return volume, edited(f"'/dev/vdb',0,NULL,'{volume}'", f"'/dev/vdb',1,NULL,'{volume}'")


def repaired(text, script):
    """With whatever that script has left in placement's `projects`, as every later dump has it."""
    for n, mark in enumerate(re.findall(r"'rollcall: [^']*'", script)):
        text = with_row(text, "projects", f"NULL,NULL,{900 + n},{mark}")
    return text


def test_no_volume_is_destroyed_on_the_dumps_word(complete, repair, tmp_path):
    """Nothing shows that its owner has cleared the flag, or has attached it anew under the same device."""
    volume, text = with_flag(complete)
    script, report = repair(complete, text)
    (cleared,) = statements(script, "SET `delete_on_termination` = 0")
    assert volume in cleared and volume in "".join(section(report, "Given a safe value"))
    row = f"`instance_uuid` = '{complete.vm('mover')}' AND `volume_id` = '{volume}' AND `device_name` = '/dev/vdb'"
    back = cleared.partition(" = ")[0] + f" = '1' WHERE {row} AND `deleted` = '0';"
    assert statements(undo(tmp_path), "UPDATE") == [back]


def test_nor_after_a_second_loss_in_the_same_generation(complete, repair, tmp_path):
    """A fresh dump looks the same, so its values must come back too."""
    volume, text = with_flag(complete)
    stale = repaired(text, repair(complete)[0])
    assert statements(repair(complete, stale)[0], "SET `delete_on_termination` = 0", volume)
    assert statements(undo(tmp_path), "SET `delete_on_termination` = '1'", volume)


def test_an_earlier_dumps_values_never_lie_beside_a_later_repair(complete, repair, tmp_path):
    repair(complete, with_flag(complete)[1])
    assert "safe value," not in repair(complete)[1] and not statements(undo(tmp_path), "UPDATE")


def test_a_host_that_was_forced_down_cannot_be_evacuated_on_the_dumps_word(complete, repair):
    text = edited(r"('hv1','nova-compute','compute',\d+,0,0,NULL,'[^']+'),0,", r"\1,1,")
    (update,) = statements(repair(complete, text)[0], "SET `forced_down` = 0")
    assert "'hv1'" in update


@pytest.mark.parametrize("deleted", [0, 1])
def test_a_transfer_that_may_have_been_cancelled_cannot_be_accepted(complete, repair, deleted):
    offer = f"NULL,NULL,NULL,{deleted},'offer','volume',NULL,'salt','hash',NULL,0,NULL,NULL,0"
    script, _ = repair(complete, with_row(dump_text(), "transfers", offer))
    assert bool(statements(script, "`transfers` SET `deleted` = 1", "'offer'")) != deleted


@pytest.mark.parametrize("target", [GUEST, "*"])
@pytest.mark.parametrize("is_used", [False, True])
def test_a_share_that_may_have_been_ended_lets_nobody_onto_a_network(complete, repair, target, is_used):
    if is_used:
        (vm,) = (row["vm"] for row in complete.rows("vms") if "brien" in row["name"])
        complete.change("vms", {"vm": vm}, project=GUEST)
    text = with_row(dump_text(), "networkrbacs", f"'share','{NETWORK}','owner','{target}','access_as_shared'")
    text = with_row(text, "networkrbacs", f"'exit','{NETWORK}','owner','*','access_as_external'")
    script, _ = repair(complete, text)
    updates = statements(script, "`networkrbacs` SET `target_project`")
    assert ["'share'" in each for each in updates] == [True] * (not is_used or target == "*") + [False]
    narrowed = statements(script, "INTO `neutron`.`networkrbacs`")
    assert [GUEST in each for each in narrowed] == [True] * (is_used and target == "*")


def test_nor_into_a_security_group(complete, repair):
    text = with_row(dump_text(), "securitygrouprbacs", f"'owner','share','{GUEST}','access_as_shared','web'")
    assert statements(repair(complete, text)[0], "`securitygrouprbacs` SET `target_project`", "'share'")


@pytest.mark.parametrize("lock_all", [False, True])
def test_every_vm_is_locked_for_its_owner_if_that_is_asked(complete, repair, lock_all):
    script, _ = repair(complete, lock_all=lock_all)
    assert bool(statements(script, "`nova`.`instances` SET locked = 1, locked_by = 'owner'")) == lock_all
    # When a later repair lifts its own lock, the owner's stays.
    assert bool(statements(script, complete.vm("doomed"), "'rollcall_withheld', 'active owner'")) == lock_all
