"""dnsmasq knows a port only by its MAC. Such a binding is compared with the card of the port that has its address."""

from collections.abc import Iterable

import numpy as np

from rollcall.model.rows import IpRow
from rollcall.model.tables import COLUMNS, unpack_attributes
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.chains import Flags
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, CURRENT

_MAC, _ATTRIBUTES = COLUMNS["ports"].index("mac"), len(COLUMNS["ips"])


def named(attributes: str) -> str:
    """Returns the MAC in a binding's attributes, if any."""
    return unpack_attributes(attributes).get("mac", "").lower()


def strange(claims: Claims, rows: list[Claim[IpRow]]) -> list[Claim[IpRow]]:
    """Returns, of an address's rows, the bindings to a card that is known to be none of its holders'."""
    current = [claim for claim in rows if not claim.ending]
    if not (bound := [c for c in current if c.role == "binding" and not c.row.port and named(c.row.attributes)]):
        return []
    own = {mac for claim in current if claim.role == "claim" for mac in _macs(claims, claim)}
    return [binding for binding in bound if named(binding.row.attributes) not in own] if own and "" not in own else []


def _macs(claims: Claims, holder: Claim[IpRow]) -> list[str]:
    ports = claims.current("ports", holder.row[2:3])
    return [port.row[_MAC].lower() for port in ports if port.source is holder.source] or [""]


def may_be_strange(claims: Claims, bindings: Numbers, holders: Numbers) -> Flags:
    """Returns which of these bindings with no port may name another card than their holder's.

    `holders` has the row of a claim on each one's address. A flag is false only if `strange` would find nothing.
    """
    columns = claims.columns
    texts, places = columns.values("ips", _ATTRIBUTES, bindings)
    bound = np.array([*map(named, texts)], object)[places]
    ports = columns.index["ports"].newest(view(claims.parent["ips"])[holders])
    at = np.flatnonzero((ports >= 0) & (bound != ""))
    ports, own = ports[at], np.full(len(bindings), "", object)
    texts, places = columns.values("ports", _MAC, ports)
    is_holders = view(claims.source["ports"])[ports] == view(claims.source["ips"])[holders[at]]
    is_holders &= view(claims.status["ports"])[ports] == CURRENT
    own[at] = np.where(is_holders, np.array([*map(str.lower, texts)], object)[places], "")
    return np.asarray(bound != own)


def changed(claims: Claims, source: Source, ports: Iterable[str], known: int) -> None:
    """Has the source's addresses on these ports judged again, if they are among the first `known` rows.

    The ports' rows have come or gone, so the addresses may now be on another card.
    """
    rows = claims.children["ips"].find_all(hash_keys(list(zip(ports))))
    rows = rows[(rows < known) & (view(claims.source["ips"])[rows] == source.id)]
    rows = rows[(view(claims.status["ips"])[rows] == CURRENT) & (view(claims.role)[rows] < BINDING)]
    if len(rows):
        claims.touch_rows("ips", rows)
