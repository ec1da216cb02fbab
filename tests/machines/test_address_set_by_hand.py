"""A guest has given itself a second address, which no definition, filter or lease names."""

from dataclasses import replace

import pytest

from tests.machines.test_unseen import A, cloud, is_given, plug, read, switch

BY_HAND = "10.1.0.99"
INVISIBLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/address-set-by-hand.md")


@pytest.mark.parametrize(
    "arp_cache", [{A.mac: [BY_HAND]}, pytest.param({}, marks=INVISIBLE)], ids=["its host has heard it", "it is quiet"]
)
def test_it_is_not_given_out(arp_cache):
    unfiltered = switch(replace(plug(A.tap, A), allowed=set()))
    desk = cloud(read(A.xml(version=None), replace(unfiltered, neighbours=arp_cache)))
    assert not is_given(desk, ip=BY_HAND)
