"""See journal/bug-export-complete-with-unknown.md."""

import pytest

from tests.export.test_writing import exported, records
from tests.ledger.test_parts_in_flight import cloud


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the scopes do not know of a pending provision's rows")
def test_an_export_has_no_unknown_address_in_a_subnet_that_it_calls_complete():
    desk = cloud()
    desk.ask("new")
    desk.run(2, obey=False)
    files = exported(desk)
    unknown = [row["ip"] for row in records(files["ips.csv"]) if row["state"] == "unknown"]
    assert not (unknown and {row["state"] for row in records(files["scopes.csv"])} == {"complete"})
