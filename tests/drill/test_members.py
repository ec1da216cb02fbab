"""The drill changes the members and restores a snapshot. Its events wait for each other, so their times are early."""

import json

import pytest

from rollcall.drill import events
from rollcall.model.errors import BadInput
from tests.drill.handmade import drill
from tests.drill.test_faults import LIVE, fault

RESTORE = fault(3, "start_replica", replica="all", disk="snapshot")


def test_a_store_whose_members_changed_survives_a_power_cut_without_the_replaced_one(tmp_path):
    changes = [fault(2, "add_spare_replica"), fault(2, "replace_replica", replica=0), fault(2, "snapshot_replica")]
    out = drill(tmp_path, [*changes, fault(2, "kill_replica", replica="all"), fault(2, "start_replica", replica="all")])
    assert [line["replica"] for line in out.lines("played")] == [3, 0, "all", "all", "all"]
    assert set(out.states().values()) == {LIVE}


@pytest.mark.parametrize(
    ("lines", "reason"),
    [
        ([RESTORE], "no snapshot_replica"),
        ([fault(1, "snapshot_replica"), RESTORE | {"replica": 0}], "of `all`"),
        ([fault(1, "add_replica"), fault(2, "cut_replica", replica=3, seconds=1)], "cannot part"),
        ([fault(1, "add_spare_replica")] * 8, "at most 10"),
    ],
)
def test_events_that_cannot_be_played_are_refused(lines, reason):
    with pytest.raises(BadInput, match=reason):
        events.parse([json.dumps(line).encode() for line in lines], [], 3)
