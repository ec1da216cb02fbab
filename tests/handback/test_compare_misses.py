"""`compare` must not call a database equal that says something else than the machines."""

import pytest

from rollcall.backup import read_backup
from rollcall.model.tables import row_fields
from rollcall.replica.queries.comparison import compare
from tests.handback.incident import SUBNET
from tests.handback.test_compare import NEW, OLD, SITE
from tests.ledger.desk import Desk, rows
from tests.outsider.estate import write_tables
from tests.sim.truth import merged


def database():
    return {table: [row_fields(table, row) for row in own] for table, own in merged(SITE, OLD, NEW).items()}


def findings(folder, tables):
    desk = Desk(merged(SITE, OLD))
    desk.join("a", OLD, rows(subnets=[SUBNET]))
    desk.join("b", NEW)
    desk.settle()
    write_tables(folder / "reloaded", tables)
    return compare(desk.world, read_backup([folder / "reloaded"]).blocks).count


def test_the_true_database_is_equal(tmp_path):
    assert not findings(tmp_path, database())


@pytest.mark.parametrize("place", [0, 2], ids=["first", "last"])
@pytest.mark.parametrize(("table", "wrong"), [("ips", {"port": "new-port"}), ("vms", {"host": "b"})])
def test_a_second_row_for_one_thing_is_found(tmp_path, table, wrong, place):
    tables = database()
    tables[table].insert(place, tables[table][0] | wrong)
    assert findings(tmp_path, tables)


@pytest.mark.parametrize(("table", "wrong"), [("subnets", {"network": "another"}), ("hosts", {"ram_mb": "999999"})])
def test_a_column_that_a_machine_shows_is_compared(tmp_path, table, wrong):
    tables = database()
    tables[table][0] |= wrong
    assert findings(tmp_path, tables)
