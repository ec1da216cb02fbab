"""A hypervisor that is newer than the dump, in a cloud with two cells."""

import re

import pytest

from tests.openstack.samples import Export, dump_text
from tests.openstack.test_understood import statements


def with_second_cell(text):
    """It has no VM, and the hypervisors far1 and far2."""
    cell = re.search(r"^USE `nova`;\n.*?(?=^CREATE DATABASE)", text, re.MULTILINE | re.DOTALL)[0]
    kept = "compute_nodes|services|alembic_version"
    copy = re.sub(rf"^INSERT INTO `(?!{kept}).*?;\n", "", cell, flags=re.MULTILINE | re.DOTALL)
    text = text.replace(cell, cell + copy.replace("`nova`", "`nova_cell2`").replace("'hv", "'far"))
    row = re.search(r"\([^()]*'cell1'[^()]*\)", text)[0]
    other = re.sub(r",\d+,'[^']*','cell1'", ",99,'second','cell2'", row).replace("/nova?", "/nova_cell2?")
    return text.replace(row, f"{row},\n{other}")


@pytest.mark.parametrize(("bus", "cell"), [("mq/", "nova"), ("mq/far", "nova_cell2"), ("other/", None), ("", None)])
def test_it_joins_the_cell_of_the_hosts_that_share_its_message_bus(tmp_path, repair, bus, cell):
    export = Export("complete", tmp_path / "export")
    like = export.one("hosts", host="hv1")
    for host, its in (("far1", "mq/far"), ("far2", ""), ("hv3", bus)):
        export.add("hosts", **like | {"host": host, "node": host, "message_bus": its})
    export.change("hosts", {"host": "hv1"}, message_bus="mq/")
    for table in ("vms", "ports"):
        export.change(table, {"vm": export.vm("pioneer")}, host="hv3")
    export.isolate("@unrestored", when=not cell)
    script, _ = repair(export, with_second_cell(dump_text()))
    for table in ("services", "instances"):
        found = [name for name in ("nova", "nova_cell2") if statements(script, f"INTO `{name}`.`{table}`", "'hv3'")]
        assert found == [cell] * bool(cell)
