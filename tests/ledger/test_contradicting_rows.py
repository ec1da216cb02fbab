"""See journal/bugs/second-row-drops-kept-back.md."""

from functools import reduce
from itertools import permutations

import pytest

from rollcall.model.rows import HostRow, SubnetRow
from rollcall.model.tables import make_row, spread
from rollcall.replica.facts.backup.contradictions import allowed, safer_host, safer_subnet
from rollcall.replica.facts.fleet import ranges

LIMITS = [
    {},
    {"kept_back": "10.0.0.1-10.0.0.4"},
    {"kept_back": "10.0.0.250 10.0.1.0/28"},
    spread("kept_back", " ".join(f"10.0.{n // 100}.{2 * (n % 100)}" for n in range(1000, 2500))),
    {"gateway_ip": "10.0.0.9"},
    {"gateways": "10.0.0.10 10.0.0.11"},
    {"allocation_pools": "10.0.0.2-10.0.200.0"},
]


def offered(row):
    gateways = [ranges.pool(ip) for ip in ranges.gateways(row)]
    return ranges.without(allowed(row), ranges.united([*ranges.kept_back(row), *gateways]))


def test_a_subnet_offers_only_what_each_of_its_rows_does():
    subnet = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16"}
    for rows in permutations([SubnetRow._make(make_row("subnets", subnet | limits)) for limits in LIMITS], 3):
        assert offered(reduce(safer_subnet, rows)) == reduce(ranges.common, map(offered, rows))


@pytest.mark.parametrize("order", [1, -1])
def test_a_host_has_the_roles_of_all_its_rows(order):
    rows = [HostRow._make(make_row("hosts", {"host": "a", "roles": role})) for role in ("hypervisor", "storage")]
    assert ranges.listed(safer_host(*rows[::order]), "roles") == ["hypervisor", "storage"]
