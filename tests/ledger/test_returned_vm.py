"""A VM has migrated and been shut down there. Only the definition that it left behind remains."""

from tests.export.test_truthful import cloud, table, web
from tests.ledger.plain import fields
from tests.ledger.test_remedies import approved, refusal, starting

LEFT_BEHIND = web(power="migrating-out", leftover="true")


def test_it_is_stopped_and_can_be_started_once_every_host_has_answered():
    desk = cloud(web(), hv1=LEFT_BEHIND, hv2={})
    assert fields(desk, "vm", "web")["power"] == "stopped"
    assert [(row["state"], row["power"]) for row in table(desk, "vms")] == [("live", "stopped")]
    assert [step.action for step in approved(desk, starting("web", "hv1")).plan.steps] == ["start"]


def test_but_not_while_it_may_run_on_a_silent_one():
    desk = cloud(web(), silent=["hv2"], hv1=LEFT_BEHIND)
    assert [(row["state"], row["power"]) for row in table(desk, "vms")] == [("unknown", "migrating-out")]
    assert refusal(desk, starting("web", "hv1")) == "state-unknown"
