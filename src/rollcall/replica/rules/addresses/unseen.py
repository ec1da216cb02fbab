"""A port whose host cannot see all its addresses still has those that the backup gives it.

No release frees one while the port is there, nor before a roll call has shown that the port is nowhere.
"""

import numpy as np

from rollcall.model.rows import IpRow
from rollcall.model.tables import COLUMNS, Key, Row
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows.chains import Flags, distinct, under
from rollcall.replica.facts.rows.reported import ENDED, FORGOTTEN

STILL = 1 << 62  # In place of the log index at which the port left.


def hides_addresses(port: Row) -> bool:
    return "ips" in blanks.unseen(port)


def kept_until(facts: Facts, backup: list[IpRow]) -> int:
    """When such a port that had this address last left a host: STILL if it is there, and 0 if there is none."""
    ports = (claim for row in backup if row.port for claim in facts.claims.find("ports", (row.port,)))
    ends = (claim.ending.log_index if claim.ending else STILL for claim in ports if hides_addresses(claim.row))
    return max(ends, default=0)


def is_still_kept(facts: Facts, backup: list[IpRow]) -> bool:
    return kept_until(facts, backup) == STILL


def is_kept(facts: Facts, key: Key, backup: list[IpRow]) -> bool:
    if not (until := kept_until(facts, backup)):
        return False
    release = facts.state.operator.releases.get(key[0])
    return until >= max(release.proof.round if release else 0, facts.state.operator.released.get((key[0], key[1]), 0))


def each_kept_until(facts: Facts, ports: Hashes) -> Numbers:
    """`kept_until` for addresses that the backup gives these ports."""
    claims, named = facts.claims, distinct(ports)
    at, rows = under(claims.columns.index["ports"], named)
    texts, places = claims.columns.values("ports", len(COLUMNS["ports"]), rows)
    status = view(claims.status["ports"])[rows]
    wanted = np.array([hides_addresses((text,)) for text in texts], np.bool_)[places] & (status != FORGOTTEN)
    if not wanted.any():
        return np.zeros(len(ports), np.int64)
    at, rows, ended = at[wanted], rows[wanted], status[wanted] == ENDED
    ends, until = np.full(len(rows), STILL), np.zeros(len(named), np.int64)
    ends[ended] = [claims.notes.endings["ports"][row].log_index for row in rows[ended].tolist()]
    np.maximum.at(until, at, ends)
    return until[named.searchsorted(ports)]


def are_still_kept(facts: Facts, keys: Hashes) -> Flags:
    """The same as `is_still_kept`, for many addresses."""
    listed = facts.backup.columns
    at, rows = under(listed.index["ips"], keys)
    found = np.zeros(len(keys), np.bool_)
    found[at[each_kept_until(facts, view(listed.parent["ips"])[rows]) == STILL]] = True
    return found
