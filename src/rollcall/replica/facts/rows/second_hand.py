"""An address from nova's metadata, or from an agent's memory of a stopped VM, is second-hand: neither shows a
renumbering. While DHCP gives that card another address in its place, the claim is only a hold.

See journal/bugs/metadata-address-reads-live.md.
"""

import contextlib
from collections.abc import Iterator, Mapping
from ipaddress import ip_address, ip_network

import numpy as np

from rollcall.model.rows import IpRow, PortRow
from rollcall.model.tables import row_fields, unpack_attributes
from rollcall.replica.columns.column import Column, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, mix
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.chains import Flags, Layer, distinct, under
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.macs import leased_to
from rollcall.replica.facts.rows.ordered import is_ordered
from rollcall.replica.facts.rows.reported import CLAIM, CURRENT, WITNESS

_EUI_64 = b"\xff\xfe"


def is_outdated(claim: Claim[IpRow]) -> bool:
    """Returns whether its host claims the address, though by DHCP's word the row counts only as a hold."""
    return claim.role == "witness" and not (
        "witness" in unpack_attributes(claim.row.attributes) or is_ordered(claim.row)
    )


def lessees(facts: Facts, entry: Claim[IpRow]) -> list[Claim[PortRow]]:
    """Returns the ports for which this row counts, if it is an entry of DHCP's: its host has no better word on them."""
    if entry.ending or entry.row.port or not (servers(facts) and (mac := leased_to(entry.row.attributes))):
        return []
    claims = facts.claims
    network = _own(claims, "subnets", entry.source, entry.row.subnet).get("network")
    ports = claims.at("ports", sorted(facts.macs.find("ports", hash_keys([(mac,)])).rows.tolist()))
    return [port for port in ports if port.row.network == network and _is_second_hand(claims, port)]


def may_have_lessees(facts: Facts, rows: Numbers) -> Numbers:
    """Returns the places of all of these rows for which `lessees` finds a port, and perhaps of more."""
    if not servers(facts):
        return rows[:0]
    named = np.flatnonzero((macs := facts.macs.of("ips", rows)) != np.uint64(BLANK))
    return named[np.unique(facts.macs.find("ports", macs[named]).at)]


@contextlib.contextmanager
def following(facts: Facts, source: Source) -> Iterator[None]:
    """Updates the roles of second-hand addresses after the block. Put it around every change of this source's rows."""
    claims, was_needed = facts.claims, bool(servers(facts))
    before = _served(facts, source)
    yield
    if not (was_needed or servers(facts)):
        return
    ports = claims.numbers_of("ports", source)
    if (after := _served(facts, source)) or before:
        (ranges, entries), (new_ranges, new_entries) = before or (ports[:0],) * 2, after or (ports[:0],) * 2
        is_as_wide = np.array_equal(ranges, new_ranges)
        changed = np.setxor1d(entries, new_entries, True) if is_as_wide else np.append(entries, new_entries)
        ports = np.union1d(ports, facts.macs.find("ports", distinct(facts.macs.of("ips", changed))).rows)
    if len(ports):
        _recast(facts, ports)


def servers(facts: Facts) -> Mapping[str, int]:
    """Returns the hosts with a DHCP server that knows ports only by their MACs."""
    return facts.topology.omitting["service-ports"]


def _served(facts: Facts, source: Source) -> tuple[Numbers, Numbers] | None:
    if source.host not in servers(facts):
        return None
    return facts.claims.numbers_of("subnets", source), facts.claims.numbers_of("ips", source)


def _recast(facts: Facts, ports: Numbers) -> None:
    """Only addresses that DHCP does not give to their card, and holds, are looked at one by one."""
    claims = facts.claims
    at, rows = under(claims.children["ips"], view(claims.columns.keys["ports"])[ports])
    is_own = view(claims.source["ips"])[rows] == view(claims.source["ports"])[ports[at]]
    is_own &= view(claims.status["ips"])[rows] == CURRENT
    own, entries = Layer(at[is_own], rows[is_own]), facts.macs.find("ips", facts.macs.of("ports", ports))

    def has_entry_with(cells: Column) -> Flags:
        ours, theirs = (mix(view(cells)[each.rows].astype(np.uint64), each.at, each.at) for each in (own, entries))
        return np.searchsorted(theirs := np.sort(theirs), ours, "right") > np.searchsorted(theirs, ours)

    replaced = has_entry_with(claims.subnet) & ~has_entry_with(claims.columns.keys["ips"])
    doubtful = np.flatnonzero(replaced | (view(claims.role)[own.rows] == WITNESS))
    for place, address in zip(doubtful.tolist(), claims.at("ips", own.rows[doubtful].tolist()), strict=True):
        if address.role == "claim" or is_outdated(address):
            (port,) = claims.at("ports", [int(ports[own.at[place]])])
            is_past = bool(replaced[place]) and _is_second_hand(claims, port) and _would_be_listed(facts, port, address)
            if is_past != is_outdated(address):
                claims.recast_claim(address, WITNESS if is_past else CLAIM)


def _is_second_hand(claims: Claims, port: Claim[PortRow]) -> bool:
    """A suspended guest wakes with the address that it had."""
    basis = unpack_attributes(port.row.attributes).get("owned_by")
    if basis not in ("flows", "metadata") or claims.may_bind(port.source):
        return False
    vm = _own(claims, "vms", port.source, port.row.vm)
    return vm.get("manager") == "nova" and not vm.get("saved") and (basis == "metadata" or vm["power"] == "stopped")


def _would_be_listed(facts: Facts, port: Claim[PortRow], address: Claim[IpRow]) -> bool:
    """DHCP lists no address that a guest derives from its MAC, and none in a range that it does not serve."""
    claims, ip = facts.claims, ip_address(address.row.ip)
    if ip.packed[11:13] == _EUI_64:
        return False
    for entry in claims.at("ips", facts.macs.find("ips", hash_keys([(port.row.mac,)])).rows.tolist()):
        subnet = _own(claims, "subnets", entry.source, address.row.subnet)
        for cidr in (subnet.get("cidrs") or subnet.get("cidr", "")).split():
            with contextlib.suppress(ValueError):  # A script may put anything there.
                if ip in ip_network(cidr):
                    return True
    return False


def _own(claims: Claims, table: str, source: Source, name: str) -> dict[str, str]:
    found = (each for each in claims.current(table, (name,)) if each.source is source)
    return next((row_fields(table, each.row) for each in found), {})
