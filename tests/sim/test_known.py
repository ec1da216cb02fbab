"""Each known issue that random seeds reach is an expected failure. When one is fixed, its cause leaves `known.py`."""

import sys
from pathlib import Path

import pytest

from rollcall.replica import decide, rules
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.facts import Facts
from rollcall.replica.ledger.apply import apply
from rollcall.replica.rules.world import World
from tests.sim import chaos
from tests.sim.catches import SHOWS

TRIES = 150  # A change to the product shifts the timing of every seed, so others are tried too.


class KnownIssue(Exception):
    """Any other breach fails the test."""


def expected(cause):
    return pytest.mark.xfail(strict=True, raises=KnownIssue, reason=f"journal/bugs/{cause}.md")


@pytest.mark.parametrize("cause", [pytest.param(cause, marks=expected(cause)) for cause in SHOWS])
def test_no_seed_breaks_a_promise_by(cause):
    profile, *pinned = SHOWS[cause]
    for seed in (*pinned, *range(TRIES)):
        if violation := chaos.run(seed, profile).breaches.get(cause):
            raise KnownIssue(f"{profile} {seed}: {violation}")


def test_each_cause_is_written_up():
    assert [cause for cause in SHOWS if not (Path(__file__).parents[2] / f"journal/bugs/{cause}.md").exists()] == []


def test_applying_a_log_calls_no_rule():
    """Bare facts, with no rule's cache beside them, come to the state that a whole replica has."""
    log = [entry for _, entry in sorted(chaos.run(0, "restores").promises.log.items())]
    folders, facts, called = tuple(str(Path(each.__file__).parent) for each in (rules, decide)), Facts(), set()
    sys.setprofile(lambda frame, *_: called.add(frame.f_code))
    try:
        for entry in log:
            apply(facts, entry)
    finally:
        sys.setprofile(None)
    assert sorted(code.co_qualname for code in called if code.co_filename.startswith(folders)) == []
    world = World()
    for entry in log:
        follow(world, entry)
        world.judge()
    assert facts.state.requests.created and facts.state == world.state
