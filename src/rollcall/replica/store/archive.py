"""The export archive that `rollcall.model.service.Service.export` describes.

A tar member begins with its size, and a CSV file with the names of all its attributes. So each large table is gone
through twice, a slice at a time: once to measure it, and once to write it. Only a few slices' text exists at once.
"""

import hashlib
import struct
import tarfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import zstandard
from numpy.typing import NDArray

from rollcall.common import heap
from rollcall.export.threads import map_ahead
from rollcall.model.export_marks import KEPT_FOR, SHARING_UNPROVEN
from rollcall.model.tables import (
    COLUMNS,
    KEY_WIDTH,
    MAX_FIELD_BYTES,
    gathered,
    pack_attributes,
    row_fields,
    spread,
    unpack_attributes,
)
from rollcall.model.views import AuditRecord
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.columns.index import Index
from rollcall.replica.facts.backup import blanks, contradictions
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.rows import ordered
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.facts.rows.state import Provenance
from rollcall.replica.facts.rows.volume_names import BY_VOLUME
from rollcall.replica.queries import carried_doubts, census, holders, readings, set_apart, sides, withheld
from rollcall.replica.queries.likeness import Grounds
from rollcall.replica.queries.readings import VERDICT_COLUMNS, header
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.conflicts.troubles import is_leftover
from rollcall.replica.rules.grants import checks, owners
from rollcall.replica.rules.moves import traced
from rollcall.replica.rules.verdicts import foreign
from rollcall.replica.rules.world import World
from rollcall.replica.store import cells, child
from rollcall.replica.store.attributes import Attributes, TooSparse
from rollcall.replica.store.unshown import unshown

FORMAT = 1
THREADS = 6  # Each holds several copies of a slice. The reader is no faster than these.
SLICE_ROWS = 1 << 15  # Numbered in 16 bits.
MOST_CELLS = 1 << 24  # In a slice, with the empty ones.
FEW_KINDS = 64
MOST_RECENT = 10_000  # Fewer than the ledger keeps of either kind.
MANY_ROWS, MANY_SUBNETS = 500_000, 5000  # Either takes longer than forking does.
_MEASURES = struct.Struct("<QQ")  # A file's size and rows.


@dataclass(frozen=True, slots=True)
class _File:
    size: int
    pieces: Iterable[bytes | memoryview]
    rows: int = 0


_Placing = Callable[[Callable[[], _File]], Callable[[], _File]]


@dataclass(frozen=True, slots=True)
class _Extras:
    """A slice's attributes, and what the backup fills in. Rows that come out alike are of one kind."""

    kind: NDArray[np.uint16]  # Of each row.
    fields: dict[str, pa.Array]  # By column, one for each kind.
    unseen: dict[str, list[int]]  # By column, the kinds that take it from the backup.


def _report(origin: Provenance | None) -> str:
    return f"{origin.session}.{origin.sequence}@{origin.log_index}" if origin else ""


def _slices(found: census.Survey, size: int) -> list[Callable[[], census.Census]]:
    """Agents' rows, then those that only the backup has, each in the order in which they lie in memory.

    Each is listed only when it is wanted, since the whole list would be four times the size of `found`."""
    rest = found.rest.only(found.rest.claim >= 0)
    found.label[rest.claim], found.backup[rest.claim] = rest.label, rest.backup
    listed = found.rest.only(found.rest.claim < 0)
    listed = listed.only(np.argsort(listed.backup))
    wanted = found.label != census.NO_ENTRY

    def reported(first: int) -> census.Census:
        return found.census(first + np.flatnonzero(wanted[first : first + size]), slice(0))

    slices = [partial(reported, at) for at in range(0, len(wanted), size) if wanted[at : at + size].any()]
    return [
        *slices,
        *(partial(listed.only, slice(at, at + size)) for at in range(0, len(listed.label), size)),
    ]


def _prefer_unshared(world: World, found: census.Survey) -> None:
    """Of the backup's rows for a volume, the census takes any. It is multi-attach only if every one says so."""
    listed = world.backup.columns
    keys, shared = view(listed.keys["volumes"]), listed.scan("volumes", 4, "true")
    rivals = np.setdiff1d(np.flatnonzero(within(keys, np.unique(keys[shared]))), shared)
    if len(rivals):
        safer = {row[0]: at for row, at in sorted(zip(listed.rows("volumes", rivals), rivals, strict=True))[::-1]}
        taken = np.arange(len(keys))
        taken[shared] = [safer.get(row[0], at) for row, at in zip(listed.rows("volumes", shared), shared, strict=True)]
        for numbers in (found.backup, found.rest.backup):
            numbers[numbers >= 0] = taken[numbers[numbers >= 0]]


def _leave_out_earlier_holders(world: World, found: census.Survey) -> None:
    if numbers := ordered.standing(world):
        found.backup[numbers] = found.rest.backup[np.isin(found.rest.claim, numbers)] = -1


def _extras(world: World, part: census.Census, known: dict[object, _Extras]) -> _Extras:
    """`known` has some that had few kinds, by those. Most slices of a large table have the same."""
    table, sides = part.table, ((world.claims.columns, part.claim), (world.backup.columns, part.backup))
    # No attributes hash to 0, and that must differ from no row in the backup.
    said, blank = np.zeros(len(part.claim), np.uint64), (part.backup >= 0).astype(np.uint16)
    may_lack = (part.claim >= 0) & (part.backup >= 0)
    for columns, rows in sides:
        said *= np.uint64(1_000_003)
        there = rows >= 0
        said[there] += columns.hashes(table, len(COLUMNS[table]), rows[there])
        may_lack &= (said != 0) | (table in blanks.NEVER_EMPTY)  # Any table's row may call a column unseen.
        blank <<= np.uint16(len(names := COLUMNS[table][KEY_WIDTH[table] :]))
        for bit, name in enumerate(names if may_lack.any() else ()):
            blank[may_lack] += blanks.are_empty(columns, table, name, rows[may_lack]).astype(np.uint16) << bit
    mixed = said * np.uint64(1_000_003) + blank
    runs = np.flatnonzero(np.append(True, mixed[1:] != mixed[:-1]))
    distinct, first, places = np.unique(mixed[runs], return_index=True, return_inverse=True)
    kind, key = places.astype(np.uint16).repeat(np.diff(runs, append=len(mixed))), None
    if len(distinct) <= FEW_KINDS and (key := (table, part.claim[0] >= 0, distinct.tobytes())) in known:
        return _Extras(kind, known[key].fields, known[key].unseen)
    found = _of_kinds(world, part.only(runs[first]), blank[runs[first]], kind)
    if key and len(known) < FEW_KINDS:
        known[key] = found
    return found


def _of_kinds(world: World, first: census.Census, blank: NDArray[np.uint16], kind: NDArray[np.uint16]) -> _Extras:
    """Returns a slice's extras, from one entry of each kind and the bits that say which of its columns are blank."""
    table, sides = first.table, ((world.claims.columns, first.claim), (world.backup.columns, first.backup))
    ours, listed = (Attributes(columns, table, rows) for columns, rows in sides)

    # Of the values, only `unseen` bears on what the backup fills in. So one example stands for all of its shape.
    present = (np.sign(at) for side in (ours, listed) for at in side.places.values())
    marks = np.stack([blank, ours.numbered("unseen"), *present], axis=1).astype(np.uint16, order="C")
    shapes = marks.view(f"V{marks[0].nbytes}").ravel()
    _, examples, shape, counts = np.unique(shapes, return_index=True, return_inverse=True, return_counts=True)
    taken: dict[str, Numbers] = defaultdict(lambda: np.zeros(len(blank), np.int64))
    unseen: dict[str, list[int]] = {}
    from_backup = []
    for entry, kinds in zip(examples.tolist(), np.split(np.argsort(shape), counts.cumsum()[:-1]), strict=True):
        fields, names = _filled(world, table, int(first.claim[entry]), int(first.backup[entry]))
        for name in set(names) & set(COLUMNS[table]):
            unseen.setdefault(name, []).extend(kinds.tolist())
        for name in (name for name in fields if name not in COLUMNS[table]):
            side, before = (listed, len(ours.values)) if name in names else (ours, 0)
            taken[header(name)][kinds] = before + side.places[name][kinds]
        from_backup.append(" ".join(map(header, names)))
    values = pa.concat_arrays([ours.values, listed.values])
    by_column = {name: cells.from_texts(values.take(at)) for name, at in taken.items()}
    by_column["from_backup"] = cells.from_rows([from_backup], 1).take(shape)
    return _Extras(kind, by_column, unseen)


def _with_owners(world: World, part: census.Census, extras: _Extras) -> _Extras:
    """A volume's last VM may be gone, and a store that is rebuilt from the export takes no `absent` row."""
    sides = (world.claims.columns, part.claim), (world.backup.columns, part.backup)
    unnamed, found = np.ones(len(part.claim), np.bool_), [""] * len(part.claim)
    for columns, rows in sides:
        unnamed[rows >= 0] &= blanks.are_empty(columns, "volumes", "project", rows[rows >= 0])
    columns, rows = sides[0] if part.claim[0] >= 0 else sides[1]
    for at, (volume,) in zip(np.flatnonzero(unnamed).tolist(), columns.rows("volumes", rows[unnamed], 1), strict=True):
        found[at] = owners.spell(owners.of_volume(world, volume))
    return _with_column(extras, owners.LAST_PROJECT, found)


def _disputes(world: World) -> dict[int, str]:
    """By the number of each row of a VM that several hosts report."""
    copies = (claim for key, _ in world.troubles.found["vms"].each() for claim in world.claims.current("vms", key))
    return {copy.number: " ".join(map(header, sides.disputed(world, "vms", copy.row))) for copy in copies}


def _with_column(extras: _Extras, added: str, found: Sequence[str]) -> _Extras:
    """`found` has a value for each row."""
    return _with_values(extras, added, {at: text for at, text in enumerate(found) if text})


def _with_values(extras: _Extras, added: str, found: dict[int, str]) -> _Extras:
    """Returns the extras with a further column, in which only these rows have a value. Each becomes a kind."""
    if not found:
        return extras
    rows, kind = np.fromiter(found, np.int64), extras.kind.copy()
    known = int(kind.max()) + 1
    former = np.append(np.arange(known), kind[rows])  # Of each kind. There are two slices' worth at most.
    kind[rows] = known + np.arange(len(rows))
    return _Extras(
        kind,
        {name: column.take(former) for name, column in extras.fields.items()}
        | {added: cells.from_rows([[""] * known, list(found.values())], 1)},
        {name: np.flatnonzero(np.isin(former, kinds)).tolist() for name, kinds in extras.unseen.items()},
    )


def _filled(world: World, table: str, claim: int, backup: int) -> tuple[dict[str, str], list[str]]:
    old = world.backup.columns.row(table, backup) if backup >= 0 else None
    if old and claim < 0:
        return row_fields(table, old), sorted(unpack_attributes(old[-1]))
    return readings.filled(table, world.claims.columns.row(table, claim), old)


def _own_columns(world: World, part: census.Census, extras: _Extras) -> list[cells.Column]:
    table, names, listed = part.table, COLUMNS[part.table], world.backup.columns
    side, rows = (world.claims.columns, part.claim) if part.claim[0] >= 0 else (listed, part.backup)
    codes = side.matrix(table).take(rows, axis=0)
    shown = [cells.from_pool(side, codes[:, at]) for at in range(len(names))]
    for name, kinds in extras.unseen.items():
        at, wanted = names.index(name), np.isin(extras.kind, kinds)
        filled = cells.from_pool(listed, listed.matrix(table)[part.backup[wanted], at])
        shown[at] = shown[at].replaced(wanted, filled.spelled())
    if table in BY_VOLUME and (groups := world.claims.names.groups):
        shown[0] = shown[0].translated(shown[0], {name: group[0] for name, group in groups.items()})
    if table == "volumes" and (volumes := world.state.operator.volume_kinds):  # `multiattach` is the last column.
        declared = {volume: readings.declared_multiattach(world, volume) for volume in volumes}
        shown[-1] = shown[-1].translated(shown[0], {volume: flag for volume, flag in declared.items() if flag})
    if table == "vms" and ("leftover" in extras.fields or (part.label == census.RESERVED).any()):
        texts, places = side.values(table, len(names), rows)  # As in `readings.show`. The power is the last column.
        is_left = np.array(list(map(is_leftover, texts)), np.bool_)[places] & (part.label == census.LIVE)
        shown[-1] = shown[-1].replaced(is_left | (part.label == census.RESERVED), cells.cell("stopped"))
    return shown


def _only_named(world: World, found: census.Census) -> list[dict[str, str]]:
    """Rows of a key and a verdict alone."""
    rows = {}
    for entry, label in enumerate(found.label.tolist()):
        key, (state, reason) = found.key(world, entry), census.LABELS[label]
        rows[key] = dict(zip(COLUMNS[found.table], key, strict=False)) | {"state": state, "reason": reason}
    return list(rows.values())


class _Resources:
    """The tables that are too large for a Python call a row."""

    def __init__(self, world: World) -> None:
        self._world, self._grounds = world, Grounds(world)
        self._disputes = _disputes(world)
        self._keepers: dict[int, str] = {}
        self._known: dict[object, _Extras] = {}
        self._kept = Index.of(np.zeros(0, np.uint64))  # Their keys.
        self._unproven = set(carried_doubts.unproven_sharers(world))
        users = ((vm, claim) for volume, vm in self._unproven for claim in world.claims.find("attachments", (volume,)))
        self._unproven_rows = [claim.number for vm, claim in users if claim.row.vm == vm]
        self._labels = cells.from_rows(census.LABELS, 2)
        reports = sorted(world.claims.notes.reports.items())
        self._report_numbers = np.array([number for number, _ in reports], np.int64)
        origins = ((f"agent:{world.state.fleet.sources[origin.source].host}", _report(origin)) for _, origin in reports)
        self._origins = cells.from_rows(chain(origins, [("backup", "")]), 2)

    def file(self, table: str) -> _File:
        found = census.to_show(self._world, table, self._grounds)
        bare = list(set_apart.take_over(self._world, found).values())
        bare += _only_named(self._world, withheld.take_out(self._world, found))
        if table == "ips":
            holders.Shared(self._world, found).show_each()
            _leave_out_earlier_holders(self._world, found)
            self._keepers = carried_doubts.unnamed_keepers(self._world, _slices(found, SLICE_ROWS))
            self._kept = Index.of(np.fromiter(self._keepers, np.uint64))
        if table == "volumes":
            _prefer_unshared(self._world, found)
        marks = [self._marks_of(table, row) for row in bare]
        bare = [row | more for row, more in zip(bare, marks, strict=True)]
        slices, measured, names = self._cut(found, SLICE_ROWS, set(chain(*marks)))
        columns = (*COLUMNS[table], *VERDICT_COLUMNS[:-1], *names)
        top = _text([columns, *(tuple(row.get(name, "") for name in columns) for row in bare)])
        sizes = [size + len(extras.kind) * (len(names) - len(extras.fields)) for extras, size in measured]
        jobs = zip(slices, (extras for extras, _ in measured), sizes, strict=True)
        return _File(
            size=len(top) + sum(sizes),
            pieces=chain([top], map_ahead(lambda job: self._lines(job[0](), *job[1:], names), jobs, THREADS)),
            rows=len(bare) + sum(len(extras.kind) for extras, _ in measured),
        )

    def _marks_of(self, table: str, row: dict[str, str]) -> dict[str, str]:
        """For a row that is in no slice."""
        key = tuple(row[name] for name in COLUMNS[table][: KEY_WIDTH[table]])
        if table == "ips" and (ports := carried_doubts.keepers(self._world, key) - {row.get("port", "")}):
            return {KEPT_FOR: carried_doubts.spell(ports)}
        return {SHARING_UNPROVEN: "true"} if table == "attachments" and key in self._unproven else {}

    def _with_marks(self, part: census.Census, extras: _Extras) -> _Extras:
        if part.table == "ips" and self._keepers:
            keys = carried_doubts.address_hashes(self._world, part)
            kept = np.flatnonzero(self._kept.newest(keys) >= 0).tolist()
            return _with_values(extras, KEPT_FOR, {at: self._keepers[int(keys[at])] for at in kept})
        if part.table == "attachments" and self._unproven_rows and part.claim[0] >= 0:
            flags = np.where(np.isin(part.claim, self._unproven_rows), "true", "")
            return _with_column(extras, SHARING_UNPROVEN, flags.tolist())
        return extras

    def _cut(
        self, found: census.Survey, size: int, further: set[str]
    ) -> tuple[list[Callable[[], census.Census]], list[tuple[_Extras, int]], dict[str, int]]:
        """Slices, their measures, and the places of the last columns. Many rare attributes need shorter slices."""
        slices = _slices(found, size)
        heap.trim()
        with suppress(TooSparse):
            measured = list(map_ahead(lambda part: self._measure(part()), slices, THREADS))
            names = sorted(further.union(*(extras.fields for extras, _ in measured)) - {"from_backup"})
            if size == 1 or size * len(names) <= MOST_CELLS:
                return slices, measured, {name: at for at, name in enumerate(["from_backup", *names])}
        return self._cut(found, max(size // 4, 1), further)

    def _origin(self, part: census.Census) -> Numbers:
        if part.claim[0] < 0:
            return np.full(len(part.claim), len(self._origins) - 1)
        reports = view(self._world.claims.report[part.table])[part.claim]  # They ascend with the rows.
        firsts = np.flatnonzero(np.append(True, reports[1:] != reports[:-1]))
        return self._report_numbers.searchsorted(reports[firsts]).repeat(np.diff(firsts, append=len(reports)))

    def _measure(self, part: census.Census) -> tuple[_Extras, int]:
        """The size leaves out the columns that only other slices have."""
        extras = self._with_marks(part, _extras(self._world, part, self._known))
        if part.table == "volumes":
            extras = _with_owners(self._world, part, extras)
        if part.table == "vms" and self._disputes:
            extras = _with_column(extras, readings.DISPUTED, [self._disputes.get(n, "") for n in part.claim.tolist()])
        return extras, cells.size(self._columns(part, extras, cells.side_by_side(list(extras.fields.values()))))

    def _columns(self, part: census.Census, extras: _Extras, last: pa.Array) -> list[cells.Column]:
        """`last` has the end of the line for each kind."""
        verdict = cells.ready(self._labels, part.label), cells.ready(self._origins, self._origin(part))
        return [*_own_columns(self._world, part, extras), *verdict, cells.ready(last, extras.kind)]

    def _lines(self, part: census.Census, extras: _Extras, size: int, names: dict[str, int]) -> memoryview:
        own = {names[name]: column for name, column in extras.fields.items()}
        return cells.lines(self._columns(part, extras, cells.among_empty(own, len(names))), size)


def _text(rows: list[tuple[str, ...]]) -> memoryview:
    return cells.lines([cells.ready(cells.from_rows(rows, len(rows[0])), np.arange(len(rows)))])


def _from_dicts(columns: Iterable[str], rows: list[dict[str, str]]) -> _File:
    names = tuple(dict.fromkeys([*columns, *sorted({name for row in rows for name in row})]))
    text = _text([names, *(tuple(row.get(name, "") for name in names) for row in rows)])
    return _File(len(text), [text], len(rows))


def _described(
    world: World, table: str, names: Sequence[str], judge: Callable[[World, str], readings.Judgement]
) -> list[dict[str, str]]:
    rows = []
    for name in names:
        standing = judge(world, name)
        if standing.row:
            fields, filled = readings.filled(table, standing.row, standing.backup)
            source = world.topology.agent(standing.source.partition(":")[2])
            report = _report(source.last_report if source else None)
            verdict = (standing.state, standing.reason, standing.source, report, " ".join(map(header, filled)))
            rows.append({header(n): v for n, v in fields.items()} | dict(zip(VERDICT_COLUMNS, verdict, strict=True)))
    return rows


def _proof(world: World, name: str) -> str:
    subnet = world.topology.subnet(name)
    proof = checks.address_proof(world, subnet) if subnet and world.state.reports_count else ""
    return proof if isinstance(proof, str) else ""


def _limits(world: World, shown: dict[str, str]) -> dict[str, str]:
    """The limits that allocation goes by, where other sources say more than the row that is shown."""
    name, limits = shown["subnet"], {}
    if not (subnet := world.topology.subnet(name)):
        return {}
    said: dict[str, str] = {key: shown[key] for key in ("gateway_ip", "gateways", "allocation_pools") if key in shown}
    row = subnet.row._replace(attributes=pack_attributes(said))
    named = (ip for rows in world.spaces.descriptions(name) for each in rows for ip in ranges.gateways(each))
    if (gateways := {*named, *world.state.map.former_gateways.get(name, ())}) - set(ranges.gateways(row)):
        limits["gateway_ip"] = " ".join(sorted(gateways))
    if (spans := world.spaces.allocatable(subnet)) != contradictions.allowed(row):
        limits["allocation_pools"] = contradictions.spell_pools(spans)
    if listed := world.state.map.backup_subnets.get(name):
        kept = gathered(shown, "kept_back")
        if more := set(gathered(unpack_attributes(listed.attributes), "kept_back")).difference(kept):
            limits |= spread("kept_back", " ".join([*kept, *sorted(more)]))
    if len(limits.get("allocation_pools", "")) > MAX_FIELD_BYTES:  # The row's `kept_back` says the same as those gaps.
        gaps = map(ranges.pool, gathered(shown | limits, "kept_back"))
        whole = ranges.common([range(spans[0].start, spans[-1].stop)], [*spans, *gaps])
        limits["allocation_pools"] = contradictions.spell_pools(whole)
    return limits


def _small_table(world: World, name: str) -> _File:
    topology = world.topology
    if name == "scopes":
        scopes = [{"scope": s.scope, "state": s.state, "because": s.because} for s in Scopes(world).all()]
        return _from_dicts(("scope", "state", "because"), scopes)
    if name == "hosts":
        rows = _described(world, name, sorted({*topology.hosts, *topology.map.retired}), readings.judge_host)
        return _from_dicts((*COLUMNS[name], *VERDICT_COLUMNS), rows)
    rows = _described(world, name, topology.subnet_names(), readings.judge_subnet)
    rows = [row | _limits(world, row) | {"proof": _proof(world, row["subnet"])} for row in rows]
    return _from_dicts((*COLUMNS[name], *readings.EXPORT_COLUMNS), rows)


def _elsewhere(make: Callable[[], _File]) -> Callable[[], _File]:
    """Has another process make the file. That measures it at once, and writes its text only as fast as it is read."""

    def work(out: BinaryIO) -> None:
        file = make()
        out.write(_MEASURES.pack(file.size, file.rows))
        out.writelines(file.pieces)

    def file() -> _File:
        size, rows = _MEASURES.unpack_from(first := next(chunks, b""))
        return _File(size, chain([first[_MEASURES.size :]], chunks), rows)

    chunks = child.meanwhile(work)
    return file


def _here(make: Callable[[], _File]) -> Callable[[], _File]:
    return make


def _placing(world: World) -> _Placing:
    """Returns where files are made. Those of a large store are made side by side."""
    rows = max(world.claims.rows, sum(map(len, world.backup.columns.keys.values())))
    return _elsewhere if rows > MANY_ROWS or len(world.topology.subnet_names()) > MANY_SUBNETS else _here


def _tables(world: World, place: _Placing) -> Iterator[tuple[str, _File]]:
    """Yields them in the archive's order."""
    makers = {name: place(partial(_small_table, world, name)) for name in ("hosts", "subnets")}
    resources = _Resources(world)
    traced.find(world)  # Or each process would.
    makers |= {name: place(partial(resources.file, name)) for name in JUDGED if name != "ips"}
    makers["scopes"] = place(partial(_small_table, world, "scopes"))
    with ThreadPoolExecutor(1) as beside:
        addresses = partial(resources.file, "ips")  # They are too many for a pipe.
        makers["ips"] = beside.submit(addresses).result if place is _elsewhere else addresses
        for name in ("hosts", "subnets", *JUDGED, "scopes"):
            yield name, makers[name]()


def _unshown(world: World) -> _File:
    text = msgspec.json.encode(unshown(world))
    return _File(len(text), [text])


def _recent(records: list[AuditRecord]) -> dict[str, int | str]:
    """See `rollcall.export.archive.Recent`."""
    older, listed = records[:-MOST_RECENT], records[-MOST_RECENT:]
    marks = " ".join(hashlib.sha256(b"%d %.6f" % (each.index, each.at)).hexdigest()[:10] for each in listed)
    return {"since": older[-1].index if older else 0, "last": listed[-1].index if listed else 0, "marks": marks}


def _members(world: World, forecast: bool = False) -> Iterator[tuple[str, _File]]:
    state, counts, place = world.state, {}, _placing(world)
    left_out = place(partial(_unshown, world))
    for name, file in _tables(world, place):
        counts[name] = file.rows
        yield f"{name}.csv", file
    manifest = {"format": FORMAT, "index": state.index, "generation": state.epoch.generation, "rows": counts}
    manifest |= {"store": state.store, "backup": state.backup.id, "backup_unchecked": foreign.is_unchecked(world)}
    manifest["backup_bare"] = foreign.is_bare(world)
    manifest["backup_vouched"] = bool(state.backup.taken_at) or "" != state.backup.trusted == state.backup.id
    manifest["terms"] = [(first, hashlib.sha256(nonce).hexdigest()[:16]) for first, _, nonce in state.terms]
    manifest["recent"] = {"decisions": _recent(state.audit.decisions), "provisions": _recent(state.audit.provisions)}
    manifest["hosts_whole"] = world.cover.hosts_whole()
    if forecast or state.stands_by:
        manifest |= {"forecast": True, "rows": {}} if forecast else {"standby": True}
    manifest |= {"leaps": state.operator.leaps} if state.operator.leaps else {}
    manifest |= {"strangers_generation": heard} if (heard := state.epoch.strangers_generation) else {}
    if len(text := b"".join((file := left_out()).pieces)) != file.size:
        raise RuntimeError("the reports that no table shows are incomplete")
    manifest["unshown"] = msgspec.Raw(text)
    for name, text in (
        ("epoch.txt", b"%d\n" % state.epoch.generation),
        ("manifest.json", msgspec.json.encode(manifest)),
    ):
        yield name, _File(len(text), [text])


def write(world: World, out: BinaryIO, *, forecast: bool = False) -> None:
    """Not through `tarfile`, which would copy every byte three times."""
    compressor = zstandard.ZstdCompressor(level=1, threads=4, write_checksum=True)
    with compressor.stream_writer(out, closefd=False) as stream:
        for name, file in _members(world, forecast):
            member = tarfile.TarInfo(name)
            member.size, member.mtime = file.size, int(world.state.at)
            stream.write(member.tobuf())
            if (written := sum(map(stream.write, file.pieces))) != file.size:
                raise RuntimeError(f"{name} came to {written} bytes, and was measured as {file.size}")
            stream.write(bytes(-file.size % tarfile.BLOCKSIZE))
        stream.write(bytes(2 * tarfile.BLOCKSIZE))
