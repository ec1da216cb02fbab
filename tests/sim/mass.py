"""Runs many seeds: `python -m tests.sim.mass PROFILE FIRST COUNT`. It prints the breaches by cause, and the needless
answers. One seed shows its traceback.

FIRST may be `fresh`, for seeds that are drawn at random. With `mix` as the profile, each seed's number decides it.
"""

import argparse
import gc
import secrets
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from tests.sim import chaos, needless
from tests.sim.mutations import ALL, without
from tests.sim.profiles import CORNERS, PROFILES, RESTORES
from tests.sim.story import tell

MIX = ["medium"] * 7 + ["losses"] * 5 + ["close"] * 3 + ["short"] * 2 + ["long"] * 2 + ["tiny"]
MIX += ["restores"] * 12 + ["aborts"] * 3 + ["corners"] * 3 + ["dense"] * 3 + ["stalls"] * 2 + ["delays", "hiccups"]
MIX += ["interruptions"] * 2 + ["bookings"] * 3 + ["standby"] * 2
NEW = "no known cause: "


def profile_of(options, seed):
    return MIX[seed % len(MIX)] if options.profile == "mix" else options.profile


def outcome(options, seed):
    """Its counts, and its breaches by cause. One that is no known issue has ended the run."""
    while options.pause_while and options.pause_while.exists():
        time.sleep(1)
    began, profile = time.process_time(), profile_of(options, seed)
    with without(*options.mutations):
        sim = (run := chaos.Chaos(seed, PROFILES[profile], options.without)).sim
        try:
            run.run()
        except Exception as error:
            print(f"{profile} seed {seed}: {error!r}"[:500] + "\n", end="", flush=True)
            sim.breaches[f"{NEW}{getattr(error, 'promise', type(error).__name__)}"] = error
            sim.counts["failed"] += 1
    spent = {"CPU ms": round(1000 * (time.process_time() - began)), "simulated ms": round(1000 * sim.clock.now)}
    return sim.counts + Counter({"seeds": 1, **spent}), dict.fromkeys(sim.breaches, (profile, seed))


def print_summary(totals, causes):
    print(f"\n{'Cause':40}{'Seeds':>7}  The first")
    for cause, runs in sorted(causes.items(), key=lambda each: -len(each[1])):
        print(f"{cause:40}{len(runs):7}  {', '.join(f'{profile} {seed}' for profile, seed in sorted(runs)[:4])}")
    print("\nNeedless answers")
    for figure, share in needless.shares(totals).items():
        print(f"{figure:50}{totals[figure]:8} of {totals[needless.FIGURES[figure]]:<9}{share:6.1%}")
    cost = f"{totals['rollbacks']} restores, {totals['CPU ms'] / 1000:.0f} s of CPU"
    print(f"\n{totals['seeds']} seeds, {totals['failed']} failed for no known cause, {cost}")


def replay(options):
    with without(*options.mutations):
        run = chaos.Chaos(options.first, PROFILES[profile_of(options, options.first)], options.without)
        if options.story:
            return tell(run, options.story)
        print(dict(run.run().counts))
    for cause, violation in run.sim.breaches.items():
        print(f"{cause}: {violation}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=[*PROFILES, "mix"])
    parser.add_argument("first", type=lambda text: secrets.randbelow(10**12) if text == "fresh" else int(text))
    parser.add_argument("count", type=int)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop after this long")
    parser.add_argument("--pause-while", type=Path, help="wait between seeds while this file exists")
    parser.add_argument(
        "--without", nargs="+", default=(), choices=CORNERS | RESTORES, metavar="KIND", help="never draw these"
    )
    parser.add_argument("--story", metavar="VM", help="for one seed: print what happens to this VM, and how it reads")
    parser.add_argument("--mutations", nargs="+", default=(), choices=ALL, metavar="RULE", help="switch these off")
    parser.add_argument("--strict", action="store_true", help="fail on a known issue too")
    parser.add_argument("--counts", action="store_true", help="print everything that was counted")
    options = parser.parse_args()
    if options.count == 1:
        return replay(options)
    gc.freeze()
    gc.set_threshold(100_000)
    totals, causes, deadline = Counter(), {}, time.monotonic() + options.seconds
    print(f"{options.count} seeds from {options.first}", flush=True)
    with Pool(options.processes) as pool:
        seeds = range(options.first, options.first + options.count)
        for counts, found in pool.imap_unordered(partial(outcome, options), seeds):
            totals.update(counts)
            for cause, run in found.items():
                causes.setdefault(cause, []).append(run)
            if totals["seeds"] % 2000 == 0:
                print(f"{totals['seeds']} seeds, {totals['failed']} failed", flush=True)
            if time.monotonic() > deadline:
                break
    if options.counts:
        print(dict(sorted(totals.items())))
    print_summary(totals, causes)
    sys.exit(bool(causes if options.strict else totals["failed"]))


if __name__ == "__main__":
    main()
