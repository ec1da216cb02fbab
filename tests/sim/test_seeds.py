"""A fixed set of seeds. `python -m tests.sim.mass` runs more."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.sim import chaos

# How many, and of how many seeds.
BATCHES = {"tiny": (1, 20), "short": (6, 20), "medium": (6, 6), "long": (3, 2), "losses": (3, 4), "lobby": (3, 4)}


@pytest.mark.parametrize(("profile", "batch"), [(name, n) for name in BATCHES for n in range(BATCHES[name][0])])
def test_every_promise_holds_and_everything_recovers(profile, batch):
    size = BATCHES[profile][1]
    for seed in range(batch * size, (batch + 1) * size):
        chaos.run(seed, profile)


def test_a_vm_that_leaves_one_host_twice_across_a_new_generation_stays_moving():
    chaos.run(9610304, "losses")


@pytest.mark.parametrize("seed", [9830687, 9830703])
def test_a_migration_repeated_within_one_generation_leaves_no_deleted_vm_moving(seed):
    chaos.run(seed, "losses")


def test_a_deletion_is_told_again_to_a_store_that_was_rolled_back_to_the_same_rows():
    chaos.run(9840479, "losses")


def test_an_address_that_is_unbound_while_in_use_and_then_moves_does_not_read_reserved():
    chaos.run(9850258, "losses")


def test_a_migration_repeated_in_the_place_of_a_clone_leaves_no_deleted_vm_moving():
    chaos.run(10000340, "long")


@pytest.mark.parametrize(
    ("seed", "profile"),
    [
        pytest.param(10010901, "long", id="repeated after a wrong clock had its first telling trimmed"),
        pytest.param(10011775, "long", id="repeated by an agent whose first scan was empty"),
        pytest.param(10020074, "lobby", id="lost in a rollback that left the same rows"),
    ],
)
def test_a_migration_that_is_told_late_leaves_no_deleted_vm_moving(seed, profile):
    chaos.run(seed, profile)


def test_a_seed_replays_exactly_whatever_the_hash_seed():
    script = "from tests.sim.chaos import run; print([run(n, 'medium').promises.trace.hexdigest() for n in range(7)])"
    traces = {
        subprocess.check_output(
            [sys.executable, "-c", script], cwd=Path(__file__).parents[2], env=os.environ | {"PYTHONHASHSEED": value}
        )
        for value in ("1", "2")
    }
    assert len(traces) == 1
