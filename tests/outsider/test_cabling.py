import inspect

import pytest

from tests.outsider import cabling
from tests.outsider.estate import Estate

ESTATES = [
    name
    for name, write in inspect.getmembers(cabling, inspect.isfunction)
    if write.__module__ == cabling.__name__ and not name.startswith("_")
]


@pytest.mark.parametrize("name", ESTATES)
def test_estate(name, tmp_path):
    estate = Estate()
    getattr(cabling, name)(estate)
    faults = estate.run(tmp_path)
    assert not faults, "\n".join(faults)
