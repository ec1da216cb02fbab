"""Work on several cores. The estate is too large to send, so the workers inherit it."""

import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

_inherited = {}


def cores():
    return len(os.sched_getaffinity(0))


def in_forks(function, items):
    _inherited.update(function=function, items=items)
    with ProcessPoolExecutor(min(cores(), len(items), 8), get_context("fork")) as pool:
        return list(pool.map(_call, range(len(items))))


def _call(place):
    return _inherited["function"](_inherited["items"][place])
