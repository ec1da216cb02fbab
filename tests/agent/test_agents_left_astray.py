"""Two open bugs that keep an agent away from the store in charge."""

import pytest

from rollcall.gateway.core.effects import Tell
from rollcall.model.protocol.agent import Reset
from tests.agent.fakes import Store
from tests.agent.test_gateway import fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/old-standby-keeps-agents.md")
def test_an_agent_leaves_an_old_standby_for_the_store_that_it_obeys():
    world, agent = fleet()
    world.add_gateway("standby", Store(0, "old"))
    world.gateway.paused = True
    agent.addresses = ["standby", "gw"]
    agent.restart()
    world.run(1)
    world.gateway.paused = False
    world.run(120)
    assert agent.wires[0].gateway is world.gateway


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/revoked-agent-is-never-told.md")
def test_a_revoked_agent_is_told_why():
    world, _ = fleet()
    world.store.change(ended="revoked", barred=True)
    world.settle()
    assert Reset("revoked") in [told.message for told in world.gateway.did(Tell)]
