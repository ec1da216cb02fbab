"""How the agents' rows change.

Reports queue up and are merged together. Merging judges nothing: it only notes, in `touched`, the few keys whose rows
are not plainly in agreement, and `Troubles` looks at those one by one.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from rollcall_v04.v03 import native
from rollcall_v04.v03.ledger.column import Column, Numbers, view
from rollcall_v04.v03.ledger.columns import INDEXED, PARENT_COLUMN, Added, Values, hash_key
from rollcall_v04.v03.ledger.hashing import BLANK, among
from rollcall_v04.v03.ledger.lots import Intake
from rollcall_v04.v03.ledger.reported import (
    BINDING,
    CLAIM,
    CURRENT,
    ENDED,
    FORGOTTEN,
    JUDGED,
    UNBOUND,
    WITNESS,
    Claim,
    Notes,
    Reported,
)
from rollcall_v04.v03.ledger.state import Ending, Provenance, Source, State
from rollcall_v04.v03.ledger.topology import Topology
from rollcall_v04.v03.model.tables import VALUE_SEPARATOR, Key, Row, unpack_attributes

_SCANNED_ROWS = 1 << 20  # At a time, so that the scratch space is reused.


def is_witness(attributes: str) -> bool:
    return f"witness{VALUE_SEPARATOR}" in attributes and unpack_attributes(attributes).get("witness") == "true"


def _counted(numbers: Numbers) -> tuple[Numbers, Numbers]:
    """The distinct numbers, and how often each occurs. A table beats sorting, unless it would be nearly empty."""
    if numbers.max(initial=0) > 16 * len(numbers):
        return np.unique(numbers, return_counts=True)
    counts = np.bincount(numbers)
    return (found := np.flatnonzero(counts)), counts[found]


class Claims(Reported):
    def __init__(self, state: State, topology: Topology, notes: Notes) -> None:
        super().__init__(state, notes)
        self._topology = topology
        self.touched: dict[str, set[Key]] = {table: set() for table in JUDGED}
        # Keys of rows that have ended for good. That can clear a trouble, but starts one only after a migration.
        self.calmed: dict[str, set[Key]] = {table: set() for table in ("vms", "ports", "ips")}
        # Hashes that `Troubles` cares about: of a row's parent, or for volumes of the row's own key.
        self.watched: dict[str, set[int]] = {table: set() for table in (*PARENT_COLUMN, "volumes")}
        self.intake: Intake[tuple[int, Ending | None]] = Intake()
        self._queued_sources: set[int] = set()
        self._registered = Column("B")  # By subnet's number: whether a registrar had reported it, when last checked.
        self._newly_registered: set[str] = set()
        self._unbound_from = 0  # Earlier rows of ips were checked against `_registered`.

    def add(self, block: bytes, report: Provenance, ending: Ending | None = None) -> None:
        """Queue rows; with `ending`, as history."""
        self.intake.add(block, (self.notes.reports.add(report), ending))
        self._queued_sources.add(report.source)

    def merge_own(self, source: Source) -> None:
        if source.id in self._queued_sources:
            self.merge()

    def own(self, owners: list[Source], table: str, rows: Iterable[Row]) -> list[Claim]:
        """Their current and ended rows with the same first column as any of these, or the same address."""
        for owner in owners:
            self.merge_own(owner)
        sources, ids = self.source[table].cells, {owner.id for owner in owners}
        width, find = len(INDEXED[table]), self.columns.index[table].find
        keys = dict.fromkeys(row[:width] for row in rows)  # Each is looked up once, however many rows share it.
        numbers = dict.fromkeys(n for key in keys for n in find(hash_key(table, key)) if sources[n] in ids)
        return [claim for claim in self.at(table, numbers) if claim.row[:width] in keys]

    def end(self, table: str, claim: Claim, ending: Ending) -> None:
        self.status[table].cells[claim.number] = ENDED
        self.notes.endings[table][claim.number] = ending
        row, source = claim.row, claim.source
        if table in JUDGED:
            # An ending that waited in the lobby may precede a migration that this row has been hiding.
            keys = self.touched[table] if ending.log_index < self._state.index else self._after(table, ending)
            keys.add(row[: len(INDEXED[table])])
        if table == "subnets":
            self.merge()  # So that what is remembered of the subnet does not depend on when a replica merges.
            self._topology.unreport_subnet(source, row, ending.log_index)
        elif table == "vms":
            self._use(source.id, -1, -int(row[4] or 0), -int(row[5] or 0))
        elif table == "ips" and claim.role == "claim":
            self._topology.count_claims(row[0], source.id, -1)
        elif table == "links":
            self._topology.plug(row, -1)

    def _after(self, table: str, ending: Ending) -> set[Key]:
        """Where to note the key of a row that has ended."""
        calms = table in self.calmed and ending.why not in ("migrated", "changed")
        return self.calmed[table] if calms else self.touched[table]

    def forget(self, table: str, claim: Claim) -> None:
        self.status[table][claim.number] = FORGOTTEN
        del self.notes.endings[table][claim.number]
        self.notes.forgotten += 1

    def touch(self, table: str, row: Row) -> None:
        if table in self.touched:
            self.touched[table].add(row[: len(INDEXED[table])])

    def await_registrar(self, claims: list[Claim], waiting: bool) -> None:
        """Only a claim that still waits for its registrar's report may be matched with a binding unseen."""
        for claim in claims:
            self.role[claim.number] = UNBOUND if waiting else CLAIM

    def recast(self, source: Source, subnet: str) -> None:
        """The source has become, or stopped being, the subnet's registrar: its rows there change their role."""
        registrar = self._topology.binds(source.id, subnet)
        rows = np.flatnonzero(view(self.subnet) == self.notes.subnet_numbers.get(subnet, -1))
        for claim in self.at("ips", rows.tolist()):
            self.touch("ips", claim.row)
            if claim.source is source and not claim.ending and claim.role == ("claim" if registrar else "binding"):
                self.role[claim.number] = BINDING if registrar else CLAIM
                self._topology.count_claims(subnet, source.id, -1 if registrar else 1)

    def merge(self) -> None:
        if not self._queued_sources:
            return
        self._queued_sources.clear()
        lot, tags = self.intake.take()
        reports = np.array([report for report, _ in tags], np.uint32)
        sources = np.array([self.notes.reports[report].source for report, _ in tags], np.uint32)
        endings = [(block, ending) for block, (_, ending) in enumerate(tags) if ending]
        added = self.columns.append(lot)
        indexing = [self.columns.indexing(new.table) for new in added]
        indexing += [self._linking(new.table) for new in added if new.table in PARENT_COLUMN]
        addresses = next((new for new in added if new.table == "ips"), None)
        groupings = [self.columns.grouping("ips", column, addresses.rows) for column in (0, 5)] if addresses else []
        with native.meanwhile(indexing):
            with native.meanwhile([errand for errand, _ in groupings]):
                for new in added:
                    self.source[new.table].extend(sources.repeat(new.counts))
                    self.report[new.table].extend(reports.repeat(new.counts))
                    self.status[new.table].grow(len(self.source[new.table]) - new.first)
                    if endings:
                        self._note_endings(new, endings)
                    self._map(new)
            if addresses:
                self._cast(addresses, sources, *(result() for _, result in groupings))
        for new in added:
            if new.table in JUDGED:
                self._screen(new)

    def _linking(self, table: str) -> native.Errand:
        return self.columns.indexing(table, (PARENT_COLUMN[table],), self.children[table])

    def _note_endings(self, new: Added, endings: list[tuple[int, Ending]]) -> None:
        ends = new.first + new.counts.cumsum()
        for block, ending in endings:
            rows = np.arange(ends[block] - new.counts[block], ends[block])
            view(self.status[new.table])[rows] = ENDED
            self.notes.endings[new.table].update(dict.fromkeys(rows.tolist(), ending))
            if new.table in JUDGED:
                self._after(new.table, ending).update(self.columns.rows(new.table, rows, len(INDEXED[new.table])))

    def touch_unbound(self) -> None:
        """Hand over the claims that lack a binding although their subnet's registrar has reported."""
        if self._unbound_from == len(self.role) and not self._newly_registered:
            return
        numbers, registrars = self.notes.subnet_numbers, self._topology.registrars
        first, self._unbound_from = self._unbound_from, len(self.role)
        if known := [numbers[name] for name in self._newly_registered if name in numbers]:
            view(self._registered)[known], first = True, 0
        self._newly_registered.clear()
        for start in range(first, len(self.role), _SCANNED_ROWS):
            stretch = slice(start, start + _SCANNED_ROWS)
            registered = self.subnet.look_up(view(self._registered), stretch).view(np.bool_)
            if len(rows := start + np.flatnonzero(registered & (view(self.role)[stretch] == UNBOUND))):
                names, places = self.columns.values("ips", 0, rows)
                rows = rows[np.array([bool(registrars.get(name)) for name in names])[places]]
                view(self.role)[rows] = CLAIM
                self._touch_rows("ips", rows)

    def _map(self, new: Added) -> None:
        """Pass on what the rows say of hosts, subnets and capacity."""
        topology, sources, columns = self._topology, self._state.sources, self.columns
        source, current = view(self.source[new.table])[new.rows], view(self.status[new.table])[new.rows] == CURRENT
        if new.table == "exports":
            for client in columns.values("exports", 2, new.rows)[0]:
                topology.witness(client)
        elif new.table == "vms":
            amounts = [np.ones(len(current), np.int64)]
            for values, places in (columns.values("vms", column, new.rows) for column in (4, 5)):
                amounts.append(np.array([int(value or 0) for value in values])[places])
            starts = (new.counts.cumsum() - new.counts)[new.counts > 0]
            totals = np.add.reduceat(np.array(amounts) * current, starts, axis=1)
            for source_id, used in zip(source[starts].tolist(), totals.T.tolist(), strict=True):
                self._use(source_id, *used)
        elif new.table in ("hosts", "subnets", "links"):
            rows = columns.rows(new.table, new.rows)
            for row, source_id, now in zip(rows, source.tolist(), current.tolist(), strict=True):
                if new.table == "links":
                    topology.witness(row[1], switch=row[0])
                    topology.plug(row, int(now))
                elif now and new.table == "subnets":
                    topology.report_subnet(sources[source_id], row)
                    if topology.binds(source_id, row[0]):
                        self._newly_registered.add(row[0])
                elif now:
                    topology.map.reported_hosts[source_id] = row
                    topology.locate(row[0])

    def _use(self, source: int, *change: int) -> None:
        used = self._topology.map.usage.get(source, (0, 0, 0))
        self._topology.map.usage[source] = [have + more for have, more in zip(used, change, strict=True)]

    def _cast(self, new: Added, sources: NDArray[np.uint32], subnets: Values, attributes: Values) -> None:
        """Give each row of ips its subnet's number and its role, and count who claims addresses where."""
        topology, (names, place) = self._topology, subnets
        self.subnet.extend(np.array(list(map(self._number, names)), np.uint32)[place])
        role = np.full(len(place), UNBOUND, np.uint8)
        ends = new.counts.cumsum()
        registrars = set[int]().union(*(topology.registrars.get(name, ()) for name in names))
        senders = sources.tolist()
        binds = {by: np.array([topology.binds(by, name) for name in names]) for by in registrars.intersection(senders)}
        for block, source in enumerate(senders):
            if source in binds:
                rows = slice(ends[block] - new.counts[block], ends[block])
                role[rows][binds[source][place[rows]]] = BINDING
        if any(witnesses := list(map(is_witness, attributes[0]))):
            role[np.array(witnesses)[attributes[1]]] = WITNESS
        self.role.extend(role)
        claimed = (role == UNBOUND) & (view(self.status["ips"])[new.rows] == CURRENT)
        place += np.arange(0, len(sources) * len(names), len(names)).repeat(new.counts)
        pairs, counts = _counted(place[claimed])
        for name, source, count in zip(
            (pairs % len(names)).tolist(), sources[pairs // len(names)].tolist(), counts.tolist(), strict=True
        ):
            topology.count_claims(names[name], source, count)

    def _number(self, subnet: str) -> int:
        numbers = self.notes.subnet_numbers
        if subnet not in numbers:
            numbers[subnet] = self._registered.grow(1)
            self._registered[numbers[subnet]] = bool(self._topology.registrars.get(subnet))
        return numbers[subnet]

    def _screen(self, new: Added) -> None:
        """A row is plain if it is alone with its key, or is one of a claim and a binding that agree."""
        table, index = new.table, self.columns.index[new.table]
        others = index.before(new.rows)
        if len(met := np.flatnonzero(others >= 0)):
            rows, others = met + new.first, others[met]
            self._touch_rows(table, rows[~self._agree(rows, others)] if table == "ips" else rows)
        if table == "vms":
            powers, places = self.columns.values("vms", 6, new.rows)
            if any(migrating := [power.startswith("migrating") for power in powers]):
                self._touch_rows(table, new.first + np.flatnonzero(np.array(migrating)[places]))
        if watched := self.watched.get(table):
            parents = view(self.parent.get(table) or index.keys)[new.rows]
            self._touch_rows(table, new.first + among(parents, watched))

    def _agree(self, one: Numbers, other: Numbers) -> NDArray[np.bool_]:
        role, port, status = view(self.role), view(self.parent["ips"]), view(self.status["ips"])
        swap = role[one] > role[other]
        claim, record = np.where(swap, other, one), np.where(swap, one, other)
        record_role, record_port = role[record], port[record]
        agree = (role[claim] == UNBOUND) & (record_role >= BINDING) & (self.columns.index["ips"].before(other) < 0)
        agree &= (record_port == port[claim]) | (record_port == BLANK) | (record_role == WITNESS)
        agree &= (status[claim] | status[record]) == CURRENT
        role[claim[agree & (record_role == BINDING)]] = CLAIM
        return np.asarray(agree)

    def _touch_rows(self, table: str, rows: Numbers) -> None:
        if table in JUDGED and len(rows):
            self.touched[table].update(self.columns.rows(table, rows, len(INDEXED[table])))

    def reindex(self) -> None:
        """After the stored columns were loaded or renumbered."""
        for index in self.children.values():
            index.clear()
        with native.meanwhile([*self.columns.reindexing(), *map(self._linking, self.children)]):
            self._registered, self._unbound_from = Column("B", len(self.notes.subnet_numbers)), 0
            self._newly_registered = {name for name, sources in self._topology.registrars.items() if sources}
        self._topology.replug(self.columns.rows("links", np.flatnonzero(view(self.status["links"]) == CURRENT)))
