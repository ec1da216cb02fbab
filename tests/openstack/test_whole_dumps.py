"""No part of a dump is dropped in silence."""

import re

import pytest

from rollcall.backup import read_backup
from rollcall.backup.openstack import convert
from rollcall.backup.openstack.dump import conversion
from rollcall.model.errors import BadInput
from tests.openstack.samples import CLOSING, DUMP, OPENING, dump_text
from tests.openstack.test_convert import converted, table, whole
from tests.openstack.test_understood import edited


def without(name):
    return edited(rf"(?ms)^CREATE TABLE `{name}` .*?^UNLOCK TABLES;\n", "")


def forced(name):
    """As --force leaves a table that fails after its first row."""
    return edited(rf"(?s)(INSERT INTO `{name}` VALUES\n\([^\n]*\)),\n.*?UNLOCK TABLES;\n", r"\1;\n")


@pytest.mark.parametrize("name", ["instances", "compute_nodes", "ipallocations", "subnets", "volume_attachment"])
def test_a_dump_that_lacks_a_table_is_refused(tmp_path, name):
    with pytest.raises(BadInput, match=f"lacks .* table {name} "):
        converted(tmp_path, without(name))


@pytest.mark.parametrize("keep", ["LOCK TABLES", "/*!40000 ALTER TABLE"], ids=["locks", "keys"])
def test_a_table_that_was_left_unfinished_is_refused(tmp_path, keep):
    others = tuple({"LOCK TABLES", "UNLOCK TABLES", "/*!40000 ALTER TABLE"} - {keep, f"UN{keep}"})
    text = "".join(line for line in forced("ipallocations").splitlines(True) if not line.startswith(others))
    with pytest.raises(BadInput, match="rows of ipallocations are cut off"):
        converted(tmp_path, text)


def test_the_repair_refuses_them_too(complete, repair):
    for text, problem in ((forced("ipallocations"), "cut off"), (without("securitygrouprules"), "lacks")):
        with pytest.raises(BadInput, match=problem):
            repair(complete, text)


@pytest.mark.parametrize("message", ["Starting the second half\n", "Created a snapshot\n", "Warning: slow "])
def test_a_message_takes_no_insert_with_it(tmp_path, message):
    ips = table("ipallocations", "network_id ip_address port_id", "('n','10.0.0.5','p')")
    more = f"{message}INSERT INTO `ipallocations` VALUES ('n','10.0.0.6','q');\n"
    with pytest.raises(BadInput, match=r"line \d+: this line is neither SQL"):
        converted(tmp_path, OPENING + ips + more + CLOSING)


def test_dumps_that_lack_a_cell_are_refused(tmp_path):
    cells = table("cell_mappings", "id uuid database_connection", "(1,'east','')", "(2,'west','')")
    mapped = table("instance_mappings", "instance_uuid cell_id queued_for_delete", "('a',1,0)", "('b',2,0)")
    east = table("instances", "deleted vm_state uuid host", "(0,'active','a','hv1')")
    with pytest.raises(BadInput, match="lack the database of cell west"):
        converted(tmp_path, f"{OPENING}USE `api`;\n{whole(cells + mapped)}USE `east`;\n{whole(east)}{CLOSING}")


def with_pair(pair):
    ips = table("ipallocations", "network_id ip_address port_id", "('n','2001:db8::','vip')")
    ports = table("ports", "id network_id mac_address device_id", "('p','n','','')")
    pairs = table("allowedaddresspairs", "port_id ip_address", f"('p','{pair}')")
    return OPENING + whole(ips + ports + pairs) + CLOSING


@pytest.mark.parametrize(("mask", "shared"), [("ffff:ffff::", "false"), (":".join(["ffff"] * 8), "true")])
def test_a_pair_may_have_a_netmask(tmp_path, mask, shared):
    assert [row["shared"] for row in converted(tmp_path, with_pair(f"2001:db8::/{mask}"))["ips"]] == [shared]


def test_a_bad_pair_is_named(tmp_path):
    with pytest.raises(BadInput, match="allowedaddresspairs, port p"):
        converted(tmp_path, with_pair("banana"))


def test_a_conversion_is_no_backup_until_it_has_ended(tmp_path, monkeypatch):
    write = conversion._write

    def write_and_try(*arguments):
        count = write(*arguments)
        for path in (tmp_path, tmp_path / "hosts.csv"):
            with pytest.raises(BadInput, match="did not finish"):
                read_backup([path])
        return count

    monkeypatch.setattr(conversion, "_write", write_and_try)
    convert([DUMP], tmp_path)
    assert read_backup([tmp_path]).rows["vms"] == 7


def test_a_dump_is_read_beside_an_epoch(tmp_path):
    (tmp_path / "cloud.sql.gz").write_bytes(DUMP.read_bytes())
    (tmp_path / "epoch.txt").write_text("7")
    (tmp_path / "cloud.sql.gz.sha256").write_text("")
    backup = read_backup([tmp_path])
    assert (backup.epoch, backup.rows["vms"]) == (7, 7)


@pytest.mark.parametrize("name", ["cell2.sql.zst", "hosts.csv"])
def test_any_other_file_beside_a_dump_is_refused(tmp_path, name):
    (tmp_path / "cloud.sql.gz").write_bytes(DUMP.read_bytes())
    (tmp_path / name).write_text("host\n")
    with pytest.raises(BadInput, match=re.escape(name)):
        read_backup([tmp_path])


def test_the_volumes_of_vms_that_are_left_out_are_held_for_them(tmp_path):
    def holds(tables):
        return {row["volume"]: row["held_for"] for row in tables["volumes"] if row.get("held_for")}

    whole = converted(tmp_path, dump_text())
    users = {row["volume"]: row["vm"] for row in whole["attachments"]}
    assert not holds(whole) and holds(converted(tmp_path, dump_text(), skip=["hv1"])) == users
    shelved = edited("'dozer','hv1'", "'dozer',NULL")
    dozer = next(row["vm"] for row in whole["vms"] if row["name"] == "dozer")
    assert list(holds(converted(tmp_path, shelved)).values()) == [dozer]


def test_so_are_their_addresses(tmp_path):
    vms = {row["vm"] for row in converted(tmp_path, dump_text())["vms"] if row["host"] == "hv2"}
    holders = [row.get("held_for") for row in converted(tmp_path, dump_text(), skip=["hv2"])["ips"]]
    assert sorted(filter(None, holders)) == sorted([*vms] * 2)
