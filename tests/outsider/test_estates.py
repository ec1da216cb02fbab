"""Plays hand-written estates through `rollcall drill`. The quick ones by default; all with ROLLCALL_ALL_ESTATES=1."""

import inspect
import os

import pytest

from tests.outsider import corners, evidence, lookalikes, outages, records, replicas
from tests.outsider.cloud import slow
from tests.outsider.estate import Estate
from tests.outsider.journeys import Journeys

ESTATES = {
    name: write
    for module in (records, outages, replicas, corners, evidence, lookalikes)
    for name, write in inspect.getmembers(module, inspect.isfunction)
    if write.__module__ == module.__name__ and not name.startswith("_")
}
QUICK = [
    "stale_backup",
    "conflicts",
    "nearly_full",
    "dark_rack",
    "named_by_a_cable",
    "moved_and_dark",
    "host_only_in_a_backup_vm",
    "rack_of_the_backup_is_gone",
    "the_map_changes",
    "every_disk_rolled_back_then_advanced",
]


@pytest.mark.parametrize("name", ESTATES if os.environ.get("ROLLCALL_ALL_ESTATES") else QUICK)
def test_estate(name, tmp_path):
    estate = Estate()
    ESTATES[name](estate)
    faults = estate.run(tmp_path)
    assert not faults, "\n".join(faults)


@slow
@pytest.mark.parametrize("seed", [5, 10])
def test_journeys(seed, tmp_path):
    faults = Journeys(seed).run(tmp_path)
    assert not faults, "\n".join(faults)
