"""A lost history has reserved a VM, which was built. Its host tells the restored store that it has been deleted."""

from rollcall.replica.facts import entries
from rollcall.replica.queries import provisions
from tests.ledger.test_reservations import built, cold_start, reserve, told
from tests.ledger.test_several_parts import cloud


def test_its_repeat_is_not_refused():
    lost, desk = cloud(), cloud()
    request = reserve(lost, vm="web-69")
    cold_start(desk, passed=built(provisions.answer(lost.world, request), "a"), why="deleted")
    desk.commit(entries.Ask(request))
    desk.run(15)
    assert told(desk, request) == "created"
