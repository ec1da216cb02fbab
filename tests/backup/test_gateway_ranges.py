"""See journal/bugs/spaced-gateway-range.md."""

import pytest

from rollcall.model.errors import BadInput
from rollcall.model.gateways import read_gateways


@pytest.mark.parametrize("sign", ["-", " - ", " \u2013 ", " to ", " TO ", " through ", " .. ", "..", "~", "/", " / "])
def test_a_range_is_refused(sign):
    with pytest.raises(BadInput):
        read_gateways(f"10.1.0.1{sign}10.1.0.3")


@pytest.mark.parametrize("sign", [" ", ", ", ";", "/24 ", " and "])
def test_a_list_is_read(sign):
    assert read_gateways(f"10.1.0.1{sign}10.1.0.3") == ["10.1.0.1", "10.1.0.3"]
