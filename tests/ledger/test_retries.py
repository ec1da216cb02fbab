"""A migration that fails leaves a deleted copy. It says nothing of the next try."""

import pytest

from tests.ledger.racks import GAP_S, GONE, MOVING, Racks, on


def test_the_second_try_is_a_flight_of_its_own():
    assert Racks({"a": on("a")}, gap_s=GAP_S).play("+b=migrating-in b! a> call").readings() == MOVING


@pytest.mark.parametrize("journal", ["dated", "undated"])
def test_a_deletion_after_the_second_try_is_no_repeat(journal):
    racks = Racks({"a": on("a")}, journal=journal).play("+b=migrating-in b! call call kill:b a> +b b! start:b call")
    assert racks.readings() == GONE
