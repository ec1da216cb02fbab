"""A large backup's hosts are located in slices. No question, and no later entry, may find that half done."""

from copy import deepcopy

import pytest

from rollcall.replica.queries import status
from rollcall.replica.rules.cover import cover
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk, host_row, rows

QUESTIONS = {
    "hosts": lambda world: sorted(world.topology.hosts),
    "racks": lambda world: {rack: sorted(hosts) for rack, hosts in world.topology.racks.items()},
    "cover": lambda world: sorted(world.cover.everyone().missing),
    "views": status.hosts,
}


@pytest.mark.parametrize("steps", range(4))
@pytest.mark.parametrize("question", QUESTIONS.values(), ids=QUESTIONS)
def test_each_answer_is_as_after_a_restart(question, steps, monkeypatch):
    monkeypatch.setattr(cover, "LOCATED_AT_ONCE", 2)
    world = Desk(rows(hosts=[host_row(f"hv-{n}", f"r{n % 3}") for n in range(11)]), roster=False).world
    for _ in range(steps):
        world.cover.prepare()
    assert world.topology.unlocated and world.cover.behind
    assert question(world) == question(World(deepcopy(world.state)))
