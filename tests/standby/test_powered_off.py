"""A cloud may remove the domain of a VM that it only stops or shelves. Its host takes that for a deletion."""

import pytest

from rollcall.model.requests import Filter
from rollcall.replica.queries import lists
from tests.ledger.desk import rows, vm
from tests.standby.nights import Nights


@pytest.mark.parametrize("was_called", [True, False])
@pytest.mark.parametrize("nights", [0, 1, 4])
def test_a_backup_that_is_newer_than_a_deletion_keeps_the_vms_volume(nights, was_called):
    """Only a roll call since the backup shows that the deletion is the newer."""
    state = "absent" if was_called and not nights else "reserved"
    volume = rows(volumes=[{"volume": "d", "host": "st"}])
    desk = Nights(running := vm("v", "a", volume="d"), volume, hosts=("a", "st"))
    desk.join("a", running)
    desk.join("st", volume)
    if was_called:
        desk.roll_call()
    desk.report("a", removed=running, why="deleted")
    desk.nights(nights, vm("v", "a", "stopped", volume="d"), volume)
    desk.rebuild()
    assert desk.read("attachment", "v", "d") == state
    assert [each.state for each in lists.listing(desk.world, Filter(kind="attachment", state=state)).readings] == [
        state
    ]
    assert (desk.provision("new", volume="d").outcome == "created") == (state == "absent")
