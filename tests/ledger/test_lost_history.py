"""A restored store does not say that nothing happened where the history that it has lost may have done it."""

import pytest

from tests.ledger import test_grounds as plans
from tests.ledger.desk import vm
from tests.ledger.test_grants import advance, come_back, decline, new_term
from tests.sim.truth import merged


@pytest.mark.parametrize("since", ["nobody answers", "an agent objects", "the epoch advances", "the agents vouch"])
def test_a_plan_that_was_open_in_the_copy_does_not_say_that_its_steps_were_not_sent(since):
    doubles = merged(vm("v", "b", "stopped"), vm("w", "b", "stopped"))
    desk = plans.cloud(a=merged(vm("v", "a"), vm("w", "a")), b=doubles)
    plans.start(desk, file := plans.approved(desk, plans.resolving(None, "running")))
    new_term(desk, "cold")
    desk.restart()
    if since == "an agent objects":
        decline(desk, "b", "continuity", 100)
    elif since != "nobody answers":
        if since == "the epoch advances":
            advance(desk)
        come_back(desk, "b")
    desk.run(62, obey=False)
    problem = desk.world.state.plans.runs[file.id].progress.problem
    if since == "the agents vouch":
        assert problem.message.startswith("Step 1 was not sent") and not problem.evidence
    else:
        assert "not sent" not in problem.message
        assert problem.evidence == ["Steps that may have been carried out: 1-2."]
