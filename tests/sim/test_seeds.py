"""A fixed set of seeds, which may break a promise only by a known issue. `python -m tests.sim.mass` runs more."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.sim import chaos, replay

# How many, and of how many seeds.
BATCHES = {"tiny": (1, 20), "short": (6, 20), "medium": (6, 6), "long": (3, 2), "losses": (3, 4), "close": (3, 4)}
BATCHES |= {"corners": (3, 6), "restores": (8, 6), "aborts": (3, 6), "dense": (2, 8), "stalls": (2, 20)}
BATCHES |= {"members": (3, 3), "delays": (1, 20), "hiccups": (1, 20)}
BATCHES |= {"standby": (2, 3), "bookings": (3, 5), "interruptions": (1, 10), "returns": (3, 10), "late": (3, 4)}


@pytest.mark.parametrize(("profile", "batch"), [(name, n) for name in BATCHES for n in range(BATCHES[name][0])])
def test_every_promise_holds_and_everything_recovers(profile, batch):
    size = BATCHES[profile][1]
    for seed in range(batch * size, (batch + 1) * size):
        chaos.run(seed, profile)


def under_hash_seed(value, *arguments):
    environment = os.environ | {"PYTHONHASHSEED": value}
    return subprocess.check_output([sys.executable, *arguments], cwd=Path(__file__).parents[2], env=environment)


def test_a_seed_replays_exactly_whatever_the_hash_seed():
    script = "from tests.sim.chaos import run; print([run(*each).promises.trace.hexdigest() for each in %s])"
    script %= [(n, "medium") for n in range(7)] + [(n, "restores") for n in range(2)]
    assert under_hash_seed("1", "-c", script) == under_hash_seed("2", "-c", script)


def test_one_log_gives_one_ledger_whatever_the_hash_seed(tmp_path):
    """Each replica is a process with a hash seed of its own."""
    replay.save([(seed, profile) for profile in ("medium", "losses", "close") for seed in range(3)], tmp_path / "logs")
    first, second = (under_hash_seed(value, "-m", "tests.sim.replay", tmp_path / "logs") for value in ("1", "2"))
    assert first and first.splitlines() == second.splitlines()
