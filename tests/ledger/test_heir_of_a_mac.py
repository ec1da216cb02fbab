"""See journal/bugs/match-all-joins-a-newer-vm.md."""

import pytest

from tests.ledger.plain import cloud, fields, guest, listed, states, uuid
from tests.ledger.test_made_up_ids import match, offered

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/match-all-joins-a-newer-vm.md")


@pytest.mark.parametrize(("id", "more"), [pytest.param(uuid(9), {}, marks=OPEN), ("101", {"uuid": uuid(9)})])
def test_a_newer_vm_with_a_deleted_ones_mac_is_left_to_a_person(id, more):
    desk = cloud(listed(1, id, **more), a=guest(1, "a"))
    assert match(desk).count == 0
    assert offered(desk) == [f"rollcall match {uuid(1)} {id}", "rollcall match --all --new"]
    assert (states(desk, "vm"), fields(desk, "vm", uuid(1))["project"]) == ({id: "unknown", uuid(1): "live"}, "")
