"""Dumps that end as usual, but lack rows or have a database too many."""

import re

import pytest

from rollcall.backup.openstack import convert
from rollcall.model.errors import BadInput
from tests.openstack.samples import CLOSING, OPENING, dump_text
from tests.openstack.test_convert import converted, table, whole


def limited(rows, tables=r"\w+"):
    """As `--where='1 limit N' --skip-comments` leaves them."""

    def cut(insert):
        return insert[1] + ",\n".join(insert[2].split(",\n")[:rows]) + ";\n"

    return re.sub(rf"(?s)(INSERT INTO `(?:{tables})` VALUES\n)(.*?);\n", cut, dump_text())


def notes(tmp_path, text):
    (tmp_path / "dump.sql").write_text(text)
    return " ".join(convert([tmp_path / "dump.sql"], tmp_path / "out").notes)


def test_a_dump_that_names_its_filter_is_refused(tmp_path, complete, repair):
    text = re.sub(r"(-- Dumping data for table .*\n--\n)", r"\1-- WHERE:  deleted = 0\n", dump_text())
    with pytest.raises(BadInput, match="made with --where"):
        converted(tmp_path, text)
    with pytest.raises(BadInput, match="made with --where"):
        repair(complete, text)
    assert len(converted(tmp_path, text, unchecked=True)["vms"]) == 7


@pytest.mark.parametrize("line_breaks", [True, False], ids=["mariadb", "mysql"])
@pytest.mark.parametrize("rows", [1, 2, 5, 8])
def test_a_limit_shows_without_the_comment(tmp_path, rows, line_breaks):
    text = limited(rows) if line_breaks else limited(rows).replace("),\n(", "),(").replace("VALUES\n", "VALUES ")
    with pytest.raises(BadInput, match=f"LIMIT: .* end after {rows} rows"):
        converted(tmp_path, text)


@pytest.mark.parametrize("tables", ["instances", "ports", "ports|ipallocations", "instance_mappings"])
def test_tables_that_contradict_each_other_are_refused(tmp_path, tables):
    with pytest.raises(BadInput, match="contradict") as refusal:
        converted(tmp_path, limited(2, tables))
    assert any(line.startswith(f"{tables.partition('|')[0]} lacks") for line in refusal.value.evidence)
    assert converted(tmp_path, limited(2, tables), unchecked=True)["vms"]


def cloud(vms, *, mapped=(), plugged=(), allocated=()):
    def rows(pattern, ids):
        return [pattern.format(each) for each in (*vms, *ids)]

    nova = table("instances", "deleted vm_state uuid host", *rows("(0,'active','{}','hv1')", ()))
    api = table("instance_mappings", "instance_uuid cell_id queued_for_delete", *rows("('{}',1,0)", mapped))
    ports = rows("('{0}','n','','{0}','compute:nova')", plugged)
    neutron = table("ports", "id network_id mac_address device_id device_owner", *ports)
    neutron += table("ipallocations", "network_id ip_address port_id", *rows("('n','10.0.0.5','{}')", allocated))
    databases = {"nova": nova, "api": api, "neutron": neutron}
    return OPENING + "".join(f"USE `{name}`;\n{whole(tables)}" for name, tables in databases.items()) + CLOSING


def test_what_real_databases_leave_behind_is_no_contradiction(tmp_path):
    """Years of stale mappings and leaked ports, and a few ports that were made while the tables were dumped."""
    text = cloud(range(500), mapped=range(1000, 3000), plugged=range(3000, 3600), allocated=range(4000, 4004))
    assert "ports lacks 4 of the 504 ids in ipallocations" in notes(tmp_path, text)


def test_nor_is_one_race_in_a_small_cloud(tmp_path):
    assert "instances lacks 1 of the 2" in notes(tmp_path, cloud(["a"], mapped=["b"], plugged=["b"]))


def with_copy(text, name):
    """The copy comes last, and is older: one VM was still on another host."""
    nova = re.search(r"(?s)USE `nova`;\n(.*?)CREATE DATABASE", text)[1]
    return text + f"{OPENING}USE `{name}`;\n" + nova.replace("'dozer','hv1'", "'dozer','scrapped'") + CLOSING


def test_a_copy_of_nova_is_left_out(tmp_path):
    assert converted(tmp_path, with_copy(dump_text(), "nova_old")) == converted(tmp_path, dump_text())
    assert "nova_old is left out" in notes(tmp_path, with_copy(dump_text(), "nova_old"))


def test_a_copy_that_nothing_tells_from_the_original_is_refused(tmp_path):
    with pytest.raises(BadInput, match="nova and nova_old share VMs"):
        converted(
            tmp_path, with_copy(dump_text(), "nova_old").replace("/nova'", "/{path}'").replace("/nova?", "/{path}?")
        )


def test_a_copy_of_nova_does_not_change_the_repair(complete, repair):
    assert repair(complete, with_copy(dump_text(), "nova_old"))[0] == repair(complete)[0]
