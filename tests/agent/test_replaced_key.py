"""A copy of the store from before the signing key was replaced offers a generation that the agent cannot check."""

import pytest

from rollcall.agent.core.memory import Memory
from rollcall.model.protocol.agent import Declined, Position, Report
from tests.agent.fakes import Store
from tests.agent.test_guards import STRANGER, started


@pytest.mark.parametrize(
    ("memory", "code"),
    [
        (Memory(100, "ours", Position(5000, b"ours-1")), "continuity"),
        (Memory(101, "ours", Position(5000, b"ours-1")), "continuity"),
        (Memory(100, "ours", Position(1, b"ours-1")), "bad-signature"),
        (Memory(99, "ours", Position(5000, b"ours-1")), "bad-signature"),
        (Memory(101, "other", Position(5000, b"its own")), "bad-signature"),
    ],
)
def test_it_is_told_that_it_was_rolled_back_only_if_it_was(memory, code):
    world, agent = started(memory, Store(key=STRANGER))
    assert [declined.code for declined in world.store.logged(Declined)] == [code]
    assert not agent.sent(Report) and agent.disk == memory
