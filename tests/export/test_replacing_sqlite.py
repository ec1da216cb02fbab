"""Earlier SQLite files that do not name their store."""

import sqlite3
from contextlib import closing

import pytest

from rollcall.export.archive import Archive
from rollcall.export.sqlite import write_sqlite
from rollcall.model.errors import Refused
from tests.export.test_second_loss import cloud, rows, streamed, vm


@pytest.mark.parametrize("left", [80, 20_000, -16_384])
def test_a_file_that_was_cut_short_is_replaced(tmp_path, left):
    chunks = streamed(cloud(rows(), c=vm("web", "c")))
    write_sqlite(Archive(chunks), out := tmp_path / "out.db")
    out.write_bytes((whole := out.read_bytes())[:left])
    write_sqlite(Archive(chunks), out)
    assert out.stat().st_size == len(whole)


def test_a_file_of_an_earlier_release_goes_by_its_generation(tmp_path):
    backup = rows(hosts=[{"host": "c", "kind": "hypervisor", "rack": "r1"}])
    chunks, second = streamed(cloud(backup, c=vm("web", "c"))), cloud(backup)
    write_sqlite(Archive(chunks), out := tmp_path / "out.db")
    with closing(sqlite3.connect(out, isolation_level=None)) as database:
        database.execute("ALTER TABLE manifest DROP COLUMN json")
    second.state.epoch.generation = 200
    with pytest.raises(Refused, match="'web' in vms"):
        write_sqlite(Archive(streamed(second)), out)
    write_sqlite(Archive(chunks), out)
