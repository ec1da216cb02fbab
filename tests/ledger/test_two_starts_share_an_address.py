"""Two stopped VMs have one address. Whichever starts first, the other's start must lapse."""

import pytest

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol import agent
from tests.ledger.desk import vm
from tests.ledger.test_grounds import approved, sent, start
from tests.ledger.test_remedies import IP, obey, starting
from tests.ledger.test_second_thoughts import cloud


@pytest.mark.parametrize("first", ["done", "under way", "uncertain"])
def test_the_second_start_is_not_sent(first):
    desk = cloud(a=vm("v", "a", "stopped", ip=IP), b=vm("w", "b", "stopped", ip=IP))
    files = approved(desk, starting()), approved(desk, starting("w", "b"))
    start(desk, files[0])
    desk.run(1, obey=False)
    (task,) = desk.source("a").tasks
    if first == "done":
        obey(desk, "a")
    elif first == "uncertain":
        desk.report("a", outcomes=[agent.Outcome(task.order.id, False, f"{UNCERTAIN}slow")])
    start(desk, files[1])
    desk.run(1, obey=False)
    assert ("b", "start") not in sent(desk)
