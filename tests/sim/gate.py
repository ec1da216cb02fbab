"""Finds a seed that catches each mutation: `python -m tests.sim.gate [RULE...]`. It prints lines for `catches.py`."""

import argparse
import gc
from functools import partial
from multiprocessing import Pool

from tests.sim import chaos
from tests.sim.mutations import ALL, without
from tests.sim.owed import Violation


def breach_without(rule, profile, seed):
    """Of no known cause. A crash is none, and nor is a breach of a seed that fails with the rule too."""
    try:
        with without(rule):
            chaos.run(seed, profile)
    except Violation as violation:
        chaos.run(seed, profile)
        return violation
    return None


def _search(options, rule):
    for seed in range(options.first, options.first + options.seeds):
        for profile in options.profiles:
            try:
                if violation := breach_without(rule, profile, seed):
                    return f'    "{rule}": ("{profile}", {seed}),  # {violation.promise}'
            except Exception as error:
                print(f"    # {rule}: {profile} {seed} raises {error!r}"[:200], flush=True)
    return f"    # {rule}: none"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", metavar="RULE")
    parser.add_argument("--profiles", nargs="+", default=["short", "medium", "corners", "restores"])
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=50, help="of each profile")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    gc.freeze()
    gc.set_threshold(100_000)
    with Pool(arguments.processes) as pool:
        for line in pool.imap_unordered(partial(_search, arguments), arguments.rules or ALL):
            print(line, flush=True)
