"""A plan's delete is signed for a copy that its stop has yet to change."""

import pytest

from rollcall.agent.core.orders import Approvals
from rollcall.agent.core.rows import Rows
from rollcall.model.actions import once_stopped
from rollcall.model.errors import Refused
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import Approval, sign
from rollcall.model.tables import make_row, row_fields
from tests.ledger.desk import KEY, vm

RUNNING = vm("v", "b", ip="10.0.0.5")
STOPPED = once_stopped(RUNNING)
BARE = {"vms": [make_row("vms", row_fields("vms", STOPPED["vms"][0]) | {"autostart": "false"})]}
VOLUME = {"attachments": vm("v", "b", volume="d")["attachments"]}


def deleted(at_the_stop, at_the_delete, stopped_by="plan"):
    approvals = Approvals("b", "boot", KEY.public_key())

    def spend(plan, number, action, signed, present):
        rows = Rows()
        rows.tables |= {table: dict.fromkeys(found) for table, found in present.items()}
        step = sign(Approval(plan, number, "b", "boot", action, "v", signed, 1, 100, vm("v", "a")), KEY)
        return approvals.spend(Order(f"{plan}.{number}", action, "v", signed, step), 1, rows, 0)

    spend(stopped_by, 0, "stop", {"vms": RUNNING["vms"]}, at_the_stop)
    return spend("plan", 1, "delete", STOPPED, at_the_delete)


@pytest.mark.parametrize("present", [STOPPED, BARE])
def test_a_machine_may_show_less_of_a_stopped_vm(present):
    assert deleted(RUNNING, present) == {table: rows for table, rows in present.items() if rows}


CHANGED = {
    "it runs again": (RUNNING, RUNNING),
    "it gained a volume before the stop": (RUNNING | VOLUME, BARE),
    "or after it": (RUNNING, STOPPED | VOLUME),
    "another plan stopped it": (RUNNING, BARE, "other"),
}


@pytest.mark.parametrize("story", CHANGED)
def test_any_other_change_needs_a_new_approval(story):
    with pytest.raises(Refused, match="no longer as the operator saw it"):
        deleted(*CHANGED[story])
