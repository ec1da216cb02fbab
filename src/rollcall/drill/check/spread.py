"""Judges many things on all cores. The verdicts are those that one process would reach, in the same order."""

import gc
import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

from rollcall.drill.check.verdicts import SHOWN_VIOLATIONS, Promise, Tally, Verdict

T = TypeVar("T")
SLICE = 500
MOST_WORKERS = 8  # Each comes to hold its own copy of whatever it touches.
_job: Callable[[int], dict[Promise, Verdict]]


def judge_each(items: Sequence[T], judge: Callable[[T], None], tally: Tally) -> None:
    """`judge` may fill caches, and must leave no other trace than in `tally`."""
    workers = min(len(os.sched_getaffinity(0)), MOST_WORKERS)
    here = SLICE if workers > 1 and len(items) > 3 * SLICE else len(items)
    for item in items[:here]:  # This also builds the indexes that the workers then share.
        judge(item)

    def job(start: int) -> dict[Promise, Verdict]:
        tally.verdicts = Tally().verdicts
        for item in items[start : start + SLICE]:
            judge(item)
        return tally.verdicts

    if starts := range(here, len(items), SLICE):
        with ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), _adopt, (job,)) as pool:
            for verdicts in pool.map(_run, starts):
                for promise, more in verdicts.items():
                    verdict = tally.verdicts[promise]
                    verdict.checked += more.checked
                    verdict.violated += more.violated
                    verdict.violations = (verdict.violations + more.violations)[:SHOWN_VIOLATIONS]


def _adopt(job: Callable[[int], dict[Promise, Verdict]]) -> None:
    global _job
    _job = job
    gc.freeze()


def _run(start: int) -> dict[Promise, Verdict]:
    return _job(start)
