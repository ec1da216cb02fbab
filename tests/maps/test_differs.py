"""`differs` should excuse only what a repair cannot know."""

from pathlib import Path

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps.checks import agreement
from rollcall.maps.cloud import Evidence, Holder, Reading, Row
from rollcall.maps.mapfile import Map, read_map
from rollcall.maps.rehearsal import rehearse
from rollcall.model.errors import Refused
from tests.maps import hosting

DIFFERS = "differs servers.plan_id"
OVERWRITES = "SET node_id = n.id,", "SET plan_id = 2, node_id = n.id,"
NO_SUM = "nodes.id AND s.deleted_at IS NULL)", "nodes.id) WHERE false"


@pytest.fixture
def tried(tmp_path):
    story.first_day(Panel(f"sqlite:///{(earlier := tmp_path / 'earlier')}"))
    (dump := tmp_path / "dump").write_bytes(earlier.read_bytes())
    story.second_day(Panel(f"sqlite:///{dump}"))
    return lambda *edits: rehearse(read_map(hosting.map_for("sqlite", tmp_path, *edits)), dump, None, earlier, None)


@pytest.mark.parametrize(
    ("edits", "column"),
    [
        (OVERWRITES, "servers.plan_id"),
        ((*OVERWRITES, DIFFERS, "differs servers"), "servers.plan_id"),
        (NO_SUM, "nodes.used_memory_kb"),
        ((*NO_SUM, DIFFERS, f"{DIFFERS}, nodes.used_memory_kb"), "nodes.used_memory_kb"),
    ],
    ids=["overwritten", "in a table that differs", "no sum", "no sum in a column that differs"],
)
def test_a_wrong_step_is_found_in_a_column_that_differs(tried, edits, column):
    with pytest.raises(Refused) as raised:
        tried(*edits)
    assert column in raised.value.evidence[0]


def test_what_a_map_ignores_is_called_unproven(tried):
    assert not any("plan_id" in line for line in tried().unproven)
    assert any("plan_id" in line for line in tried(*OVERWRITES, DIFFERS, "ignores servers.plan_id").unproven)


def test_disks_that_only_domains_show_and_a_map_does_not_read_are_called_unproven():
    evidence = Evidence(attachments={("disk", "vm"): Row(volume="disk", vm="vm", state="live")})
    (line,) = agreement.check_unread(map := Map(Path("map.sql"), ""), evidence, Reading())
    assert "read volumes" in line and not agreement.check_unread(map, evidence, Reading(columns={"volumes": ()}))


@pytest.mark.parametrize("table", ["ports", "ips", "volumes"])
def test_a_map_fails_unless_it_reads_what_vms_have_or_says_that_its_database_has_none(tmp_path, table):
    evidence = Evidence(attachments={("disk", "web"): Row(volume="disk", vm="web", state="live")})
    evidence.rows["volumes"]["disk"] = Row(state="live")
    evidence.rows["ports"]["card"] = Row(vm="web", state="live")
    evidence.add_holder("s", "10.0.0.5", Holder("card", state="live"))
    dump = Reading(columns={other: [] for other in ("ports", "ips", "volumes") if other != table})
    with pytest.raises(Refused, match=f"no `read {table}`") as refusal:
        agreement.check_unread(read_map(hosting.map_for("sqlite", tmp_path)), evidence, dump)
    assert refusal.value.evidence[0].startswith("vm web has ")
    edit = "-- rollcall: read vms", f"-- rollcall: never {table}\n-- rollcall: read vms"
    assert not agreement.check_unread(read_map(hosting.map_for("sqlite", tmp_path, *edit)), evidence, dump)


def test_an_address_that_withholding_has_marked_while_it_was_in_use_is_found_when_its_vm_is_deleted(tried):
    """Until then it reads as taken, with or without the mark."""
    marks = "UPDATE addresses SET state = 'blocked' WHERE state = 'used' AND nic_id IS NOT NULL"
    marks += " AND subnet_id IN (SELECT subnet FROM rc_withheld r JOIN subnets s ON s.id = r.subnet AND s.pooled);\n"
    edits = "-- rollcall: repair withheld\n", f"-- rollcall: repair withheld\n{marks}"
    edits += "FROM addresses WHERE state = 'used'", "FROM addresses WHERE state = 'used' OR nic_id IS NOT NULL"
    edits += "SET state = 'free', nic_id = NULL", "SET state = replace(state, 'used', 'free'), nic_id = NULL"
    with pytest.raises(Refused, match="repair withheld") as refusal:
        tried(*edits)
    assert "is no longer offered" in refusal.value.evidence[0]
