"""An old dump that was copied anew is as old as it says."""

import gzip
import subprocess
import time
from datetime import UTC, datetime

import pytest

from rollcall.client.standby import written_at
from rollcall.database.dates import latest_date
from tests.maps import servers

NIGHT = datetime(2020, 1, 8, 2, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
@pytest.mark.parametrize("end", ["Dump completed on 2020-01-08  2:00:00", "Completed on 2020-01-08 02:00:00 UTC"])
def test_its_closing_line_outranks_a_later_files_date(tmp_path, pack, end):
    (dump := tmp_path / "nightly.sql").write_bytes(pack(b"SELECT 1;\n" * 200_000 + f"-- {end}\n".encode()))
    assert NIGHT < written_at([dump], takes_any_dump=True) <= NIGHT + 12 * 3600


@pytest.mark.parametrize(
    "end", ["Dump completed", "Dump completed on 2020-13-08 02:00:00", "Completed on 2999-01-01 00:00:00"]
)
def test_otherwise_the_files_date_counts(tmp_path, end):
    (dump := tmp_path / "nightly.sql").write_text(f"SELECT 1;\n-- {end}\n")
    assert written_at([dump], takes_any_dump=True) == dump.stat().st_mtime


@pytest.mark.parametrize("form", ["custom", "directory"])
def test_pg_dumps_archives_have_theirs_in_the_header(tmp_path, form):
    with servers.installed("postgresql"), servers.server("postgresql", tmp_path / "db") as server:
        before = int(time.time())
        subprocess.run([*server.dumper, f"--format={form}", f"--file={tmp_path}/dump"], check=True, env={"TZ": "UTC"})
    assert before <= latest_date(tmp_path / "dump") - 12 * 3600 <= time.time()
