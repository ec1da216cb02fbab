"""Billing reads the feed in small pages, each at another replica, while the other mixes' faults and restores go on."""

from collections import Counter
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollcall.model.errors import Refused
from rollcall.model.feed import FeedQuery
from rollcall.replica.decide import history
from rollcall.replica.queries import feed
from rollcall.replica.rules import missing
from tests.ledger.billing import Billing, listing
from tests.sim.chaos import Chaos
from tests.sim.owed import Violation
from tests.sim.profiles import PROFILES


class Follower:
    def __init__(self, sim, seed):
        self.sim, self.random, self.reader, self.history = sim, Random(seed), Billing(), None
        self._follow, sim.promises.answers.follow = sim.promises.answers.follow, self._check_deletions
        sim.clock.after(0.5, self._poll)

    def _poll(self):
        self.sim.clients.look(lambda reader: self._read(reader._world))
        self.sim.clock.after(self.random.choice([0.05, 0.1, 0.3, 1]), self._poll)

    def _read(self, world):
        counts, reader, now = self.sim.counts, self.reader, self.sim.promises.history
        if reader.cursor and int(reader.cursor.split("-")[1]) > world.state.index and now is self.history:
            return  # This read began before the last one ended.
        reader.limit = self.random.choice([1, 2, 5, 100])
        try:
            page = reader.step(world)
        except Refused as refusal:
            counts[refusal.code] += 1
            if refusal.code == "history-replaced" and not (now.parent or counts["overrides"]):
                raise Violation("feed", "its history is said to be replaced, but nothing was lost") from refusal
            self.reader = Billing()
            return
        self.history = now
        counts.update(f"told {change.state}" for change in page.changes)
        if not page.more:
            counts["feeds compared"] += 1
            if reader.vms != listing(world):
                raise Violation("feed", f"at {world.state.index} it gives {reader.vms}, and a listing {listing(world)}")

    def see_a_deletion(self):
        """A seed's own story need have none. One in the recovered cloud must be told."""
        sim = self.sim
        for vm, box in [each for each in sim.plane.settled_vms() if self._has_had_one_place(each[0])][:1]:
            self._await_another("feeds compared")
            sim.plane.delete(vm, box)
            self._await_another("told deleted")

    def _has_had_one_place(self, vm):
        truth = self.sim.truth
        return len(truth.lives["vms", (vm,)].holders) == 1 and not truth.ends.get(vm)

    def _await_another(self, counted):
        before = self.sim.counts[counted]
        self.sim.wait(f"the feed: {counted}", lambda: self.sim.counts[counted] > before)

    def _check_deletions(self, committed):
        """Against the truth, as soon as each can be read."""
        answers = self.sim.promises.answers
        before = answers.index
        self._follow(committed)
        world = answers.reader()._world
        if world.missing.premises and before >= max(missing.oldest(world), answers._hidden_until):
            cursor = feed.cursors.spell(world, feed.Cursor(before))
            for change in {each.vm: each for each in feed.page(world, FeedQuery(cursor=cursor)).changes}.values():
                if change.state in ("deleted", "absent") and answers.owed.is_owed(name := ("vms", (change.vm,))):
                    self.sim.breach("absence", f"billing is told of {replace(change, addresses=[])}", thing=name)


def run(seed, profile):
    chaos = Chaos(seed, PROFILES[profile])
    chaos.limits += [(history, "KEPT_ROWS", 100_000)] * (seed % 2)
    follower = Follower(chaos.sim, seed)
    chaos.run()
    chaos.sim.counts["told deleted in its own story"] = chaos.sim.counts["told deleted"]
    follower.see_a_deletion()
    return chaos.sim.counts


@pytest.mark.parametrize("profile", ["medium", "losses", "corners", "restores"])
def test_a_listing_and_the_feed_equal_a_later_listing(profile):
    counts = sum((run(seed, profile) for seed in range(4)), Counter())
    assert counts["feeds compared"] and counts["told unknown"] and counts["told deleted"]
    assert counts["told deleted in its own story"] or profile in ("medium", "corners")  # These delete few VMs.
    assert counts["history-replaced"] or profile != "restores"


def test_the_seeds_notice_a_deletion_that_has_no_proof():
    def close_all(world):
        for vm in list(world.missing.disappearances):
            missing._close(world, vm)

    with patch.object(missing, "_judge_some", close_all), pytest.raises(Violation, match="billing is told"):
        for seed in range(4):
            run(seed, "losses")
