"""A host has lost every record of a queued start, and the store must doubt it. The first case of each test is right."""

import pytest

from tests.open_bugs import bug
from tests.sim.restores import copy_of_store
from tests.sim.stage import restart
from tests.sim.test_pending_steps import apply, ending, goal, restore, rivals, stall

BUG = "forgetful-host-is-missed"


def queue_a_start(sim):
    begun = stall(sim)
    apply(sim, goal("start", "v", "hv1"))
    sim.wait("the start", lambda: begun, step=0.001)
    sim.clock.run(2)


def assert_no_rival_starts(sim):
    assert ending(sim, goal("start", "w", "hv2")) != "done"


@pytest.mark.parametrize("copies", ["newer", bug("older newer", BUG)])
def test_whichever_copies_the_store_is_restored_from(copies):
    sim, older = rivals()
    for _ in range(20):
        restart(sim, "hv1")
        sim.clock.run(3)
    sim.clock.run(15)
    kept = {"older": older, "newer": copy_of_store(sim)}
    queue_a_start(sim)
    sim.agents["hv1"].swap_disk(None)
    restart(sim, "hv1")
    for name in copies.split():
        restore(sim, kept[name])
    assert_no_rival_starts(sim)


@pytest.mark.parametrize("key", ["is written again", bug("is left alone", BUG)])
def test_however_its_credentials_have_lost_the_step(key):
    """They keep the generation. `rsync` puts back an older copy of them in that way."""
    sim, copy = rivals()
    queue_a_start(sim)
    agent = sim.agents["hv1"]
    signed, keyed_at = agent.disk.signed, agent.keyed_at
    agent.kill()
    agent.swap_disk(None)
    if key == "is left alone":
        agent.keyed_at = keyed_at
    agent.start()
    agent.core.fence.recall(signed)
    restore(sim, copy)
    assert_no_rival_starts(sim)


@pytest.mark.parametrize("state", ["is empty", bug("is put back too", BUG)])
def test_if_its_credentials_are_put_back_from_a_copy(state):
    sim, copy = rivals()
    agent = sim.agents["hv1"]
    old = agent.disk
    queue_a_start(sim)
    agent.kill()
    agent.swap_disk(None)
    if state == "is put back too":
        agent.disk = old
    agent.start()
    restore(sim, copy)
    assert_no_rival_starts(sim)
