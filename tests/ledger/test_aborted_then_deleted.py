"""See journal/bugs/deleted-vm-stays-moving.md."""

import pytest

from tests.ledger.test_moves import GONE, LIVE, MOVING, after
from tests.open_bugs import bug

ABORTED = "a=migrating-out +b=migrating-in b? a=stopped"


@pytest.mark.parametrize("before", ["", bug(ABORTED, "deleted-vm-stays-moving")])
def test_a_stopped_vm_that_is_deleted_is_gone_with_no_human(before):
    assert after(f"a=stopped {before} call a! call wait call").readings() == GONE


def test_the_same_events_are_those_of_a_vm_that_left_its_definition_behind_and_has_yet_to_arrive():
    racks = after(f"a=stopped {ABORTED} call a! call wait call")
    assert racks.readings() == MOVING
    assert racks.play("+c call").readings() == LIVE
