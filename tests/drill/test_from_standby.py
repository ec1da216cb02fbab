"""`--standby` times the rebuild from a store that has the backup and every report already."""

from tests.drill.handmade import drill, provision


def test_the_clock_runs_from_the_order_until_the_fenced_fleet_has_answered(tmp_path):
    timings = drill(tmp_path, [provision(0.5, "new")], "--standby").timings

    phases = timings["agents_s"]
    assert timings["standby_s"] > 0 and timings["backup_read_s"] == 0 and timings["rows_resent"] == 0
    assert 0 < phases["welcomed"]["first"] <= phases["reported"]["first"]
    assert phases["reported"]["first"] <= timings["said_settled_s"] + 0.001  # Phases are rounded.
