"""What the backup has and nobody reports, but which a reported thing may be under an id that its source made up.

A likeness joins nothing. It keeps the backup's VM or port unknown, with all that it has, until the operator says
whether the two are one.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from math import inf
from typing import NamedTuple

import numpy as np

from rollcall.model.ids import UUID
from rollcall.model.made_up import CARD, ID_COLUMNS, attribute, digits, made_up_columns, reported_id
from rollcall.model.rows import TYPED, PortRow, VmRow
from rollcall.model.tables import COLUMNS, Key, Row
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.columns.hashing import hash_keys, hash_text
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.backup.heirs import differences, is_made_from
from rollcall.replica.facts.backup.joins import Joins, domain_uuids, is_uuid
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.chains import Flags, under, within
from rollcall.replica.facts.rows.reported import FORGOTTEN

TABLES = {"vms": "vm", "ports": "port"}
_MAY_LIVE_ON = ("", "migrated")  # How a row ends if its VM or card need not be gone.
_ALL, _UUID = slice(None), re.compile(UUID)


class Pair(NamedTuple):
    table: str
    listed: str  # The backup's id.
    reported: str
    shared: frozenset[str]  # What they have in common. Empty if the backup has nothing to tell its VM by.
    differences: tuple[str, ...] = ()  # Signs that they are two. With any, only a word on this pair joins them.
    has_derived_mac: bool = False  # It came with the address, and so says nothing of the VM.
    has_another_mac: bool = False  # A card that has replaced the port would be in the same VM too.

    @property
    def telling(self) -> frozenset[str]:
        """Returns what the two share, less what says nothing of their being one thing."""
        if self.has_another_mac:
            return self.shared - {"VM"}
        return self.shared - {"MAC"} if self.has_derived_mac else self.shared

    @property
    def may_be_inherited(self) -> bool:
        """Returns whether one trait that a newer VM or port can get is all that they share.

        A like host or size proves nothing.
        """
        return self.telling - {"network"} in ({"MAC"}, {"name"})


class _Sign(NamedTuple):
    """A reported row that shares something with the backup's."""

    reported: str
    shared: str
    table: str
    number: int


class _Traits:
    """The backup's VMs and ports, by what a machine might know them by."""

    def __init__(self, backup: Columns) -> None:
        self._backup, vms = backup, list(map(TYPED["vms"], backup.rows("vms", _ALL)))
        ids, (macs, places) = [vm.vm for vm in vms], backup.values("ports", COLUMNS["ports"].index("mac"))
        domains = [(attribute(vm, "domain"), vm.vm) for vm in vms if "domain" in vm.attributes]
        mentions = [(uuid, vm.vm) for vm in vms for uuid in _UUID.findall(vm.attributes.lower())]
        names = [*ids, *(vm.name for vm in vms), *(name for name, _ in domains)]
        self._found = {
            "name": (Index.of(_hashed(names)), [*ids, *ids, *(id for _, id in domains)]),
            "UUID": (Index.of(_hashed(_each_in_digits(ids))), ids),
            "mention": (Index.of(_hashed([uuid for uuid, _ in mentions])), [id for _, id in mentions]),
        }
        self._by_mac = Index.of(_hashed(_each_in_digits(macs))[places])

    def vms_with(self, kind: str, text: str) -> set[str]:
        index, ids = self._found[kind]
        return {ids[at] for at in index.find(hash_text(text))} if text else set()

    def ports_with(self, mac: str) -> list[PortRow]:
        rows = self._by_mac.find(hash_text(digits(mac))) if mac else []
        return list(map(TYPED["ports"], self._backup.rows("ports", rows)))

    @cached_property
    def faceless(self) -> set[str]:
        """VMs with neither a UUID nor a MAC. Any guest that is joined to nothing may be one of them."""
        backup = self._backup
        with_mac = view(backup.parent["ports"])[~blanks.are_empty(backup, "ports", "mac", _ALL)]
        rows = backup.rows("vms", np.flatnonzero(~within(view(backup.keys["vms"]), with_mac)))
        return {row[0] for row in rows if not (is_uuid(row[0]) or domain_uuids(row))}


def _hashed(texts: list[str]) -> Hashes:
    return hash_keys(list(zip(texts)))


def _each_in_digits(texts: list[str]) -> list[str]:
    return digits("\0".join(texts)).split("\0") if texts else []


class Lookalikes:
    """It finds each row's likenesses once. Whether they still count is asked afresh, so replicas agree."""

    def __init__(self, facts: Facts) -> None:
        self._state, self._claims, self._backup = facts.state, facts.claims, facts.backup
        self._joins = facts.joins
        self._traits: _Traits | None = None
        self._start()

    def _start(self) -> None:
        self._numbering, self._seen = self._claims.numbering, dict.fromkeys(TABLES, 0)
        self._signs: dict[str, dict[str, list[_Sign]]] = {table: defaultdict(list) for table in TABLES}
        self._unjoined_vms: dict[str, None] = {}
        self._doubted: tuple[object, dict[str, Hashes], set[str]] | None = None

    def follow(self, joins: Joins) -> "Lookalikes":
        """Finds the likenesses of the rows that are new, and returns itself. Call it before each question."""
        if joins is not self._joins or self._numbering != self._claims.numbering:
            self._traits = self._traits if joins.backup is self._joins.backup else None
            self._joins = joins
            self._start()
        backup = self._state.backup
        for table in TABLES if backup.meets_made_up_ids and backup.is_in and joins.backup.layout else ():
            if (first := self._seen[table]) < (length := self._claims.length(table)):
                unlisted = self._are_unlisted(table, view(self._claims.columns.keys[table])[first:])
                if table == "ports":
                    unlisted |= self._are_unlisted("vms", view(self._claims.parent[table])[first:])
                self._seen[table], numbers = (
                    length,
                    renaming.marked(self._claims, table, first + np.flatnonzero(unlisted)),
                )
                for number, row in zip(numbers.tolist(), self._claims.columns.rows(table, numbers), strict=True):
                    if self._is_unjoined(table, row, TABLES[table]):
                        (self._take_vm if table == "vms" else self._take_port)(number, row)
                    if table == "ports" and self._is_unjoined(table, row, "vm"):
                        self._take_owner(number, PortRow._make(row))
        return self

    def _are_unlisted(self, table: str, keys: Hashes) -> Flags:
        joins = self._joins
        return (joins.backup.index[table].newest(keys) < 0) | within(keys, joins.made_up_keys[TABLES[table]])

    def _were_both_reported(self, table: str, listed: str, reported: str) -> bool:
        """The backup is an export in which they are two things that agents reported."""
        return listed in self._joins.made_up[TABLES[table]] and self._joins.has(TABLES[table], reported)

    def _is_unjoined(self, table: str, row: Row, column: str) -> bool:
        id = row[ID_COLUMNS[table][column]]
        if self._joins.has_true(column, id) or column not in made_up_columns(row):
            return False
        key = (column == "port" and attribute(row, CARD)) or reported_id(table, row, column)
        return not self._joins.is_matched(column, key)

    def _known(self) -> _Traits:
        self._traits = self._traits or _Traits(self._joins.backup)
        return self._traits

    def _take_vm(self, number: int, row: Row) -> None:
        self._unjoined_vms[vm := row[0]] = None
        traits = [("name", attribute(row, "domain") or VmRow._make(row).name), ("mention", vm.lower())]
        traits += [("UUID", digits(uuid)) for uuid in (vm, *attribute(row, "other_uuids").split())]
        for kind, text in traits:
            for listed in self._known().vms_with(kind, text):
                self._signs["vms"][listed].append(_Sign(vm, "name" if kind == "name" else "UUID", "vms", number))

    def _take_owner(self, number: int, card: PortRow) -> None:
        """A port of a VM that is joined to nothing. Its own id may well be true."""
        alike = {"MAC": self._known().ports_with(card.mac), "port": self._backup.find("ports", (card.port,))}
        for shared, ports in alike.items():
            for listed in (port.vm for port in ports if self._joins.has("vm", port.vm)):
                self._signs["vms"][listed].append(_Sign(card.vm, shared, "ports", number))

    def _take_port(self, number: int, row: Row) -> None:
        card, signs = PortRow._make(row), self._signs["ports"]
        for listed in self._known().ports_with(card.mac):
            signs[listed.port].append(_Sign(card.port, "MAC", "ports", number))
            if card.network and card.network == listed.network:
                signs[listed.port].append(_Sign(card.port, "network", "ports", number))
        for listed in self._backup.children("ports", card.vm) if card.vm else ():  # libvirt may have made up its MAC.
            if not (card.network and listed.network) or card.network == listed.network:
                signs[listed.port].append(_Sign(card.port, "VM", "ports", number))

    def _is_there(self, table: str, id: str) -> bool:
        rows = self._claims.find(table, (id,))
        last = max(rows, key=lambda claim: claim.ending.log_index if claim.ending else inf, default=None)
        return last is not None and (not last.ending or last.ending.why in _MAY_LIVE_ON)

    def _pairs_of(self, table: str, listed: str) -> Iterator[Pair]:
        signs = self._signs[table].get(listed, ())
        is_faceless = table == "vms" and self._unjoined_vms and listed in self._known().faceless
        if not (signs or is_faceless) or self._claims.current(table, (listed,)):
            return
        shared = defaultdict(set)
        for sign in signs:
            if self._claims.status[sign.table][sign.number] != FORGOTTEN:
                shared[sign.reported].add(sign.shared)
        there = sorted(reported for reported in shared if self._is_there(table, reported))
        there = [reported for reported in there if not self._were_both_reported(table, listed, reported)]
        for reported in there:
            claims = self._claims.current(table, (reported,)) or self._claims.find(table, (reported,))
            sides = self._listed_rows(table, listed), [claim.row for claim in claims]
            is_derived = table == "vms" and "MAC" in shared[reported] and self._has_derived_mac(listed)
            pair = Pair(table, listed, reported, frozenset(shared[reported]), has_derived_mac=is_derived)
            former = [claim.row for claim in self._claims.find(table, (listed,))]
            pair = pair._replace(differences=differences(table, *sides, pair.telling, former))
            yield self._by_addresses(pair) if table == "ports" and "MAC" not in pair.shared else pair
        if is_faceless and not there and (any_vm := next(self.unjoined_vms(), "")):
            yield Pair(table, listed, any_vm, frozenset())

    def _by_addresses(self, pair: Pair) -> Pair:
        """For a card without the port's MAC. libvirt may have made its own up, or the card may be a newer one."""
        old = {row.ip for row in self._backup.children("ips", pair.listed)}
        new = {each.row.ip for each in self._claims.children_of("ips", pair.reported) if each.role == "claim"}
        if old & new:
            return pair._replace(shared=pair.shared | {"address"})
        if old and new:
            return pair._replace(differences=(*pair.differences, f"address ({min(old)} and {min(new)})"))
        return pair._replace(has_another_mac=any(row.mac for row in self._backup.find("ports", (pair.listed,))))

    def _listed_rows(self, table: str, id: str) -> Sequence[Row]:
        """A port's VM that nothing else knows of may be any guest."""

        def is_known(vm: str) -> bool:
            return self._joins.has("vm", vm) or bool(self._claims.find("vms", (vm,)))

        rows = self._backup.find(table, (id,))
        return [row if table == "vms" or is_known(row.vm) else row._replace(vm="") for row in rows]

    def _has_derived_mac(self, vm: str) -> bool:
        children = self._backup.children
        return any(
            is_made_from(port.mac, row.ip) for port in children("ports", vm) for row in children("ips", port.port)
        )

    def unjoined_vms(self) -> Iterator[str]:
        return (vm for vm in self._unjoined_vms if self._is_there("vms", vm))

    def of(self, table: str, key: Key, backup: Sequence[Row]) -> Pair | None:
        """Returns the pair that an unreported resource is in, or that what it belongs to is in, or None."""
        if not (backup and (self._unjoined_vms or self._signs["ports"])):
            return None
        if table in TABLES and (pair := next(self._pairs_of(table, key[0]), None)):
            return pair
        column = {"ports": "vm", "attachments": "vm", "ips": "port"}.get(table)
        parents = sorted({row[ID_COLUMNS[table][column]] for row in backup}) if column else ()
        found = (self.of(f"{column}s", (id,), self._backup.find(f"{column}s", (id,))) for id in parents)
        return next(filter(None, found), None)

    def pairs(self) -> Iterator[Pair]:
        """Yields every open pair. A port's are left out while its VM's are open."""
        faceless = self._known().faceless if next(self.unjoined_vms(), "") else set()
        for vm in self._signs["vms"].keys() | faceless:
            yield from self._pairs_of("vms", vm)
        for port in list(self._signs["ports"]):
            for pair in self._pairs_of("ports", port):
                if not any(next(self._pairs_of("vms", row.vm), None) for row in self._backup.find("ports", (port,))):
                    yield pair

    def keys(self, table: str) -> Hashes:
        """Returns the hashed key of every resource for which `of` finds a pair."""
        return self._all_doubted()[0].get(table, np.zeros(0, np.uint64))

    def subnets(self) -> set[str]:
        """Returns the subnets in which `of` finds a pair for an address."""
        return self._all_doubted()[1]

    def _all_doubted(self) -> tuple[dict[str, Hashes], set[str]]:
        state, listed = self._state, self._backup
        basis = state.fleet.changed_index, self._claims.notes.sweeps, state.operator.written_off, state.backup.is_in
        if not self._doubted or self._doubted[0] != basis:
            ids: dict[str, set[Key]] = {table: set() for table in TABLES}
            for pair in self.pairs():
                ids[pair.table].add((pair.listed,))
            vms, ports = (hash_keys(list(ids[table])) for table in TABLES)
            ports = np.append(ports, view(listed.columns.keys["ports"])[under(listed.by_parent("ports"), vms).rows])
            addresses = under(listed.by_parent("ips"), ports).rows
            attachments = listed.columns.hashes("attachments", (0, 1), under(listed.by_parent("attachments"), vms).rows)
            ips = view(listed.columns.keys["ips"])[addresses]
            keys = {"vms": vms, "ports": ports, "ips": ips, "attachments": attachments}
            self._doubted = basis, keys, set(listed.columns.values("ips", 0, addresses)[0])
        return self._doubted[1:]
