"""See journal/bugs/second-export-loses-owners.md."""

import pytest

from rollcall.export import files, sqlite
from rollcall.export.archive import Archive, unpack
from rollcall.model.errors import Refused
from tests.export.test_second_loss import streamed
from tests.ledger.desk import Desk, host_row, rows

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
VOLUME = {"volume": "data", "host": "st"}
WRITERS = {
    "csv": unpack,
    "jsonl": lambda chunks, out: files.write_jsonl(Archive(chunks), out),
    "sqlite": lambda chunks, out: sqlite.write_sqlite(Archive(chunks), out),
}


def export(store, volume=(), subnet=(), reported=()):
    desk = Desk(rows(hosts=[host_row("st")], subnets=[SUBNET | dict(subnet)], volumes=[VOLUME | dict(volume)]))
    desk.join("st", rows(volumes=[VOLUME | dict(reported)]))
    desk.settle()
    desk.state.store, desk.state.epoch.generation = f"store-{store}", 100 + store
    return streamed(desk)


@pytest.mark.parametrize("format", WRITERS)
@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({"volume": {"project": "q"}}, {}),
        ({"volume": {"project": "q"}}, {"volume": {"project": "p"}}),
        ({"volume": {"last_project": "q"}}, {}),
        ({"subnet": {"kept_back": "10.0.0.7"}}, {}),
        ({"subnet": {"gateway_ip": "10.0.0.1"}}, {}),
    ],
)
def test_what_only_the_first_stores_backup_gave_is_not_replaced(tmp_path, format, first, second):
    WRITERS[format](export(1, **first), tmp_path / "out")
    with pytest.raises(Refused) as raised:
        WRITERS[format](export(2, **second), tmp_path / "out")
    assert raised.value.code == "poorer-export"
    WRITERS[format](export(3, **first), tmp_path / "out")
    WRITERS[format](export(4, subnet=first.get("subnet", ()), reported={"project": "new"}), tmp_path / "out")
