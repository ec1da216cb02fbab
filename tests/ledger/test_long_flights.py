"""A copy that is deleted while the VM is still on its way passes for the VM, once no hold is left."""

import pytest

from tests.ledger.racks import GAP_S, GONE, MOVING
from tests.ledger.test_moves import after


class ReadsGone(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=ReadsGone, reason="journal/bugs/flight-outlasts-its-hold.md")
@pytest.mark.parametrize(
    ("story", "gap_s"), [("a>#m1 +b#m0 b! wait", GAP_S), ("+b b! a>", 0), ("a> call +b=stopped b!", 0)]
)
def test_a_vm_that_has_yet_to_arrive_is_moving(story, gap_s):
    if (readings := after(f"{story} call", gap_s=gap_s).readings()) == GONE:
        raise ReadsGone
    assert readings == MOVING
