"""Ports and DHCP's entries, by the hash of their MAC. Each index catches up when it is asked, so a cloud with no DHCP
server pays nothing."""

import re

import numpy as np

from rollcall.model.tables import ATTRIBUTE_SEPARATOR, COLUMNS, VALUE_SEPARATOR
from rollcall.replica.columns.column import Column, Hashes, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys
from rollcall.replica.columns.index import Index
from rollcall.replica.facts.rows.chains import Layer, under
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import CURRENT

_MAC, _ATTRIBUTES = COLUMNS["ports"].index("mac"), len(COLUMNS["ips"])
_NAMED = re.compile(f"{ATTRIBUTE_SEPARATOR}mac{VALUE_SEPARATOR}([^{ATTRIBUTE_SEPARATOR}]+)")
_SEEN = f"{ATTRIBUTE_SEPARATOR}seen{VALUE_SEPARATOR}"


def leased_to(attributes: str) -> str:
    """Returns the MAC in the attributes of an address with no port, if that is an entry of DHCP's.

    What a host has only `seen` is none.
    """
    found = _NAMED.search(ATTRIBUTE_SEPARATOR + attributes)
    return found[1] if found and _SEEN not in attributes else ""


class _Table:
    def __init__(self, numbering: int) -> None:
        self.numbering, self.known = numbering, 0
        self.index, self.rows = Index.of(np.zeros(0, np.uint64)), Column("I")


class Macs:
    def __init__(self, claims: Claims) -> None:
        self._claims = claims
        self._tables: dict[str, _Table] = {}

    def of(self, table: str, rows: Numbers) -> Hashes:
        """Returns the hash of the MAC of each of these ports or addresses.

        That is BLANK for an address that is no entry.
        """
        columns = self._claims.columns
        if table == "ports":
            return columns.hashes(table, _MAC, rows)
        macs = np.full(len(rows), BLANK, np.uint64)
        if len(bare := np.flatnonzero(view(columns.parent[table])[rows] == np.uint64(BLANK))):
            texts, places = columns.values(table, _ATTRIBUTES, rows[bare])
            macs[bare] = hash_keys(list(zip(map(leased_to, texts))))[places]
        return macs

    def find(self, table: str, macs: Hashes) -> Layer:
        """Returns the current ports, or DHCP's entries, that have each of these MACs."""
        own = self._caught_up(table)
        at, places = under(own.index, macs)
        rows = view(own.rows)[places].astype(np.int64)
        current = view(self._claims.status[table])[rows] == CURRENT
        return Layer(at[current], rows[current])

    def _caught_up(self, table: str) -> _Table:
        claims = self._claims
        if not (own := self._tables.get(table)) or own.numbering != claims.numbering:
            own = self._tables[table] = _Table(claims.numbering)
        if own.known < claims.length(table):
            macs = self.of(table, rows := np.arange(own.known, claims.length(table)))
            own.index.extend(macs[named := macs != np.uint64(BLANK)])
            own.rows.extend(rows[named])
            own.known += len(rows)
        return own
