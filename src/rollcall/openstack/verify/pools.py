"""Subnet pools, which count as taken only the subnets that name them. No machine shows those, so the dump is asked."""

from collections.abc import Iterator
from ipaddress import ip_network

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns
from rollcall.openstack.verify.owners import Owners


def offered_again(work: Work, dumped: Owners) -> Iterator[str]:
    """Yield each subnet whose range a pool could give to another, unless the dump already had it so."""
    neutron = work.databases.one("neutron")
    before, subnets = dumped.get((neutron.name, schema.Subnet.table), {}), list(neutron.rows(schema.Subnet))
    pools = {row.id for row in neutron.rows(columns.SubnetPool) if row.max_prefixlen != "0"}
    if not pools:
        return
    ours = [(row.subnetpool_id, row.cidr) for row in subnets if row.subnetpool_id in pools]
    offered, taken = (
        {(pool, ip_network(cidr, strict=False)) for pool, cidr in each if pool in pools}
        for each in (((row.subnetpool_id, row.cidr) for row in neutron.rows(schema.PoolPrefix)), ours)
    )
    around = {(pool, cidr.supernet(steps)) for pool, cidr in offered - taken for steps in range(cidr.prefixlen + 1)}
    for row in (each for each in subnets if before.get(each.id) != (each.subnetpool_id,)):
        cidr = ip_network(row.cidr, strict=False)
        wider = [cidr.supernet(steps) for steps in range(cidr.prefixlen + 1)]
        for pool in sorted(pools):
            places = [(pool, each) for each in wider]
            if taken.isdisjoint(places) and ((pool, cidr) in around or not offered.isdisjoint(places)):
                yield f"subnet {row.id}: subnet pool {pool} counts {row.cidr} as free"
