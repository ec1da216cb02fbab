"""A request that the store has not saved names a VM that no request made. See journal/eras.md."""

import pytest

from tests.ledger.test_eras import cloud, ending, made, returns, through, wish


@pytest.mark.parametrize("events", ["cold", "cold cold"])
@pytest.mark.parametrize(("id", "at_last"), [("ERA-1", "lapsed"), ("era0123456789abcdef-1", "uncertain")])
@pytest.mark.parametrize("seen_before", [True, False])
def test_only_a_vm_from_before_the_cold_start_is_surely_anothers(events, id, at_last, seen_before):
    request = wish(desk := cloud(), id)
    strangers = made(request, port="eth0")
    if seen_before:
        desk.report("a", strangers)
    returns(through(desk, events), strangers)
    assert ending(desk, request) == (at_last if seen_before else "uncertain")


def test_a_namesake_that_was_deleted_says_nothing_of_the_vm_that_lives():
    request = wish(desk := cloud())
    desk.report("a", namesake := made(request, port="eth0"))
    desk.report("a", removed=namesake)
    returns(through(desk, "cold"), made(request, port="eth1"))
    assert ending(desk, request) == "uncertain"


def test_a_strangers_vm_stays_anothers_when_it_moves():
    request = wish(desk := cloud())
    desk.report("a", made(request, port="eth0"))
    through(desk, "cold").report("b", made(request, host="b", port="eth0"))
    desk.connect("a")
    desk.report("a", removed=made(request, port="eth0"), why="migrated")
    desk.run(3)
    assert ending(desk, request) == "lapsed"
