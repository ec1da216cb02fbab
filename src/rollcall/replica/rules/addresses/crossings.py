"""All that address spaces need from the rows' storage. Each call takes many rows, and none runs Python for each."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, hash_text, hash_texts
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, ENDED, WITNESS, Reported

Place = tuple[str, int]  # A network and an IP version.
_CROWD = 6  # Rows of one port.
_SCANNED_PER_PORT = 16  # Addresses. With more new ports than that, it scans rather than looks each up.
_COLON_WITHIN = 5  # Characters of an IPv6 address. An IPv4 address is longer than that.


def named_subnets(claims: Reported, known: int) -> list[str]:
    """Returns the subnets that rows of ips have named, after the first `known`."""
    numbers = claims.notes.subnet_numbers
    return list(islice(reversed(numbers), len(numbers) - known))


def rows_in(claims: Reported, subnets: Iterable[str], first: int = 0) -> Numbers:
    """Returns the current rows of ips in these subnets, from row `first` on."""
    rows = claims.addresses_in(subnets, first)
    return np.asarray(rows[view(claims.status["ips"])[rows] == CURRENT])


def addresses_of(claims: Reported, changed: Iterable[Key], ended: Iterable[Key]) -> Numbers:
    """Returns all rows of ips of the ports that have changed, and the current ones of those that have ended."""
    hashes = (hash_keys(list(ports)) for ports in (changed, ended))
    every, left = map(claims.children["ips"].find_all, hashes)
    return np.append(every, left[view(claims.status["ips"])[left] == CURRENT])


def subnets_of(claims: Reported, rows: Numbers) -> Iterator[str]:
    """Yields the subnets that these rows of ips are in. The rows of a void entry are in none."""
    names = claims.subnet_names
    return (names[number] for number in np.unique(view(claims.subnet)[rows]).tolist() if number < len(names))


def among(claims: Reported, rows: Numbers, subnets: Iterable[str]) -> Numbers:
    """Returns those of these rows of ips that are in these subnets."""
    numbers = claims.notes.subnet_numbers
    chosen = [numbers[name] for name in subnets if name in numbers]
    return np.asarray(rows[np.isin(view(claims.subnet)[rows], chosen)])


@lru_cache(maxsize=256)
def _prefixes(subnets: tuple[str, ...]) -> Hashes:
    """Add an address's hash to get its key in each subnet."""
    return np.array([hash_texts((name, "")) for name in subnets], np.uint64) - np.uint64(BLANK)


def subnets_with(sides: Iterable[Columns], subnets: tuple[str, ...], ip: str) -> list[str]:
    """Returns those of `subnets` that may have a row for this address."""
    keys, found = _prefixes(subnets) + np.uint64(hash_text(ip)), np.zeros(len(subnets), np.bool_)
    for columns in sides:
        found |= columns.index["ips"].newest(keys) >= 0
    return [subnets[at] for at in np.flatnonzero(found).tolist()]


class Holders(NamedTuple):
    """The subnets with a claim or witness of one address, by their places in a list."""

    portless: Numbers  # Nobody reports its port.
    placed: Numbers
    networks: Hashes  # Of the ports of those.

    def on(self, networks: tuple[str, ...]) -> set[int]:
        """Returns the places of the subnets whose holder may be on one of these networks. No network means any."""
        found = [self.placed[self.networks == np.uint64(hash_text(network))] for network in ("", *networks)]
        return set(np.concatenate([self.portless, *(found if networks else [self.placed])]).tolist())


def holders(claims: Reported, subnets: tuple[str, ...], ip: str) -> Holders:
    columns, index, status = claims.columns, claims.columns.index["ips"], view(claims.status["ports"])
    at, rows = np.arange(len(subnets)), index.newest(_prefixes(subnets) + np.uint64(hash_text(ip)))
    pairs = [(at[:0], rows[:0])]
    while (more := rows >= 0).any():
        pairs.append((at := at[more], rows := rows[more]))
        rows = index.before(rows)
    at, rows = np.concatenate([at for at, _ in pairs]), np.concatenate([rows for _, rows in pairs])
    held = view(claims.role)[rows] != BINDING
    at, rows = at[held], rows[held]
    if not len(rows):
        return Holders(at, at, np.empty(0, np.uint64))
    owners, ports = _ports_of(columns, view(claims.parent["ips"])[rows], status)
    portless = np.ones(len(rows), np.bool_)
    portless[owners[status[ports] <= ENDED]] = False
    return Holders(at[portless], at[owners], columns.hashes("ports", 3, ports))


def meetings(claims: Reported, rows: Numbers, partners: Mapping[str, Collection[str]]) -> Iterator[Key]:
    """Yields the keys of those rows whose address has a row in a partner of their subnet as well."""
    columns = claims.columns
    names, places = columns.values("ips", 0, rows)
    ends = np.bincount(places, minlength=len(names)).cumsum()
    for name, own in zip(names, np.split(rows[np.argsort(places)], ends), strict=False):
        addresses, met = columns.hashes("ips", 1, own), np.zeros(len(own), np.bool_)
        for prefix in _prefixes(tuple(partners[name])):
            met |= columns.index["ips"].newest(addresses + prefix) >= 0
        yield from columns.rows("ips", own[met], 2)


def places(claims: Reported, rows: Numbers, ended: bool = False) -> tuple[dict[tuple[str, Place], Key], set[int]]:
    """Returns where the ports of the claims among these rows are, by subnet, with one address as an example of each.

    It also returns the hashes of the ports that nobody reports. With `ended`, addresses and ports that have ended count
    too.
    """
    columns, parent = claims.columns, view(claims.parent["ips"])
    oldest = ENDED if ended else CURRENT
    counted = view(claims.status["ips"])[rows] <= oldest
    rows = rows[counted & (view(claims.role)[rows] < BINDING) & (parent[rows] != np.uint64(BLANK))]
    at, ports = _ports_of(columns, parent[rows], view(claims.status["ports"]))
    status, placed = view(claims.status["ports"])[ports], np.zeros(len(rows), np.bool_)
    placed[at[status == CURRENT]] = True
    chosen = rows[at[status <= oldest]]
    found = _examples(columns, chosen, view(claims.subnet)[chosen], ports[status <= oldest]) if len(chosen) else {}
    return found, set(parent[rows[~placed & (view(claims.status["ips"])[rows] == CURRENT)]].tolist())


def held_on(claims: Reported, subnet: str, place: Place) -> Key | None:
    """Returns an address that a current witness in this subnet gives to a current port in that place, or None."""
    parent, status, rows = view(claims.parent["ips"]), view(claims.status["ports"]), rows_in(claims, [subnet])
    if not len(rows := rows[(view(claims.role)[rows] == WITNESS) & (parent[rows] != np.uint64(BLANK))]):
        return None
    at, ports = _ports_of(claims.columns, parent[rows], status)
    chosen, ports = rows[at[status[ports] == CURRENT]], ports[status[ports] == CURRENT]
    found = _examples(claims.columns, chosen, view(claims.subnet)[chosen], ports) if len(chosen) else {}
    return found.get((subnet, place))


def has_witnesses(claims: Reported, first: int) -> bool:
    """Returns whether a row of ips from this one on has the role of a witness."""
    return bool((view(claims.role)[first:] == WITNESS).any())


def held_places(claims: Reported, addresses: int, ports: int) -> Iterable[tuple[str, Place]]:
    """Returns each subnet and place of a witness's port that the rows after so many addresses and ports show."""
    columns, role, parent = claims.columns, view(claims.role), view(claims.parent["ips"])
    new = claims.length("ports") - ports
    first = 0 if new * _SCANNED_PER_PORT > addresses else addresses
    rows = first + np.flatnonzero(role[first:] == WITNESS)
    if first and new:
        hashes = columns.hashes("ports", 0, np.arange(ports, ports + new))
        rows = np.append(rows, claims.children["ips"].find_all(hashes))
    if not len(rows := rows[(role[rows] == WITNESS) & (parent[rows] != np.uint64(BLANK))]):
        return ()
    at, found = _ports_of(columns, parent[rows])
    return _examples(columns, rows[at], view(claims.subnet)[rows[at]], found) if len(at) else ()


def _ports_of(columns: Columns, wanted: Hashes, status: NDArray[np.uint8] | None = None) -> tuple[Numbers, Numbers]:
    """Pairs of a place in `wanted` and a row of that port. Of a crowd of rows, one of each network and status."""
    index, at = columns.index["ports"], np.arange(len(wanted))
    ports, pairs = index.newest(wanted), []
    for _ in range(_CROWD):
        at, ports = at[ports >= 0], ports[ports >= 0]
        pairs.append((at, ports))
        if not len(at) or (ports := index.before(ports)).max() < 0:
            break
    else:
        at = at[ports >= 0]
        at = at[np.argsort(wanted[at])]
        keys, firsts = np.unique(wanted[at], return_index=True)
        for hashed, own in zip(keys.tolist(), np.split(at, firsts[1:]), strict=True):
            crowd = np.array(index.find(hashed))
            kinds = columns.values("ports", 3, crowd)[1] * 4 + (0 if status is None else status[crowd])
            pairs += [(own, np.full(len(own), port)) for port in crowd[np.unique(kinds, return_index=True)[1]]]
    return np.concatenate([at for at, _ in pairs]), np.concatenate([ports for _, ports in pairs])


def listed_places(backup: Columns, rows: Numbers) -> tuple[list[str], dict[str, set[tuple[str, int]]]]:
    """Returns the subnets that these addresses name. And by network, those with a port on it, and their IP versions."""
    found: dict[str, set[tuple[str, int]]] = {}
    if not len(rows):
        return [], found
    names, subnets = backup.values("ips", 0, rows)
    at, ports = _ports_of(backup, view(backup.parent["ips"])[rows])
    for name, (network, version) in _examples(backup, rows[at], subnets[at], ports) if len(at) else ():
        found.setdefault(network, set()).add((name, version))
    return names, found


def _are_ipv6(columns: Columns, rows: Numbers) -> NDArray[np.bool_]:
    """Returns which of these addresses have a colon early on. Each one's first eight bytes are read as one word."""
    pool, starts = columns.pool.cells, view(columns.offsets)[columns.matrix("ips")[rows, 1]]
    near = np.minimum(starts, np.uint64(len(pool) - 8))  # The word must end within the pool's memory.
    words = np.ndarray(len(pool) - 7, "<u8", pool, strides=(1,))[near.view(np.int64)] >> (starts - near) * np.uint64(8)
    colons = (words.view(np.uint8) == ord(":")).view("<u8")
    return np.asarray(colons & np.uint64((1 << 8 * _COLON_WITHIN) - 1) != 0)


def versions(columns: Columns, rows: Numbers, subnets: NDArray[np.integer]) -> list[tuple[int, int]]:
    """Returns each pair of a subnet and an IP version among these addresses. `subnets` has a number for each row."""
    if not len(rows):
        return []
    kinds = np.flatnonzero(np.bincount(subnets.astype(np.int64) * 2 + _are_ipv6(columns, rows)))
    return [(kind >> 1, 6 if kind & 1 else 4) for kind in kinds.tolist()]


def _examples(columns: Columns, rows: Numbers, subnets: Numbers, ports: Numbers) -> dict[tuple[str, Place], Key]:
    networks, on = columns.values("ports", 3, ports)
    ipv6 = _are_ipv6(columns, rows)
    # Nearly every subnet is on one network. So take any one row of each, and sort only those that differ from it.
    kinds = subnets.astype(np.int64) * 2 + ipv6
    picked = np.full(int(kinds.max()) + 1, -1)
    picked[kinds] = np.arange(len(rows))
    odd = np.flatnonzero(on != on[picked[kinds]])
    chosen = np.append(picked[picked >= 0], odd[np.unique(kinds[odd] * len(networks) + on[odd], return_index=True)[1]])
    return {
        (key[0], (networks[on[at]], 6 if ipv6[at] else 4)): key
        for at, key in zip(chosen.tolist(), columns.rows("ips", rows[chosen], 2), strict=True)
    }
