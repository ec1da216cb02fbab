"""`virsh migrate` without `--undefinesource` leaves a definition, which the agent reports as below."""

import pytest

from rollcall.model.requests import QueueQuery
from rollcall.replica.queries import queue
from tests.ledger.desk import rows
from tests.ledger.test_conflict_classes import cloud, drafted, twins

LEFTOVER = {"power": "migrating-out", "leftover": "true"}


@pytest.mark.parametrize("left", [{"power": "stopped"}, LEFTOVER], ids=str)
def test_the_first_plan_on_offer_keeps_the_only_copies_that_run(left):
    names = [f"m{n:02}" for n in range(11)]
    definitions = rows(vms=[{"vm": name, "host": "a"} | left for name in names])
    desk = cloud(twins(names, "a"), a=[definitions], b=twins(names, "b"))
    (item,) = queue.page(desk.world, QueueQuery()).items
    like, _, keep = next(each for each in item.commands if "plan conflicts" in each).split()[3:6]
    assert drafted(desk, like, keep)[0] == [f"delete {name} a" for name in names], item
