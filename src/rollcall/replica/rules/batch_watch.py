"""What a released batch of hosts has changed.

A guest's own things count at once, even if they have changed back. But a starting daemon takes DHCP, firewalls and
exports down and builds them again, and holding it half way would do the harm. So those count once they have lasted.

A careful reload keeps the addresses of VMs that are gone, so DHCP and security groups get those back. That is no
change, since no guest has them.
"""

from collections.abc import Collection, Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from rollcall.model.actions import LINK_DOWN
from rollcall.model.made_up import attribute, without_balloon
from rollcall.model.members import listed_members
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Row, row_fields
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import among, hash_text
from rollcall.replica.facts import clock, news
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import BINDING, CURRENT
from rollcall.replica.rules.world import World

LASTING_S = 60.0
_OF_GUESTS = ("vms", "ports", "volumes", "attachments")
# A host's own row changes with every release. Its cables are no daemon's doing.
_WATCHED = [table for table in COLUMNS if table not in ("hosts", "links")]
_IDENTIFYING = KEY_WIDTH | {"ips": 3, "exports": 3}
_Thing = tuple[str, str, Row]  # Its host, table and key.


class _Difference(NamedTuple):
    old: Row | None
    words: str
    since: int  # The log position from which it has differed.


class Watch:
    """It goes through each row once. A new leader's begins again from the batch's beginning, and finds the same."""

    def __init__(self) -> None:
        self._begin(0)

    def _begin(self, began: int) -> None:
        self._began = self._checked = began
        self._final: list[str] = []
        self._differing: dict[_Thing, _Difference] = {}  # Oldest first.
        self._in_use: dict[str, bool] = {}

    def final(self, world: World) -> list[str]:
        first = next(iter(self._differing.values()), None)
        return self._final or (self.passing() if first and clock.age_s(world.state, first.since) >= LASTING_S else [])

    def passing(self) -> list[str]:
        """A daemon that is starting may yet put these back."""
        return [each.words for each in self._differing.values()]

    def follow(self, world: World, hosts: Collection[str] | None, began: int) -> None:
        if began != self._began:
            self._begin(began)
        since, self._checked = self._checked, world.state.index
        for table in _WATCHED if world.state.fleet.changed_index > since else ():
            for thing, claims in _histories(world, table, hosts, since).items():
                was_there = world.claims.provenance(table, claims[0]).log_index <= since
                self._note(world, thing, claims[0].row if was_there else None, claims)

    def _note(self, world: World, thing: _Thing, previous: Row | None, claims: list[Claim]) -> None:
        (host, table, key), new = thing, next((claim.row for claim in claims if not claim.ending), None)
        old, _, index = self._differing.get(thing) or _Difference(previous, "", world.state.index)
        others = [row for row in _states(claims) if _columns(row) != _columns(old)] if table in _OF_GUESTS else []
        what = self._in_words(world, table, old, [*others, new][0])
        words = f"{host}: {table.removesuffix('s')} {' '.join(key).strip()}: {what}"[:600]
        if others:
            self._final.append(words)
        elif what:
            self._differing[thing] = _Difference(old, words, index)
        else:
            self._differing.pop(thing, None)

    def _in_words(self, world: World, table: str, old: Row | None, new: Row | None) -> str:
        """Empty if it is no change."""
        if not (old and new):
            return "is gone" if old else "is new" if new and not (table == "ips" and _only_reserves(world, new)) else ""
        before, after = row_fields(table, old), row_fields(table, new)
        rules = _rules_changed(before.pop("firewall", ""), after.pop("firewall", ""))
        self._look_up(world, {address for _, address in rules if address} - self._in_use.keys())
        changed = (name for name in before | after if before.get(name) != after.get(name))
        names = (name for name in changed if name != "memberless")  # Those rules pass nothing.
        return ", ".join(
            [
                *(f"{name} {before.get(name) or '(none)'} -> {after.get(name) or '(none)'}" for name in names),
                *(f"firewall {rule}" for rule, address in rules if not address or self._in_use[address]),
            ]
        )

    def _look_up(self, world: World, addresses: set[str]) -> None:
        """In any subnet, since a firewall names none."""
        if addresses:
            claims = world.claims
            rows = np.flatnonzero((view(claims.status["ips"]) == CURRENT) & (view(claims.role) < BINDING))
            rows = rows[among(claims.columns.hashes("ips", 1, rows), set(map(hash_text, addresses)))]
            used = {claim.row.ip for claim in claims.at("ips", rows.tolist())}
            self._in_use |= {address: address in used for address in addresses}


def _only_reserves(world: World, address: Row) -> bool:
    in_use = any(claim.role == "claim" for claim in world.claims.current("ips", address[:2]))
    return not (in_use or (address[2] and world.claims.current("ports", address[2:3])))


@lru_cache(maxsize=256)
def _rules_changed(old: str, new: str) -> list[tuple[str, str]]:
    """Each in words, and with its address if it is about one member of a group."""
    before, after = _rules(old), _rules(new)
    sides = (("no longer has", before - after), ("now has", after - before))
    return [(f"{verb} {rule}", address) for verb, rules in sides for rule, address in sorted(rules)]


def _rules(firewall: str) -> set[tuple[str, str]]:
    """See `machines.network.firewall`. One whose members cannot be read stays whole."""
    found = set()
    for rule in firewall.split():
        start, _, remote = rule.rpartition(",")
        try:
            listed = listed_members(remote, start.split(",")[1])
        except (ValueError, IndexError):
            listed = ()
        for each in listed:
            found.add((f"{start},@{each}", "" if "/" in each or each.isalpha() else each))
        found |= set() if listed else {(rule, "")}
    return found


def _histories(world: World, table: str, hosts: Collection[str] | None, since: int) -> dict[_Thing, list[Claim]]:
    """The rows that have come or ended, oldest first."""
    claims, found = world.claims, dict[_Thing, list[Claim]]()
    rows = news.changed_since(world, table, since)
    if hosts is not None and len(rows):
        ids = [source.id for host in hosts for source in world.topology.sources.get(host, ())]
        rows = rows[np.isin(view(claims.source[table])[rows], ids)]
    for claim in claims.at(table, np.unique(rows).tolist()):
        if table == "vms":  # A balloon may move at any time.
            claim = claim._replace(row=without_balloon(claim.row))
        found.setdefault((claim.source.host, table, claim.row[: _IDENTIFYING[table]]), []).append(claim)
    return found


def _states(claims: list[Claim]) -> Iterator[Row | None]:
    for claim in claims:
        yield claim.row
        if claim.ending and claim.ending.why != "changed":
            yield None


def _columns(row: Row | None) -> Row | None:
    """What counts at once. No starting daemon has reason to pull a card's cable."""
    return row and (*row[:-1], attribute(row, LINK_DOWN))
