"""Runs many seeds: `python -m tests.sim.mass PROFILE FIRST COUNT [--processes N]`. One seed shows its traceback.

With `mix` as the profile, each seed's number decides its profile.
"""

import argparse
import gc
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from tests.sim import chaos
from tests.sim.profiles import CORNERS
from tests.sim.story import tell

MIX = ["medium"] * 7 + ["losses"] * 5 + ["close"] * 3 + ["short"] * 2 + ["long"] * 2 + ["tiny"]


def profile_of(options, seed):
    return MIX[seed % len(MIX)] if options.profile == "mix" else options.profile


def outcome(options, seed):
    while options.pause_while and options.pause_while.exists():
        time.sleep(1)
    began, profile = time.process_time(), profile_of(options, seed)
    try:
        sim = chaos.run(seed, profile, options.without)
        counts = sim.counts + Counter({"simulated ms": round(1000 * sim.clock.now)})
    except Exception as error:
        print(f"{profile} seed {seed}: {error!r}"[:500] + "\n", end="", flush=True)
        counts = Counter(failed=1)
    return counts + Counter({"seeds": 1, f"{profile} seeds": 1, "CPU ms": round(1000 * (time.process_time() - began))})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=[*chaos.PROFILES, "mix"])
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop after this long")
    parser.add_argument("--pause-while", type=Path, help="wait between seeds while this file exists")
    parser.add_argument("--without", nargs="+", default=(), choices=CORNERS, metavar="KIND", help="never draw these")
    parser.add_argument("--story", metavar="VM", help="for one seed: print what happens to this VM, and how it reads")
    options = parser.parse_args()
    if options.story:
        profile = chaos.PROFILES[profile_of(options, options.first)]
        return tell(chaos.Chaos(options.first, profile, options.without), options.story)
    if options.count == 1:
        return print(dict(chaos.run(options.first, profile_of(options, options.first), options.without).counts))
    gc.freeze()
    gc.set_threshold(100_000)
    totals, deadline = Counter(), time.monotonic() + options.seconds
    with Pool(options.processes) as pool:
        for counts in pool.imap_unordered(
            partial(outcome, options), range(options.first, options.first + options.count)
        ):
            totals.update(counts)
            if totals["seeds"] % 2000 == 0:
                print(f"{totals['seeds']} seeds, {totals['failed']} failed", flush=True)
            if time.monotonic() > deadline:
                break
    print(dict(sorted(totals.items())))
    print(f"{totals['seeds']} seeds, {totals['failed']} failed, {totals['CPU ms'] / 1000:.0f} s of CPU")
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main()
