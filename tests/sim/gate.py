"""Finds the seeds of `catches.py` again, and writes them there: `python -m tests.sim.gate [RULE...]`.

It tries each one's present seed first, and then those that follow, as the tests do.
"""

import argparse
import gc
import sys
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from tests.sim import catches, chaos
from tests.sim.mutations import ALL, without
from tests.sim.owed import Violation

PINNED = catches.CATCHES | catches.SHOWS


def breach_without(rule, profile, seed):
    """Of no known cause. A crash is none, and nor is a breach of a seed that fails with the rule too."""
    try:
        with without(rule):
            chaos.run(seed, profile)
    except Violation as violation:
        chaos.run(seed, profile)
        return violation
    return None


def _search(tries, name):
    profile, first = PINNED[name]
    for seed in range(first, first + tries):
        try:
            if breach_without(name, profile, seed) if name in ALL else name in chaos.run(seed, profile).breaches:
                return name, seed
        except Exception as error:
            print(f"{name}: {profile} {seed} raises {error!r}"[:300], flush=True)
    return name, None


def _pin(name, seed):
    (profile, old), path = PINNED[name], Path(catches.__file__)
    path.write_text(path.read_text().replace(*(f'"{name}": ("{profile}", {each})' for each in (old, seed))))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", metavar="RULE")
    parser.add_argument("--seeds", type=int, default=400, help="to try for each rule")
    parser.add_argument("--processes", type=int)
    options, missed = parser.parse_args(), []
    gc.freeze()
    gc.set_threshold(100_000)
    with Pool(options.processes) as pool:
        for name, seed in pool.imap_unordered(partial(_search, options.seeds), options.rules or PINNED):
            if seed is None:
                missed.append(name)
            elif seed != PINNED[name][1]:
                print(f"{name}: from {PINNED[name][1]} to {seed}", flush=True)
                _pin(name, seed)
    sys.exit(f"No seed shows: {missed}" if missed else 0)


if __name__ == "__main__":
    main()
