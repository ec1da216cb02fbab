"""A host has lost every record of a queued start, and the store must doubt it."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollcall.agent.core.core import AgentCore
from rollcall.agent.core.record import Record, recovered
from tests.sim import agents, chaos
from tests.sim.owed import Violation
from tests.sim.restores import copy_of_store
from tests.sim.stage import restart
from tests.sim.test_pending_steps import HELD_UP, apply, ending, goal, restore, rivals, stall


def queue_a_start(sim):
    begun = stall(sim)
    apply(sim, goal("start", "v", "hv1"))
    sim.wait("the start", lambda: begun, step=0.001)
    sim.clock.run(2)


def assert_no_rival_starts(sim):
    assert ending(sim, goal("start", "w", "hv2")) != "done"


@pytest.mark.parametrize("copies", ["newer", "older newer"])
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


def lose_folders(sim, old, how, kept=()):
    """It still knows the generation, and its key is as it was."""
    agent = sim.agents["hv1"]
    agent.kill()
    agent.swap_disk(old if how == "put back" else None, kept)
    agent.start()
    agent.core.fence.recall(old.signed)


def printing(is_so):
    """Returns the rivals, and a copy of a store that knows whether the script on hv1 prints its queue."""
    sim, _ = rivals()
    sim.agents["hv1"].queue.is_printed = is_so
    sim.agents["hv1"].lose_events()
    sim.clock.run(15)
    return sim, copy_of_store(sim)


each_loss = pytest.mark.parametrize("how", ["emptied", "put back"])


@each_loss
def test_however_its_folders_have_lost_the_step(how):
    sim, copy = rivals()
    old = sim.agents["hv1"].disk
    queue_a_start(sim)
    lose_folders(sim, old, how)
    restore(sim, copy)
    assert "rollcall abandon hv1" in ending(sim, goal("start", "w", "hv2"))


@each_loss
@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("knows", ["credentials", "run", "machine"])
def test_a_host_that_still_knows_its_steps_holds_up_only_their_rivals(knows, is_queued, how):
    sim, copy = printing(knows == "machine")
    old = sim.agents["hv1"].disk
    if is_queued:
        queue_a_start(sim)
    lose_folders(sim, old, how, [knows] * (knows != "machine"))
    restore(sim, copy)
    assert (HELD_UP if is_queued else "done") in ending(sim, goal("start", "w", "hv2"))


@pytest.mark.parametrize(
    ("printed_before", "hardware", "is_doubted"),
    [(True, "hv1", False), (False, "hv1", True), (True, "another board", True), (True, "", True)],
)
def test_an_empty_queue_after_a_reboot_counts_only_if_it_is_the_same_queue(printed_before, hardware, is_doubted):
    sim, copy = printing(printed_before)
    agent = sim.agents["hv1"]
    agent.place, agent.queue.is_printed = agent.place._replace(kernel="rebooted", hardware=hardware), True
    if hardware != "hv1":
        sim.promises.owed.cloned.add("hv1")
    lose_folders(sim, agent.disk, "emptied")
    restore(sim, copy)
    assert (ending(sim, goal("start", "w", "hv2")) != "done") == is_doubted


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_new_store_learns_of_a_start_from_the_machine_alone(is_queued):
    lost, _ = rivals()
    if is_queued:
        queue_a_start(lost)
    new, _ = rivals()
    queue = new.agents["hv1"].queue
    queue.is_printed, queue.stalled = True, lost.agents["hv1"].queue.stalled
    restart(new, "hv1")
    new.clock.run(15)
    assert (HELD_UP if is_queued else "done") in ending(new, goal("start", "w", "hv2"))


def test_random_seeds_notice_a_record_that_keeps_its_name_through_a_loss():
    def keeping_its_name(copies, name):
        return Record("always", recovered(copies, name).steps)

    with (
        patch.object(agents, "recovered", keeping_its_name),
        pytest.raises(Violation, match="is created after"),
    ):
        for seed in range(17, 100):
            chaos.run(seed, "late")


def test_nor_does_it_count_if_the_host_is_installed_afresh_with_other_sources(monkeypatch):
    sim, copy = printing(True)
    agent, scanned = sim.agents["hv1"], AgentCore.scanned
    monkeypatch.setattr(
        AgentCore, "scanned", lambda core, scan, *rest: scanned(core, replace(scan, sources="fewer"), *rest)
    )
    lose_folders(sim, agent.disk, "emptied")
    restore(sim, copy)
    assert sim.world.state.history.forgetful == {"hv1"}
