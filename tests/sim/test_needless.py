"""Safe answers can be useless. These ceilings leave room for chance, and a better rule may lower them."""

from collections import Counter
from unittest.mock import patch

from rollcall.model.views import Problem
from rollcall.replica.decide.planner import Planner
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts import entries
from tests.sim import chaos, needless
from tests.sim.recovery import Recovery

CEILINGS = {
    "plain requests not granted": 0.2,
    "plain requests not granted, with no host silent": 0.16,
    "repeats not told of their VM": 0.8,
    "unknown reads": 0.45,
    "unknown reads, with no host silent": 0.28,
    "VMs that had to be abandoned": 0.4,
}


def too_many(seeds):
    counts = sum((chaos.run(seed, "restores").counts for seed in seeds), Counter())
    assert all(counts[whole] for whole in needless.FIGURES.values())
    return {figure: share for figure, share in needless.shares(counts).items() if share > CEILINGS[figure]}


def test_few_answers_are_needless():
    assert too_many(range(100, 124)) == {}


def test_a_store_that_grants_little_after_a_cold_start_fails():
    """It is safe, so only the ceilings catch it."""

    def plan(self, world, now, original=Planner.plan):
        wary = now < self._began_at + 8 and world.state.gaps.cold > 1
        return [
            refused(each) if wary and isinstance(each, entries.Reserve) else each for each in original(self, world, now)
        ]

    def refused(entry):
        return entries.Refuse(entry.vm, entry.asked, entry.tries, Problem(code="too-soon", message="Too soon."))

    with (
        patch.object(Planner, "plan", plan),
        patch.object(jobs, "try_choices", lambda world: None),
        patch.object(Recovery, "_provision_once_more"),
    ):
        assert "plain requests not granted" in too_many(range(100, 106))
