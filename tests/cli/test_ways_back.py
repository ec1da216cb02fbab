"""A plan's advice on undoing it neither starts what was stopped, nor hides a refusal."""

from rollcall.cli.approvals import ways_back
from rollcall.model.tables import make_row
from rollcall.model.views import Plan, Step


def told(action, rows):
    step = Step(host="a", boot="", action=action, resource="web", rows=rows, summary="")
    return " ".join(ways_back(Plan(generation=1, index=1, title="", steps=[step])))


def test_only_a_vm_that_ran_is_started_again():
    ran, stopped = ({"vms": [make_row("vms", {"vm": "web", "power": power})]} for power in ("running", "stopped"))
    assert "plan start" in told("stop", ran)
    assert "plan start" not in told("stop", stopped) and "virsh autostart" in told("stop", stopped)


def test_a_hold_says_what_its_undoing_needs():
    assert "--resume" in told("hold", {})
