"""Some phrases serve as codes: one release stores or sends them, and another compares them. None may be reworded."""

from rollcall.model.northbound import SLOW
from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.openstack.repair.nova.hosts import UNTIL_IT_PASSES
from rollcall.openstack.repair.work import REASON
from rollcall.replica.facts.fleet.allowance import SPENT


def test_those_in_the_store_and_from_agents_are_as_released():
    assert SPENT == (
        "it has reported over 1 GiB. If you trust it, run `rollcall epoch renew` or load a standby's next backup"
    )
    assert AWAITS_SIGNATURE == "it was booted, enrolled or restored after the generation was signed"
    assert SLOW == "is slow to answer"


def test_those_in_a_repaired_database_are_as_released():
    assert REASON == "Withheld by Rollcall: its state is unknown"
    assert UNTIL_IT_PASSES == "Held by Rollcall until it has passed the hand-back"
