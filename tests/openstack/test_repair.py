"""What can be told without a database server. tests/real/cloud/test_sql.py applies the scripts to one."""

import re

import pytest

from rollcall.model.errors import BadInput
from tests.openstack.samples import Export, dump_text, locked, section


def test_by_default_what_seems_gone_is_only_held(complete, repair, tmp_path):
    script, report = repair(complete)
    doomed, dozer = complete.vm("doomed"), complete.vm("dozer")
    assert not re.search(rf"'deleted'|'unbound'|`deleted` = id.*(?:{doomed}|{dozer})", script)
    assert "UPDATE `cinder`.`volume_attachment` SET `deleted`" not in script
    assert locked(report) == {doomed, dozer} and not section(report, "Marked deleted")
    listed = [line.split("  #")[0].split() for line in (tmp_path / "out/gone.txt").read_text().splitlines()[3:]]
    assert [(entry[0], entry[-1]) for entry in listed] == [("vm", doomed), ("attachment", dozer)]
    assert section(report, "Volumes put") == [f"  {listed[1][1]}"]


def test_only_what_is_both_gone_and_approved_is_deleted(complete, repair):
    script, report = repair(complete, approve=f"\ufeffvm {complete.vm('doomed')} # yes\r\n\nvm {complete.vm('steady')}")
    assert section(report, "Marked deleted") == [f"  VM {complete.vm('doomed')} (doomed)"]
    assert script.count("`vm_state` = 'deleted'") == 1
    assert locked(report) == {complete.vm("dozer")} and not section(report, "Ranges withheld")
    assert f"vm {complete.vm('steady')} is approved for deletion, but" in report


def test_nothing_is_deleted_unless_the_list_of_hosts_is_whole(complete, repair):
    complete.forget_roster()
    with pytest.raises(BadInput, match="not proven whole"):
        repair(complete, approve=f"vm {complete.vm('doomed')}")
    assert "not proven whole" in repair(complete)[1]


def test_a_damaged_approval_is_refused(complete, repair):
    with pytest.raises(BadInput, match="line 2: expected"):
        repair(complete, approve="# fine\nall")


def test_with_a_dark_host_nothing_is_deleted_and_the_unknown_is_withheld(tmp_path, repair):
    dark = Export("dark", tmp_path / "export")
    script, report = repair(dark)
    assert "'deleted'" not in script and "queued_for_delete` = 1" not in script
    # The last has stopped since the dump, as the old copy of a VM that was resized to hv2 would have.
    assert locked(report) == set(map(dark.vm, ("holder", "sleeper", "mover", "doomed", "dozer")))
    assert section(report, "Hosts disabled") == ["  hv2"]
    assert len(section(report, "Ranges withheld")) == 3


def test_a_report_that_its_agent_took_back_adds_nothing(complete, repair):
    complete.isolate("@unrestored")
    complete.change("vms", {"name": "pioneer"}, state="unknown", reason="unconfirmed")
    assert complete.vm("pioneer") not in repair(complete)[0]


def test_an_agent_with_another_name_stands_for_its_openstack_host(complete, repair):
    usual, _ = repair(complete)
    complete.change("hosts", {"host": "hv2"}, openstack_host="hv2", node="")
    for table in ("hosts", "vms", "ports", "attachments"):
        complete.change(table, {"host": "hv2"}, host="rack7-hv2")
    assert re.sub("(?m)^--.*", "", repair(complete)[0]) == re.sub("(?m)^--.*", "", usual)


def test_no_name_starts_a_line_of_the_script_or_the_report(complete, repair):
    complete.change("vms", {"name": "pioneer"}, name="x\nDROP DATABASE nova;\rDROP DATABASE nova;\x1b[2J")
    for text in repair(complete):
        assert "DROP DATABASE" in text and not re.search(r"(?m)^DROP DATABASE", text)


def test_no_secret_reaches_the_script_or_the_report(complete, repair):
    text = dump_text().replace("lab:lab@", "lab:hunter2@").replace("root@localhost", "root:hunter2/x?y@localhost")
    assert "hunter2" not in "".join(repair(complete, text))


@pytest.mark.parametrize(
    ("old", "new", "problem"),
    [
        ("c92a3e68beed", "daa98075b90d", "unknown schema version: cinder is at daa98075b90d"),
        ("5c85685d616d", "0123456789ab", "neutron is at 0123456789ab, 5881373af7f5"),
        ("`ipallocations`", "`other`", "lacks neutron's table ipallocations"),
        ("localhost/nova?", "localhost/nova_cell9?", "lack the database of cell"),
        ("-- Dump completed", "-- Dump", "cut off"),
    ],
)
def test_a_dump_that_cannot_be_repaired_is_refused(complete, repair, tmp_path, old, new, problem):
    with pytest.raises(BadInput, match=problem):
        repair(complete, dump_text().replace(old, new))
    assert not (tmp_path / "out").exists()


def test_an_export_that_lacks_a_table_is_refused(complete, repair):
    (complete.folder / "attachments.csv").unlink()
    with pytest.raises(BadInput, match="attachments"):
        repair(complete)


def test_each_table_that_the_script_makes_has_a_primary_key(complete, repair):
    """MySQL can be set to demand one, also of a temporary table."""
    made = [line for line in repair(complete)[0].splitlines() if line.startswith("CREATE") and " LIKE " not in line]
    assert made and all("PRIMARY KEY" in line for line in made)
