"""Listing the scopes should cost as much as there are subnets, not pairs of them."""

import pytest

from rollcall.replica.facts.fleet import ranges
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import merged, rows
from tests.ledger.test_addresses import cloud, described, guest


def extents_read(count, witness, monkeypatch):
    """So many subnets state network n, and its ports hold addresses under as many that state others."""
    ours = [{"subnet": f"s{n}", "network": "n", "cidr": f"10.0.{n}.0/24"} for n in range(count)]
    others = [{"subnet": f"t{n}", "network": f"m{n}", "cidr": f"11.0.{n}.0/24"} for n in range(count)]
    held = [
        {"subnet": f"t{n}", "ip": f"11.0.{n}.9", "port": f"v{n}-port", "host": "a", "witness": witness}
        for n in range(count)
    ]
    guests = [guest(f"v{n}", "a", row["subnet"], row["ip"]) | rows(ips=[row]) for n, row in enumerate(held)]
    desk, calls, extent = cloud(described(*ours, *others), a=merged(*guests)), [], ranges.extent
    with monkeypatch.context() as patch:
        patch.setattr(ranges, "extent", lambda row: calls.append(row) or extent(row))
        list(Scopes(desk.world).all())
    return len(calls)


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/many-stray-subnets.md")


@pytest.mark.parametrize("witness", ["true", pytest.param("", marks=OPEN)])
def test_four_times_the_subnets_take_about_four_times_the_work(witness, monkeypatch):
    assert extents_read(40, witness, monkeypatch) <= 6 * extents_read(10, witness, monkeypatch)
