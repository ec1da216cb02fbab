"""Plays each trap on real processes. Both its own expectations and the drill's checker judge the run."""

import inspect

import pytest

from tests.traps import addresses, flights, places, shapes
from tests.traps.ground import Ground

TRAPS = {
    name: lay
    for module in (places, addresses, flights, shapes)
    for name, lay in inspect.getmembers(module, inspect.isfunction)
    if lay.__module__ == module.__name__ and not name.startswith("_")
}


@pytest.mark.parametrize("name", TRAPS)
def test_trap(name, tmp_path):
    ground = Ground()
    TRAPS[name](ground)
    faults = ground.run(tmp_path)
    assert not faults, "\n".join(faults)
