"""See journal/bugs/export-complete-with-unknown.md."""

from tests.export.test_writing import exported, records
from tests.ledger.test_parts_in_flight import cloud


def test_an_export_has_no_unknown_address_in_a_subnet_that_it_calls_complete():
    desk = cloud()
    desk.ask("new")
    desk.run(2, obey=False)
    files = exported(desk)
    unknown = [row["ip"] for row in records(files["ips.csv"]) if row["state"] == "unknown"]
    states = {row["scope"]: row["state"] for row in records(files["scopes.csv"])}
    assert unknown and (states["cloud"], states["subnet:s"], states["storage:st1"]) == ("open", "open", "complete")
    desk.run(2)
    assert {row["state"] for row in records(exported(desk)["scopes.csv"])} == {"complete"}
