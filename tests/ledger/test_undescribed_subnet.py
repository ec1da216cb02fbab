"""A subnet with neither a range nor a network, of which one address lies in another's range."""

import pytest

from tests.ledger.test_backup_gaps import IP, beside_a_dark_rack, on


class Granted(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Granted, reason="journal/bugs/undescribed-subnet-overlaps.md")
def test_it_may_reach_a_dark_rack():
    desk = beside_a_dark_rack("n", "other", on("", "old", "a", "10.0.0.9", "nobodys"))
    if desk.provision("new", ip=IP).outcome == "created":
        raise Granted
