"""A port whose host cannot see all its addresses still has those that the backup, or a report that has ended, gave it.

No release frees one while the port is there, nor before a roll call has shown that the port is nowhere.
"""

from collections.abc import Collection
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.made_up import attribute, has_true_port
from rollcall.model.request_ids import OUR_PORT
from rollcall.model.rows import TYPED, IpRow, PortRow
from rollcall.model.tables import ANY_SUBNET, COLUMNS, Key, Row
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.chains import Flags, distinct, under
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import CURRENT, ENDED, FORGOTTEN

STILL = 1 << 62  # In place of the log index at which the port left.
_cards = WeakKeyDictionary[Facts, tuple[object, set[tuple[str, str]]]]()


def hides_addresses(port: Row) -> bool:
    return "ips" in blanks.unseen(port)


def kept_until(facts: Facts, rows: list[Claim[IpRow]], backup: list[IpRow]) -> int:
    """Returns when a port that hides its addresses, and had this one, last left a host.

    That is `STILL` if it is there, and 0 if there is none.
    """
    owners = {row.port for row in backup} | {
        claim.row.port for claim in rows if claim.ending and not _is_placed(facts, claim)
    }
    ports = (claim for port in owners if port for claim in facts.claims.find("ports", (port,)))
    return max((_until(facts, claim) for claim in ports if hides_addresses(claim.row)), default=0)


def _is_placed(facts: Facts, ended: Claim[IpRow]) -> bool:
    """Returns whether the row had no subnet, and its port has since shown that address in one, where it is now kept."""
    subnet, ip, port, *_ = ended.row
    if subnet != ANY_SUBNET or not (port and ended.ending):
        return False
    named = (each for each in facts.claims.claimed_or_held_for(port) if each.row.ip == ip and each.row.subnet != subnet)
    return any(not each.ending or each.ending.log_index > ended.ending.log_index for each in named)


def _until(facts: Facts, port: Claim[PortRow]) -> int:
    return max(each.ending.log_index if each.ending else STILL for each in (port, *under_other_ids(facts, port)))


def under_other_ids(facts: Facts, port: Claim[PortRow]) -> list[Claim[PortRow]]:
    """Returns the other rows of the card of a port that has left, found by its VM and MAC.

    libvirt may make up another id for it at each start.
    """
    name, _, vm, _, mac, *_ = port.row
    others = facts.claims.children_of("ports", vm) if port.ending and vm and mac else ()
    return [each for each in others if each.row.port != name and each.row.mac == mac and hides_addresses(each.row)]


def ties(facts: Facts, rows: list[Claim[PortRow]]) -> list[Claim[PortRow]]:
    """Returns those of one port's rows by which its addresses belong to a card that is still there."""
    last = {(claim.row.vm, claim.row.mac): claim for claim in rows if hides_addresses(claim.row)}
    found = [claim for claim in last.values() if claim.ending and _until(facts, claim) == STILL]
    return found if found and _had_addresses(facts, found[0].row.port) else []


def _had_addresses(facts: Facts, port: str) -> bool:
    return bool(
        facts.claims.children_of("ips", port) or facts.claims.held_for(port) or facts.backup.children("ips", port)
    )


def is_still_kept(facts: Facts, rows: list[Claim[IpRow]], backup: list[IpRow]) -> bool:
    return kept_until(facts, rows, backup) == STILL


def is_kept(facts: Facts, key: Key, rows: list[Claim[IpRow]], backup: list[IpRow]) -> bool:
    """Returns whether a port that hides its addresses keeps this one: it is there, or no release covers its leaving."""
    if not (until := kept_until(facts, rows, backup)):
        return False
    release = facts.state.operator.releases.get(key[0])
    return until >= max(release.proof.round if release else 0, facts.state.operator.released.get((key[0], key[1]), 0))


def each_kept_until(facts: Facts, ports: Hashes) -> Numbers:
    """Returns `kept_until` for the addresses of each of these ports."""
    claims, named = facts.claims, distinct(ports)
    at, rows = under(claims.columns.index["ports"], named)
    texts, places = claims.columns.values("ports", len(COLUMNS["ports"]), rows)
    status = view(claims.status["ports"])[rows]
    wanted = np.array([hides_addresses((text,)) for text in texts], np.bool_)[places] & (status != FORGOTTEN)
    if not wanted.any():
        return np.zeros(len(ports), np.int64)
    at, rows, ended = at[wanted], rows[wanted], status[wanted] == ENDED
    ends, until = np.full(len(rows), STILL), np.zeros(len(named), np.int64)
    ends[ended] = [_until(facts, port) for port in claims.at("ports", rows[ended].tolist())]
    np.maximum.at(until, at, ends)
    return until[named.searchsorted(ports)]


def are_still_kept(facts: Facts, keys: Hashes) -> Flags:
    """Returns `is_still_kept` for each of these addresses."""
    claims, found = facts.claims, np.zeros(len(keys), np.bool_)
    told, numbers = under(claims.columns.index["ips"], keys)
    ended = view(claims.status["ips"])[numbers] == ENDED
    if ANY_SUBNET in claims.notes.subnet_numbers:
        unplaced = np.flatnonzero(ended & np.isin(numbers, claims.addresses_in([ANY_SUBNET])))
        ended[unplaced] = [not _is_placed(facts, each) for each in claims.at("ips", numbers[unplaced].tolist())]
    listed = facts.backup.columns
    for side, (at, rows) in (
        (listed, under(listed.index["ips"], keys)),
        (claims.columns, (told[ended], numbers[ended])),
    ):
        found[at[each_kept_until(facts, view(side.parent["ips"])[rows]) == STILL]] = True
    return found


def hosts_that_may_use(facts: Facts, binding: IpRow, networks: Collection[str]) -> set[str]:
    """Returns the hosts that may use a binding whose port nothing else names.

    That port may be a card there whose id is made up and that shows no address.
    """
    port = (binding.port,)
    if not facts.state.backup.meets_made_up_ids or OUR_PORT.fullmatch(binding.port):
        return set()
    if not binding.port or facts.claims.find("ports", port) or facts.backup.find("ports", port):
        return set()
    found = _strange_cards(facts)
    return {host for network, host in found if not (network and networks) or network in networks}


def _strange_cards(facts: Facts) -> set[tuple[str, str]]:
    """Their networks and hosts."""
    claims, state = facts.claims, facts.state
    basis = state.backup.index, state.backup.is_in, claims.numbering, claims.length("ports"), claims.count("ports")
    if (known := _cards.get(facts)) is None or known[0] != basis:
        unlisted = facts.backup.columns.index["ports"].newest(view(claims.columns.keys["ports"])) < 0
        rows = renaming.marked(claims, "ports", np.flatnonzero(unlisted & (view(claims.status["ports"]) == CURRENT)))
        ports = map(TYPED["ports"], claims.columns.rows("ports", rows))
        strange = (port for port in ports if attribute(port, "addresses") == "unknown" and not has_true_port(port))
        known = _cards[facts] = basis, {(port.network, port.host) for port in strange}
    return known[1]
