"""Each known issue that random seeds reach is an expected failure. When one is fixed, its cause leaves `known.py`."""

import sys
from pathlib import Path

import pytest

from rollcall.replica import rules
from tests.sim import chaos
from tests.sim.reader import Witness

# Seeds that have shown it. A change to the product shifts the timing of every seed, so others are tried too.
SEEDS = {
    "address-of-a-lost-flight": ("restores", 1),
    "wiped-host-hides-a-restore": ("restores", 10, 55, 923373753218, 923373753231),
    "evidence-lost": ("restores", 4),
    "passes-for-a-deletion": ("aborts", 6),
    "deleted-after-an-abort": ("aborts", 0),
    "change-shows-late": ("stalls", 24),
    "named-host-shows-late": ("stalls", 0),
    "unsaved-change-shows-late": ("stalls", 58, 86, 51),
}
TRIES = 150


class KnownIssue(Exception):
    """Any other breach fails the test."""


def expected(cause):
    return pytest.mark.xfail(strict=True, raises=KnownIssue, reason=f"journal/bugs/{cause}.md")


@pytest.mark.parametrize("cause", [pytest.param(cause, marks=expected(cause)) for cause in SEEDS])
def test_no_seed_breaks_a_promise_by(cause):
    profile, *pinned = SEEDS[cause]
    for seed in (*pinned, *range(TRIES)):
        if violation := chaos.run(seed, profile).breaches.get(cause):
            raise KnownIssue(f"{profile} {seed}: {violation}")


def test_each_cause_is_written_up():
    assert [cause for cause in SEEDS if not (Path(__file__).parents[2] / f"journal/bugs/{cause}.md").exists()] == []


@expected("apply-calls-rules")
def test_applying_a_log_calls_no_rule():
    log = [entry for _, entry in sorted(chaos.run(0, "restores").promises.log.items())]
    folder, witness, called = str(Path(rules.__file__).parent), Witness(), set()
    sys.setprofile(lambda frame, *_: called.add(frame.f_code))
    try:
        witness.follow(log)
    finally:
        sys.setprofile(None)
    if names := sorted(code.co_qualname for code in called if code.co_filename.startswith(folder)):
        raise KnownIssue(f"{len(names)} functions, such as {names[:5]}")
