"""How the agents' rows change.

Threads index a report's rows before its entry is applied, and `add` only reveals them. That judges nothing: it notes,
in `touched`, the few keys whose rows are not plainly in agreement, and `Troubles` looks at those one by one.
"""

from collections import deque
from collections.abc import Iterable, Sequence, Set

import numpy as np

from rollcall.model.rows import IpRow
from rollcall.model.tables import COLUMNS, Key, Row, Tables
from rollcall.replica import native
from rollcall.replica.columns.column import Column, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_text, mix
from rollcall.replica.columns.intake import Intake, Parcel
from rollcall.replica.columns.revealing import UNLABELLED, Revealer, each_tally
from rollcall.replica.columns.shelves import INDEXED
from rollcall.replica.columns.tables import Columns
from rollcall.replica.columns.watch import Watch
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows import summary
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.compaction import Compaction
from rollcall.replica.facts.rows.reported import (
    BINDING,
    CLAIM,
    CURRENT,
    ENDED,
    FORGOTTEN,
    JUDGED,
    SUBNET_CELLS,
    UNBOUND,
    Notes,
    Reported,
)
from rollcall.replica.facts.rows.state import Ending, Provenance
from rollcall.replica.facts.rows.volume_names import VolumeNames
from rollcall.replica.facts.state import State

_TABLES = list(COLUMNS)
# As in reveal.c: why it noted a row and a cell of a `Subnet`.
_TO_JUDGE, _WATCHED_KEY, _WATCHED_PARENT, _TO_PLACE = range(4)
_PLACE, _REGISTERED = slice(0, 2), 3
_SCANNED_PER_WALKED, _SCANNED_AT_ONCE = 50, 1 << 20  # Rows. Following one subnet misses the cache at each.


class Claims(Reported):
    def __init__(self, state: State, topology: Topology, notes: Notes) -> None:
        super().__init__(state, notes)
        self._topology = topology
        self.changed = False  # Since `World` last collected all that follows, up to `redescribed`.
        self.has_another_backup = False
        self.touched: dict[str, set[Key]] = {table: set() for table in JUDGED}
        # Keys of rows that have ended for good. That can clear a trouble, but starts one only after a migration.
        self.calmed: dict[str, set[Key]] = {table: set() for table in ("vms", "ports", "ips")}
        self.calmed_addresses: list[Numbers] = []  # More of those, by row.
        self.telling: list[int] = []  # Claims that may show their subnet on a further network, or have no port.
        self.deregistered: set[str] = set()  # Subnets that have lost their last registrar.
        self.redescribed: set[str] = set()  # Subnets whose rows have changed.
        self.watched_keys, self.watched_parents = Watch(), Watch()
        self.unswept: dict[str, list[int]] = {}  # For the leader's `history.Sweeper`: rows to look at, the next last.
        self.numbering = 0  # How often the rows have been renumbered.
        self.recast_ports: list[str] = []  # For `rules.missing`: those of the addresses of `recast_claim`.
        self.made_holds = 0  # How often an old row has become a witness.
        self.claimed = bytearray()  # For `Claimants`: new claims, as `Revealer.claims` gives them,
        self.unclaimed: set[tuple[int, int]] = set()  # and the subnets and sources of those that are no more.
        self._start_intake()
        self._expected: deque[Parcel] = deque()
        self._noted = bytearray()  # The kernel's notes, until `take_noted`.
        self._registrars: set[int] = set()  # Every source that is or was one.
        self.newly_registered: set[str] = set()

    def _start_intake(self) -> None:
        sieves = self.watched_keys.sieve, self.watched_parents.sieve
        self._intake = Intake(self.columns, summary.PICKS)
        self._revealer = Revealer(self.columns, self._subnets, sieves)

    def expect(self, blocks: Sequence[bytes]) -> Parcel:
        """Starts indexing these blocks. This very list may be added next, after those that are expected already."""
        self._expected.append(parcel := self._intake.expect(blocks))
        return parcel

    def pump(self) -> None:
        self._intake.pump()

    def rest(self) -> None:
        self._intake.rest()
        self._revealer.rest()

    def add(self, blocks: Sequence[bytes], origin: Provenance, ending: Ending | None = None) -> None:
        """Adds the rows of these blocks as current, or with `ending` as history."""
        if ending:
            self.add_history(blocks, origin, ending)
        elif blocks:
            self._add(blocks, origin, CURRENT)

    def _add(self, blocks: Sequence[bytes], origin: Provenance, status: int, as_claims: bool = False) -> None:
        if (expected := self._expected) and expected[0].blocks is not blocks:
            self._drop_expected(until=blocks)
        parcel = expected.popleft() if expected else self._intake.expect(blocks)
        lot, source, revealer = (
            parcel.lot or self._intake.wait(parcel),
            self._state.fleet.sources[origin.source],
            self._revealer,
        )
        facts = summary.decode(lot.summary(parcel.number))
        for row in self._topology.take(source, facts, status == CURRENT):
            self.redescribed.add(row.subnet)
            if row.registrar == source.host:
                self._registrars.add(source.id)
                self._register(row.subnet)
        binds = self._binds(source, facts.tallies) if source.id in self._registrars and not as_claims else None
        report, self.changed = self.notes.reports.add(origin), True
        while (noted := revealer.reveal(lot, parcel.number, source.id, report, status, binds)) == UNLABELLED:
            self._numbers(facts.tallies)
        self.claimed += revealer.claims()
        if noted:
            self._noted += revealer.notes(noted)
        if facts.migrating:
            self.touched["vms"].update(row[:1] for row in facts.migrating)
        if facts.ordered:
            self.notes.tell_orders.add(source.id)

    def _binds(self, source: Source, tallies: bytes) -> bytes:
        names, registrars = self.subnet_names, self._topology.registrars
        return bytes([source.id in registrars.get(names[number], ()) for number in self._numbers(tallies)])

    def add_history(
        self,
        blocks: Sequence[bytes],
        origin: Provenance,
        ending: Ending,
        only: Tables | None = None,
        as_claims: bool = False,
    ) -> None:
        """Adds the rows of these blocks as ended.

        If `only` is given, all others are forgotten at once. With `as_claims`, no address is a binding.
        """
        if not blocks:
            return
        self._drop_expected(until=blocks)
        firsts = self.columns.seen[:]
        self._add(blocks, origin, ENDED, as_claims)
        for table, first, end in zip(COLUMNS, firsts, self.columns.seen, strict=False):
            if first == end:
                continue
            numbers, width, wanted = range(first, end), len(INDEXED[table]), only.get(table, []) if only else []
            self.notes.endings[table].update(dict.fromkeys(numbers, ending))
            self._not_current[table] += len(numbers)
            if table in JUDGED:
                rows = wanted if len(wanted) == len(numbers) else self.columns.rows(table, list(numbers), width)
                self._after(table, ending).update([row[:width] for row in rows])
            if only is not None and len(wanted) < len(numbers):
                kept = set(wanted)
                for claim in self.at(table, numbers):
                    if claim.row not in kept:
                        self.forget(table, claim)

    def _drop_expected(self, until: Sequence[bytes] | None = None) -> None:
        """Their entries were void. Their rows are in the columns all the same, until those are compacted."""
        while self._expected and self._expected[0].blocks is not until:
            firsts, parcel, self.changed = self.columns.seen[:], self._expected.popleft(), True
            self._revealer.reveal(self._intake.wait(parcel), parcel.number, 0, self.notes.reports.last, FORGOTTEN, None)
            for table, first, end in zip(COLUMNS, firsts, self.columns.seen, strict=False):
                self.notes.forgotten += end - first
                self._not_current[table] += end - first

    def note_rows(self, table: str, rows: np.ndarray) -> None:
        """Has these rows' keys judged again, as `touch_rows` does but without spelling them."""
        self.changed = True
        self._noted += (rows.astype(np.int64) << 8 | _TO_JUDGE << 4 | _TABLES.index(table)).tobytes()

    def take_noted(self) -> dict[str, Numbers]:
        """Returns the new rows whose keys must be judged, and clears that list.

        Many reports' at once cost less than each one's by themselves.
        """
        if not self._noted:
            return {}
        notes, self._noted = np.frombuffer(self._noted, np.int64), bytearray()
        found: dict[str, Numbers] = {}
        for code in np.flatnonzero(np.bincount(codes := notes & 255)).tolist():
            rows, why, table = notes[codes == code] >> 8, code >> 4, _TABLES[code & 15]
            if why == _TO_PLACE:
                self.telling += rows.tolist()
                continue
            if why == _WATCHED_KEY:
                rows = rows[[self._is_watched(table, key) for key in view(self.columns.keys[table])[rows].tolist()]]
            elif why == _WATCHED_PARENT:
                rows = rows[self.watched_parents.hold(table, view(self.parent[table])[rows])]
            if len(rows):
                found[table] = np.append(found[table], rows) if table in found else rows
        return found

    def _is_watched(self, table: str, hashed: int) -> bool:
        return hashed in self.names.hashes or self.watched_keys.holds(table, hashed)

    def _numbers(self, tallies: bytes) -> list[int]:
        """Of the subnets of a summary. Those that are new get the next."""
        labelled, known, numbers = self._revealer.numbers, self.notes.subnet_numbers, []
        for label, code in each_tally(tallies):
            if label >= len(labelled) or not labelled[label]:
                if (name := self.columns.text(code)) not in known:
                    known[name] = len(known)
                    self._open_subnet(name)
                self._revealer.label(label, known[name])
            numbers.append(labelled[label] - 1)
        return numbers

    def note_claims(self, rows: Numbers) -> None:
        """Tells `Claimants` that these rows of addresses are current claims."""
        pairs = view(self.subnet)[rows].astype(np.uint64) << np.uint64(32) | view(self.source["ips"])[rows]
        self.claimed += pairs.tobytes()

    def note_all_claims(self) -> None:
        marks = np.zeros(self.length("ips"), np.bool_)
        native.run("mark_claims", len(marks), native.address(self.columns.layout), marks, grain=_SCANNED_AT_ONCE)
        self.note_claims(np.flatnonzero(marks))

    def _open_subnet(self, name: str) -> None:
        self.subnet_names.append(name)
        self._subnets[self._subnets.grow(SUBNET_CELLS) + _REGISTERED] = bool(self._topology.registrars.get(name))

    def await_place(self, subnet: str) -> None:
        """Has the subnet's next claim counted as `telling`, even if it is on the same network as the last."""
        view(self._subnets).reshape(-1, SUBNET_CELLS)[self.notes.subnet_numbers[subnet], _PLACE] = 0

    def _register(self, subnet: str) -> None:
        """It may have gained or lost a registrar."""
        if (number := self.notes.subnet_numbers.get(subnet)) is not None:
            at, now = SUBNET_CELLS * number + _REGISTERED, bool(self._topology.registrars.get(subnet))
            if self._subnets[at] != now:
                self._subnets[at] = now
                (self.newly_registered if now else self.deregistered).add(subnet)

    def own(self, owners: list[Source], table: str, rows: Iterable[Row]) -> list[Claim]:
        """Returns these sources' current and ended rows that share a first column or an address with any of these."""
        ids, width = {owner.id for owner in owners}, len(INDEXED[table])
        keys = dict.fromkeys(row[:width] for row in rows)  # Each is looked up once, however many rows share it.
        return [claim for key in keys for claim in self._find(table, key) if claim.source.id in ids]

    def end(self, table: str, claim: Claim, ending: Ending) -> None:
        """Ends one current row, which stays as history."""
        self.changed = True
        self.status[table].cells[claim.number] = ENDED
        self._not_current[table] += 1
        self.notes.endings[table][claim.number] = ending
        row, source = claim.row, claim.source
        if table in JUDGED:
            self._after(table, ending).add(row[: len(INDEXED[table])])
        self._topology.take_back(source, table, row)
        if table == "subnets":
            self.redescribed.add(row.subnet)
            self._register(row.subnet)
        elif table == "ips" and claim.role == "claim":
            self.unclaimed.add((self.subnet[claim.number], source.id))

    def end_all(self, table: str, source: Source, rows: Numbers, ending: Ending) -> None:
        """Ends these current rows of this source. Those of the largest tables end with no Python for each."""
        if table in ("subnets", "vms", "links"):
            for claim in self.at(table, rows.tolist()):
                self.end(table, claim, ending)
            return
        self.changed = True
        view(self.status[table])[rows] = ENDED
        self._not_current[table] += len(rows)
        self.notes.endings[table].update(dict.fromkeys(rows.tolist(), ending))
        if table == "ips":
            self.unclaimed.update((subnet, source.id) for subnet in np.unique(view(self.subnet)[rows]).tolist())
        if table == "ips" and self._after(table, ending) is self.calmed[table]:
            self.calmed_addresses.append(rows)
        elif table in JUDGED:
            self._after(table, ending).update(self.columns.rows(table, rows, len(INDEXED[table])))

    def retire(self, source: Source, ending: Ending) -> None:
        """Ends all the current rows of a retired source."""
        for table in COLUMNS:
            if len(rows := self.numbers_of(table, source)):
                if table in JUDGED:  # A claim may have hidden another's migration.
                    self.touch_rows(table, self._with_other_claims(table, rows))
                self.end_all(table, source, rows, ending)

    def _with_other_claims(self, table: str, rows: Numbers) -> Numbers:
        """Those of these that are claims, and whose key may have another claim, current or not."""
        index = self.columns.index[table]
        rows = rows[view(self.role)[rows] < BINDING] if table == "ips" else rows
        found, at, others = np.zeros(len(rows), np.bool_), np.arange(len(rows)), index.newest(view(index.keys)[rows])
        while len(at := at[going := (others >= 0) & ~found[at]]):
            others = others[going]
            found[at] = (others != rows[at]) & (view(self.role)[others] < BINDING if table == "ips" else True)
            others = index.before(others)
        return np.asarray(rows[found])

    def _after(self, table: str, ending: Ending) -> set[Key]:
        """Where to note the key of a row that has ended."""
        calms = table in self.calmed and ending.why not in ("migrated", "changed")
        return self.calmed[table] if calms else self.touched[table]

    def forget(self, table: str, claim: Claim) -> None:
        """Drops an ended row from history."""
        self.status[table][claim.number] = FORGOTTEN
        del self.notes.endings[table][claim.number]
        if table in (*self.calmed, "attachments"):  # Some replicas would judge it again anyway, so all must.
            (self.calmed if table in self.calmed else self.touched)[table].add(claim.row[: len(INDEXED[table])])
        self.changed = True
        self.notes.forgotten += 1

    def withdraw(self, table: str, rows: Numbers) -> None:
        """Forgets these rows, current or not, as if they had never been told."""
        current = rows[view(self.status[table])[rows] == CURRENT]
        sources = view(self.source[table])[current]
        order, endings = np.argsort(sources, kind="stable"), self.notes.endings[table]
        for own in np.split(current[order], np.flatnonzero(np.diff(sources[order])) + 1) if len(current) else ():
            self.end_all(table, self._state.fleet.sources[self.source[table][own[0]]], own, Ending(0, "", 0, 0))
        if table in JUDGED and len(ended := np.setdiff1d(rows, current)):
            self.touch_rows(table, ended)
        view(self.status[table])[rows] = FORGOTTEN
        for number in rows.tolist():
            del endings[number]
        self.notes.forgotten += len(rows)

    def sort_endings(self) -> None:
        """Puts the endings back in the log's order. Call it after old ones have been added again."""
        for table, endings in self.notes.endings.items():
            self.notes.endings[table] = dict(sorted(endings.items(), key=lambda each: each[1].log_index))

    def touch(self, table: str, row: Row) -> None:
        """Has this row's key judged again."""
        if table in self.touched:
            self.changed = True
            self.touched[table].add(row[: len(INDEXED[table])])

    def rename_volumes(self, names: VolumeNames) -> None:
        for volume in (*self.names.groups, *names.groups):
            self.touch("volumes", (volume,))
        self.names = names
        for hashed in names.hashes:  # A row's company may have the other id.
            self.watched_keys.sift(("volumes", "attachments"), hashed)

    def join_volumes(self, pairs: list[tuple[str, str]]) -> None:
        """Gives each of these volumes one more id."""
        for volume in (name for pair in pairs for name in self.names.add(pair)):
            self.touch("volumes", (volume,))
            self.watched_keys.sift(("volumes", "attachments"), hash_text(volume))

    def await_registrar(self, claims: list[Claim[IpRow]], waiting: bool) -> None:
        """Marks whether these claims still wait for their registrar's report.

        Only one that does may be matched with a binding unseen.
        """
        for claim in claims:
            self.role[claim.number] = UNBOUND if waiting else CLAIM

    def recast(self, source: Source, subnet: str) -> None:
        """Changes the role of the source's rows in a subnet whose registrar it has become, or has stopped being."""
        registrar = self._topology.binds(source.id, subnet)
        rows = self.addresses_in([subnet], roles=(CLAIM, UNBOUND) if registrar else (BINDING,))
        rows = rows[(view(self.source["ips"])[rows] == source.id) & (view(self.status["ips"])[rows] == CURRENT)]
        if len(rows):
            view(self.role)[rows] = BINDING if registrar else CLAIM
            if registrar:
                self.unclaimed.add((self.notes.subnet_numbers[subnet], source.id))
            else:
                self.note_claims(rows[:1])
            self.touch_rows("ips", rows)

    def recast_claim(self, claim: Claim, role: int) -> None:
        """Gives a current row of an address this role, which makes it a witness's hold or a claim again."""
        rows = np.array([claim.number])
        self.recast_ports.append(claim.row.port)
        view(self.role)[rows] = role
        if role == CLAIM:
            self.note_claims(rows)
            self.telling.append(claim.number)
        else:
            self.made_holds += 1
            self.unclaimed.add((self.subnet[claim.number], claim.source.id))
        self.touch_rows("ips", rows)

    def may_bind(self, source: Source) -> bool:
        """Returns whether the source is or was a registrar."""
        return source.id in self._registrars

    def recast_guests(self, source: Source) -> None:
        """Sets the role of each address of a registrar that runs VMs.

        Such a host has one row for a binding and for its own VM's claim. It is a claim while that VM's port is there.
        """
        if source.id not in self._registrars or source.id not in self._state.map.usage:
            return
        ports, rows = self.numbers_of("ports", source), self.numbers_of("ips", source)
        ports = ports[view(self.parent["ports"])[ports] != np.uint64(BLANK)]
        used = np.isin(view(self.parent["ips"])[rows], view(self.columns.keys["ports"])[ports])
        roles = view(self.role)[rows]
        at = np.flatnonzero(used & (roles <= BINDING))  # Of two sources' rows for one port's address, the first.
        pairs = mix(view(self.columns.keys["ips"])[rows[at]], view(self.parent["ips"])[rows[at]])
        used[np.delete(at, np.unique(pairs, return_index=True)[1])] = False
        claimed, bound = rows[used & (roles == BINDING)], rows[~used & (roles < BINDING)]
        subnets = view(self.subnet)[bound]
        own = [n for n in np.unique(subnets).tolist() if self._topology.binds(source.id, self.subnet_names[n])]
        self.unclaimed.update((number, source.id) for number in own)
        for changed, role in ((claimed, CLAIM), (bound[np.isin(subnets, own)], BINDING)):
            if len(changed):
                view(self.role)[changed] = role
                self.touch_rows("ips", changed)
        self.note_claims(claimed)

    def take_unbound(self, subnets: Set[str], most: int | None) -> Numbers:
        """Returns up to `most` claims in these subnets that lack a binding although their registrar has reported.

        It returns each only once.
        """
        known = self.notes.subnet_numbers
        names = [name for name in subnets if name in known and self._topology.registrars.get(name)]
        if len(names) * _SCANNED_PER_WALKED < len(known):
            rows = self.addresses_in(names, roles=(UNBOUND,))
        else:
            wanted, roles = np.zeros(len(known) + 1, np.uint8), view(self.role)
            wanted[[known[name] for name in names]] = True
            parts = (slice(at, at + _SCANNED_AT_ONCE) for at in range(0, len(roles) + 1, _SCANNED_AT_ONCE))
            found = ((part.start, self.subnet.look_up(wanted, part) & (roles[part] == UNBOUND)) for part in parts)
            rows = np.concatenate([first + np.flatnonzero(marks) for first, marks in found])
        view(self.role)[rows := rows[:most]] = CLAIM
        return rows

    def touch_rows(self, table: str, rows: Numbers | list[int]) -> None:
        """Has these rows' keys judged again."""
        self.changed = True
        self.touched[table].update(self.columns.rows(table, rows, len(INDEXED[table])))

    def restore(self, columns: Columns, telling: Numbers) -> None:
        """Takes over a snapshot's columns, and rebuilds what is derived from them."""
        self.numbering, self.changed = self.numbering + 1, True
        self._point(columns)
        self._subnets, self.subnet_names = Column("I"), []
        for name in self.notes.subnet_numbers:
            self._open_subnet(name)
        self._start_intake()
        count, layout = self.length("ips"), native.address(self.columns.layout)
        native.run("link_kin", count, layout, self._subnets.address, 0, grain=count)
        self.telling = telling.tolist()
        self.note_all_claims()
        self.newly_registered = set(self._topology.registrars)
        self._registrars = set[int]().union(*self._topology.registrars.values())
        self._topology.replug(self.columns.rows("links", np.flatnonzero(view(self.status["links"]) == CURRENT)))

    def compact(self) -> None:
        """Frees the forgotten rows all at once. See `Compaction`."""
        compaction = Compaction(self)
        while compaction.step():
            pass
        self.adopt(compaction)

    def adopt(self, compaction: Compaction) -> None:
        """Goes on with the compacted columns. Rows that were expected are lost, so none should be."""
        self._drop_expected()
        for table, rows in self.take_noted().items():
            self.touch_rows(table, rows)
        notes = self.notes
        subnets, notes.forgotten = compaction.finish(), compaction.forgotten()
        for table, endings in notes.endings.items():
            numbers = compaction.renumber(table, list(endings)).tolist()
            notes.endings[table] = dict(zip(numbers, endings.values(), strict=True))
        for table, waiting in self.unswept.items():
            self.unswept[table] = compaction.renumber(table, waiting).tolist()
        self.telling = compaction.renumber("ips", self.telling).tolist()
        self.calmed_addresses = [compaction.renumber("ips", rows) for rows in self.calmed_addresses]
        view(subnets)[_REGISTERED::SUBNET_CELLS] = view(self._subnets)[_REGISTERED::SUBNET_CELLS]
        self._point(compaction.columns)
        self._subnets = subnets
        self._start_intake()
        notes.reports.keep(compaction.reports(), list(self.report.values()))
        self.watched_keys.keep("ports", self.children["ips"])
        self.numbering, self.changed = self.numbering + 1, True
