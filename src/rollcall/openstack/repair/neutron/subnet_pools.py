"""The prefixes that neutron's subnet pools must not give out.

A pool counts as taken only the subnets that name it, and no machine shows whether a newer one did. A guess
would put the subnet in the pool's address scope, and so change how it is routed. So its range is moved to a pool that
no project sees, which is also how a later repair finds it.
"""

import ipaddress
from bisect import bisect_right
from collections.abc import Iterable
from itertools import chain

from rollcall.backup.openstack import schema
from rollcall.openstack.ovn.recorded import grouped
from rollcall.openstack.repair.neutron.networks import Networks, Range, delete_resource, insert_resource
from rollcall.openstack.repair.work import Topic, Work, derived_id

Spans = list[tuple[int, int]]  # Each from its first address up to the one after its last. Sorted, and none touch.


def withhold_prefixes(work: Work, networks: Networks) -> None:
    """Comes when every subnet is known."""
    neutron = work.databases.one("neutron")
    pools = {row.id: row for row in neutron.rows(schema.SubnetPool)}
    if not pools:
        return
    prefixes = grouped(neutron.rows(schema.PoolPrefix), lambda row: row.subnetpool_id)
    dumped = {row.id: row for row in neutron.rows(schema.Subnet)}
    subnets, strays = list(chain.from_iterable(networks.subnets.values())), _in_no_subnet(work, networks)
    for pool in map(pools.__getitem__, sorted(pools.keys() - set(map(_store, pools)))):
        version = int(pool.ip_version)
        offered, withheld = (
            _spans(ipaddress.ip_network(row.cidr, strict=False) for row in prefixes[each])
            for each in (pool.id, _store(pool.id))
        )
        taken, unsure = [], [each for each in networks.lost if each.version == version]
        for subnet in (each for each in subnets if each.range.version == version):
            row = dumped.get(subnet.id)
            if row and row.subnetpool_id == pool.id:
                taken.append(subnet.range)
            elif not row or (not row.subnetpool_id and _within(_spans([subnet.range]), withheld)):
                unsure.append(subnet.range)
        # The pool gives no larger range than this.
        around = (f"{ip}/{pool.min_prefixlen}" for ip in strays if (":" in ip) == (version == 6))
        unsure += [ipaddress.ip_network(cidr, strict=False) for cidr in around]
        whole = _joined(offered + withheld)
        is_blind = work.evidence.has_blind_spot and not work.is_all_in_ovn
        held = _without(whole if is_blind else _within(whole, _spans(unsure)), _spans(taken))
        if (held, _without(whole, held)) != (withheld, offered):
            work.script.about(f"The prefixes of subnet pool {pool.id}")
            _write(networks, pool, _without(whole, held), held, has_store=_store(pool.id) in pools)
        if held:
            work.note(Topic.PREFIXES, f"{', '.join(_cidrs(held, pool))} of subnet pool {pool.id}")
        elif withheld:
            work.note(Topic.LIFTED, f"the prefixes of subnet pool {pool.id}")


def _in_no_subnet(work: Work, networks: Networks) -> set[str]:
    """Without OVN, only its guests' addresses show a newer subnet that has no DHCP."""
    ports = work.evidence.ports
    claimed = (each for each in work.evidence.addresses if each.claimed and each.port in ports)
    placed = ((ports[each.port]["network"], each.ip) for each in claimed)
    return {ip for network, ip in placed if network and not networks.subnet_of(network, ip)}


def _store(pool: str) -> str:
    return derived_id("withheld", pool)


def _write(networks: Networks, pool: schema.SubnetPool, offered: Spans, held: Spans, *, has_store: bool) -> None:
    sql, store = networks.sql, _store(pool.id)
    if held and not has_store:
        lengths = dict.fromkeys(("default_prefixlen", "min_prefixlen", "max_prefixlen"), 0)  # No request fits.
        row = {"id": store, "name": f"withheld-{pool.id}", "project_id": "", "ip_version": int(pool.ip_version)}
        insert_resource(sql, "subnetpools", {**row, **lengths, "shared": 0}, networks.revision)
    for each, spans in ((pool.id, offered), (store, held)):
        sql.delete("subnetpoolprefixes", {"subnetpool_id": each})
        for cidr in _cidrs(spans, pool):
            sql.insert("subnetpoolprefixes", {"subnetpool_id": each, "cidr": cidr})
    if has_store and not held:
        delete_resource(sql, "subnetpools", store)


def _cidrs(spans: Spans, pool: schema.SubnetPool) -> list[str]:
    size = 4 if pool.ip_version == "4" else 16
    ends = ([ipaddress.ip_address(number.to_bytes(size)) for number in (start, end - 1)] for start, end in spans)
    return [str(cidr) for first, last in ends for cidr in ipaddress.summarize_address_range(first, last)]


def _spans(ranges: Iterable[Range]) -> Spans:
    return _joined([(int(each.network_address), int(each.broadcast_address) + 1) for each in ranges])


def _joined(spans: Spans) -> Spans:
    found: Spans = []
    for start, end in sorted(spans):
        if found and start <= found[-1][1]:
            found[-1] = found[-1][0], max(end, found[-1][1])
        else:
            found.append((start, end))
    return found


def _without(spans: Spans, holes: Spans) -> Spans:
    found = []
    for first, end in spans:
        start, index = first, bisect_right(holes, first, key=lambda hole: hole[1])
        while index < len(holes) and holes[index][0] < end:
            found.append((start, holes[index][0]))
            start, index = holes[index][1], index + 1
        found.append((start, end))
    return [(start, end) for start, end in found if start < end]


def _within(spans: Spans, others: Spans) -> Spans:
    return _without(spans, _without(spans, others))
