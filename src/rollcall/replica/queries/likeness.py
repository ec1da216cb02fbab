"""Which resources `verdicts.judge` cannot tell apart. A census judges one of each kind, and so holds no rule.

A resource's traits are all that the rules read of it. Ids count only as equal or unequal. Log positions count only by
their order: among themselves, and against the `Grounds`, which are all others that a rule compares them with. So a
hundred thousand rows that ended at as many moments still fall into a few kinds. A trait too many only costs time.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Hashable, Iterable
from functools import cached_property
from itertools import combinations, product
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import Key, unpack_attributes
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, hash_text, mix
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows import cards, second_hand
from rollcall.replica.facts.rows.chains import Flags, Layer, distinct, layers, within
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, ENDED
from rollcall.replica.rules.addresses import unplaced, unseen
from rollcall.replica.rules.conflicts.troubles import hiding_sharing
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cover import Windows
from rollcall.replica.rules.moves import stopped, suspects, traced, traces
from rollcall.replica.rules.verdicts import by_path, put_away, unsure, verdicts, whereabouts
from rollcall.replica.rules.world import World

UNREACHABLE, CLONED = 1, 2  # All that `judge` reads of the source of a claim that stands alone.
_MIX = np.uint64(0x9E3779B97F4A7C15)


class Grounds:
    """What is the same for every table."""

    def __init__(self, world: World) -> None:
        state = world.state
        standing, answered = bytearray(state.fleet.last_source + 1), [0] * (state.fleet.last_source + 1)
        for sources in world.topology.sources.values():
            for source in sources:
                standing[source.id] = UNREACHABLE * (not source.reachable) + CLONED * (len(sources) > 1)
        for source in state.fleet.sources.values():
            answered[source.id] = source.round
        self.standing, self.answered = np.frombuffer(standing, np.uint8), np.array(answered, np.int64)  # By source.
        moments = {0, state.index, state.backup.index, *state.operator.released.values()}
        moments.update(state.operator.released_attachments.values())
        moments.update(source.round for source in state.fleet.sources.values())
        moments.update(window.round for source in state.fleet.sources.values() for window in source.windows)
        for proof in (*world.proofs.tables.values(), *world.proofs.subnets.values()):
            moments.update((proof.round, proof.index))
        for release in state.operator.releases.values():
            moments.update((release.index, release.round, release.proof.round, release.proof.index))
        self._moments = sorted(moments)
        heard = {source.host for source in state.fleet.sources.values() if source.round and not source.retired}
        self.unheard = [host for host in world.topology.hosts.keys() - heard if not absences.has_answered(world, host)]
        self._ends = sorted({window.round for source in state.fleet.sources.values() for window in source.windows})

    def spans(self, source: Source) -> Hashable:
        """Its windows, by the calls that end anyone's."""
        return tuple((bisect_right(self._ends, window.baseline), window.round) for window in source.windows)

    def rank(self, index: int) -> int:
        return bisect_left(self._moments, index) + bisect_right(self._moments, index)

    def ranks(self, indexes: Numbers) -> Numbers:
        moments = np.array(self._moments)
        return np.searchsorted(moments, indexes) + np.searchsorted(moments, indexes, "right")


class _Traits:
    def __init__(self, count: int) -> None:
        self.mixed, self._added = np.zeros(count, np.uint64), 0

    def add(self, at: Numbers | slice, *traits: NDArray[Any]) -> None:
        self._added += 1  # So that it also counts which traits a resource has.
        self.mixed[at] = mix(self.mixed[at] * _MIX + np.uint64(self._added), *traits)


def _numbered(values: Iterable[Hashable]) -> Numbers:
    numbers: dict[Hashable, int] = {}
    return np.array([numbers.setdefault(value, len(numbers)) for value in values], np.int64)


def _by_text(side: Columns, table: str, column: int, rows: Numbers, trait: Callable[[str], Hashable]) -> Numbers:
    texts, places = side.values(table, column, rows)
    return _numbered(map(trait, texts))[places]


def _looked_up(keys: Hashes, values: dict[Key, int]) -> Numbers:
    """0 for a key that is not among them."""
    places = Index.of(hash_keys(list(values))).newest(keys)
    return np.array([*values.values(), 0], np.int64)[places]


class _Row(NamedTuple):
    """Of a layer: what is compared with the resource's other rows."""

    at: Numbers
    ids: list[NDArray[Any]]  # Its source and, for an address, its port.
    moments: list[Numbers]  # When it began, was last seen and ended.


class Likeness:
    """For resources of one table, given by their keys' hashes."""

    def __init__(self, world: World, grounds: Grounds, table: str, keys: Hashes) -> None:
        self._world, self._grounds, self._table, self._keys = world, grounds, table, keys
        self._traits, self._windows = _Traits(len(keys)), dict[int, tuple[Windows, Hashable]]()

    def examples(self, reported: list[Layer], listed: list[Layer], troubles: Numbers, alone: Numbers) -> Numbers:
        """For each resource the place of one that is like it. That one is its own example."""
        self._traits.add(slice(len(troubles)), troubles)
        self._traits.add(alone, self._keys[alone])
        unclaimed = np.ones(len(self._keys), np.bool_)
        rows = [self._reported(layer, unclaimed) for layer in reported]
        for newer, older in combinations(rows, 2):
            self._compare(newer, older)
        for row in rows:
            wanted = unclaimed[row.at]
            self._traits.add(row.at[wanted], *(self._grounds.ranks(each[wanted]) for each in row.moments))
        reported, listed = ([Layer(a[unclaimed[a]], r[unclaimed[a]]) for a, r in each] for each in (reported, listed))
        for layer in listed:
            self._listed(layer, rows)
        for layer in reported if self._table == "attachments" else ():
            self._migrated(layer)
        for layer in reported if self._table == "ips" else ():
            alone = layer.at[second_hand.may_have_lessees(self._world, layer.rows)]
            self._traits.add(alone, self._keys[alone])
        self._held(np.flatnonzero(unclaimed))
        for side, found in ((self._world.claims.columns, reported), (self._world.backup.columns, listed)):
            if found and len(found[0].at):
                self._surroundings(side, found[0])
        return Index.of(self._traits.mixed).newest(self._traits.mixed)

    def _reported(self, layer: Layer, unclaimed: Flags) -> _Row:
        claims, table, (at, rows) = self._world.claims, self._table, layer
        source, status = view(claims.source[table])[rows], view(claims.status[table])[rows]
        reports = distinct(brought := view(claims.report[table])[rows])
        began = np.array([claims.notes.reports[report].log_index for report in reports.tolist()], np.int64)
        began = began[reports.searchsorted(brought)]
        seen, (end, why, held) = self._grounds.answered[source], self._endings(table, rows, "log_index", "why", "held")
        seen[status == ENDED] = self._endings(table, rows[status == ENDED], "after")[0]
        traits, ids, claimed = [status, why, self._grounds.standing[source]], [source], status == CURRENT
        if table == "ips":
            role, ports = view(claims.role)[rows], view(claims.parent[table])[rows]
            shared = claims.columns.hashes(table, 4, rows) == np.uint64(hash_text("true"))
            traits += [np.maximum(role, BINDING - 1), ports == np.uint64(BLANK), shared]
            ids.append(ports)
            if len(ended := np.flatnonzero(status == ENDED)):
                self._traits.add(at[ended], unseen.each_kept_until(self._world, ports[ended]))
            claimed &= role < BINDING
            hiding = at[claimed][hiding_sharing(claims.columns, rows[claimed])]
            self._traits.add(hiding, self._keys[hiding])  # What it shows depends on the backup's ports.
            if len(bare := np.flatnonzero((role >= BINDING) & (ports == np.uint64(BLANK)))):
                named = _by_text(claims.columns, table, 5, rows[bare], lambda packed: bool(cards.named(packed)))
                self._traits.add(at[bare], named)
        unclaimed[at[claimed]] = False
        self._traits.add(at[held > 0], self._keys[at[held > 0]])  # They are few, so each is judged alone.
        self._traits.add(at, *traits, *(np.sign(a - b) for a, b in combinations((began, seen, end), 2)))
        return _Row(at, ids, [began, seen, end])

    def _migrated(self, layer: Layer) -> None:
        """Attachments that left by migration also depend on who uses each export of their volume, and since when."""
        claims, (at, rows) = self._world.claims, layer
        ended = np.flatnonzero(view(claims.status["attachments"])[rows] == ENDED)
        endings = map(claims.notes.endings["attachments"].__getitem__, rows[ended].tolist())
        left = ended[np.array([ending.why == "migrated" for ending in endings], np.bool_)]
        volumes = view(claims.columns.keys["attachments"])[rows[left]]
        unused = within(volumes, suspects.unexplained(self._world, volumes))
        self._traits.add(at[left], unused)
        left = left[within(volumes, suspects.attached(self._world, volumes)) & ~unused]
        found = claims.at("attachments", rows[left].tolist())
        self._traits.add(at[left], _numbered(verdicts.may_be_awaited(self._world, c.row.volume, [c]) for c in found))

    def _endings(self, table: str, rows: Numbers, *fields: str) -> list[Numbers]:
        """0 for a row that is current."""
        claims, found = self._world.claims, [np.zeros(len(rows), np.int64) for _ in fields]
        ended = np.flatnonzero(view(claims.status[table])[rows] == ENDED)
        endings = list(map(claims.notes.endings[table].__getitem__, rows[ended].tolist()))
        for column, field in zip(found, fields, strict=True):
            values = map(attrgetter(field), endings)
            column[ended] = _numbered(values) if field == "why" else np.fromiter(values, np.int64, len(ended))
        return found

    def _compare(self, newer: _Row, older: _Row) -> None:
        places = np.searchsorted(newer.at, older.at)
        order = np.zeros(len(places), np.int64)
        for ours, theirs in product([moment[places] for moment in newer.moments], older.moments):
            order = 3 * order + np.sign(ours - theirs)
        same = (ours[places] == theirs for ours, theirs in zip(newer.ids, older.ids, strict=True))
        self._traits.add(older.at, order, *same)

    def _listed(self, layer: Layer, reported: list[_Row]) -> None:
        listed, (at, rows) = self._world.backup.columns, layer
        if fates := self._fates if self._table == "ips" else self._unheard:
            self._whereabouts(self._table, layer, fates)
        if self._table == "attachments" and self._written_off:
            self._whereabouts(self._table, layer, self._written_off)
        omitting = self._world.topology.omitting["volumes"]
        if self._table == "volumes" and omitting and self._world.state.reports_count:
            self._whereabouts("volumes", layer, dict.fromkeys(zip(omitting), 1))
            self._traits.add(at, within(self._keys[at], self._world.joins.with_paths))
        if self._table != "ips":
            return
        ports = listed.hashes("ips", 2, rows)
        self._traits.add(at, ports == np.uint64(BLANK), unseen.each_kept_until(self._world, ports))
        if since := self._world.state.operator.listed_since:
            self._traits.add(at, _looked_up(listed.hashes("ips", (0, 1, 2), rows), since))
        place_of = np.full(len(self._keys), -1, np.int32)
        place_of[at] = np.arange(len(at))
        for row in reported:
            ours = np.flatnonzero((theirs := place_of[row.at]) >= 0)
            self._traits.add(row.at[ours], row.ids[1][ours] == ports[theirs[ours]])

    def _whereabouts(self, table: str, layer: Layer, fates: dict[Key, int]) -> None:
        """The hosts of these rows of the backup, and of the ports and VMs that may speak for them."""
        listed, claims, (at, rows) = self._world.backup.columns, self._world.claims, layer
        hosts = listed.hashes(table, whereabouts.HOST_COLUMN[table], rows)
        blank = hosts == np.uint64(BLANK)
        self._traits.add(at, blank, _looked_up(hosts, fates))
        if not (parent := whereabouts.PARENT_TABLE.get(table)):
            return
        at, rows = (at, rows) if table == "ips" else (at[blank], rows[blank])
        names, index = listed.hashes(table, PARENT_COLUMN[table], rows), listed.index[parent]
        if table == "attachments":
            reported, crowded = layers(claims.columns.index["vms"], names, view(claims.status["vms"]))
            self._traits.add(at[crowded], names[crowded])
            self._traits.add(at[reported[0].at] if reported else at[:0])
        known = np.flatnonzero((places := index.newest(names)) >= 0)
        places = places[known]
        self._traits.add(at[known], (index.before(places) >= 0) * (places + 1))
        self._whereabouts(parent, Layer(at[known], places), fates)

    def _held(self, at: Numbers) -> None:
        """What other resources, or an operator, say of it."""
        world, table, keys = self._world, self._table, self._keys[at]
        if not len(at):
            return
        found = traced.find(world)
        self._traits.add(at[found.holds(table, keys)])
        self._traits.add(at[found.awaits(table, keys)])
        self._traits.add(at[within(keys, world.lookalikes.keys(table))])
        if table in ("vms", "ports"):
            self._traits.add(at[within(keys, stopped.hashes(world, table))])
        noted: list[dict[Any, int]] = [dict.fromkeys(unsure.hidden_keys(world, table), 1)]
        if table == "ips":
            lasting = world.spaces.gateway_keys(), unplaced.unplaced_keys(world)
            spared = {(subnet, ip): 1 for subnet, ips in world.state.operator.spared.items() for ip in ips}
            noted += [world.state.operator.released, spared, *(dict.fromkeys(each, 1) for each in lasting)]
        if table == "attachments":
            noted.append(world.state.operator.released_attachments)
        for values in filter(None, noted):
            self._traits.add(at, _looked_up(keys, values))

    def _surroundings(self, side: Columns, layer: Layer) -> None:
        """An address's subnet; an attachment's volume and its exports; a volume's attachments."""
        table, (at, rows) = self._table, layer
        if table in ("volumes", "attachments") and by_path.applies(self._world):
            alone = at[within(side.hashes(table, 0, rows), self._world.joins.with_paths)]
            self._traits.add(alone, self._keys[alone])
        if table in ("volumes", "attachments") and (sharing := self._world.joins.sharing_a_path):
            self._traits.add(at, within(side.hashes(table, 0, rows), suspects.hashed([*sharing])))
        if table == "ips":
            self._traits.add(at, _by_text(side, table, 0, rows, self._subnet))
            if len(anywhere := unplaced.addresses(self._world)):
                marked = within(addresses := side.hashes(table, 1, rows), anywhere)
                self._traits.add(at[marked], addresses[marked])
        elif table == "attachments":
            volumes = side.hashes(table, 0, rows)
            self._of_volumes(at, volumes, "volumes", {1: self._node, 5: lambda packed: _attribute(packed, "exports")})
            self._of_volumes(at, volumes, "exports", {2: self._client})
            self._former_clients(at, volumes)
            self._put_away(at, volumes, side.hashes(table, 1, rows))
        elif table == "volumes":
            stored = {3: lambda packed: bool(_attribute(packed, "backend_id"))}
            self._of_volumes(at, self._keys[at], "attachments", stored)

    def _put_away(self, at: Numbers, volumes: Hashes, vms: Hashes) -> None:
        """Few VMs of the backup vanish while their host is watched, or are abandoned. Those are judged one by one."""
        world, columns = self._world, self._world.claims.columns
        ends = world.claims.notes.endings["vms"].items()
        rows = [number for number, end in ends if traces.is_in_doubt(end) or put_away.may_outlive(world, end)]
        left = view(columns.keys["vms"])[np.array(rows, np.int64)]
        left = left[(world.backup.columns.index["vms"].newest(left) >= 0) & ~within(left, self._running(left))]
        alone = at[within(vms, np.append(left, suspects.hashed([*world.state.operator.abandoned])))]
        self._traits.add(alone, self._keys[alone])
        if omitting := world.topology.omitting["volumes"]:  # Nobody may have looked for its volume.
            listed = world.backup.columns
            known = np.flatnonzero((places := listed.index["volumes"].newest(volumes)) >= 0)
            hosts = listed.hashes("volumes", whereabouts.HOST_COLUMN["volumes"], places[known])
            self._traits.add(at[known], _looked_up(hosts, dict.fromkeys(zip(("", *omitting)), 1)))
            several = known[listed.index["volumes"].before(places[known]) >= 0]
            self._traits.add(at[several], volumes[several])
            self._traits.add(at, within(volumes, world.joins.with_paths))
        seen, crowded = layers(columns.index["vms"], vms, view(world.claims.status["vms"]))
        self._traits.add(at[crowded], vms[crowded])
        self._traits.add(at[seen[0].at] if seen else at[:0])
        self._traits.add(at, within(volumes, suspects.attached(world, volumes)))

    def _running(self, vms: Hashes) -> Hashes:
        """Those whose newest row is current."""
        claims = self._world.claims
        return np.asarray(vms[view(claims.status["vms"])[claims.columns.index["vms"].newest(vms)] == CURRENT])

    def _of_volumes(self, at: Numbers, volumes: Hashes, table: str, told: dict[int, Callable[[str], Any]]) -> None:
        claims, status = self._world.claims, view(self._world.claims.status[table])
        found, crowded = layers(claims.columns.index[table], volumes, status)
        self._traits.add(at[crowded], volumes[crowded])
        for places, rows in found:
            traits = [_by_text(claims.columns, table, column, rows, trait) for column, trait in told.items()]
            ended = self._grounds.ranks(self._endings(table, rows, "log_index")[0])
            self._traits.add(at[places], status[rows], ended, *traits)

    def _former_clients(self, at: Numbers, volumes: Hashes) -> None:
        """Which of those that have answered no call since their export ended are still waited for."""
        world, claims = self._world, self._world.claims
        status = view(claims.status["exports"])
        for places, rows in layers(claims.columns.index["exports"], volumes, status)[0]:
            places, rows = places[ended := status[rows] == ENDED], rows[ended]
            clients, which = claims.columns.values("exports", 2, rows)
            heard = np.array([self._last_call(client) for client in clients], np.int64)[which]
            unheard = heard <= self._endings("exports", rows, "log_index")[0]
            found = claims.at("exports", rows[unheard].tolist())
            awaited = (frozenset(map(self._node, verdicts.former_clients(world, [c]))) for c in found)
            self._traits.add(at[places[unheard]], _numbered(awaited))

    def _last_call(self, client: str) -> int:
        world = self._world
        return min((traces.last_call(world, host) for host in world.topology.hosts_named(client)), default=0)

    def _shown_by(self, windows: Windows) -> Hashable:
        """Many subnets share theirs. Keeping it keeps its id unique."""
        if id(windows) not in self._windows:
            lists = windows.missing, windows.attested, windows.unfenced, windows.unheard
            heard = absences.all_once_answered(self._world, windows)
            shown = *map(bool, lists), heard, windows.round, self._grounds.rank(windows.baseline)
            self._windows[id(windows)] = windows, shown
        return self._windows[id(windows)][1]

    def _subnet(self, name: str) -> Hashable:
        world, subnet = self._world, self._world.topology.subnet(name)
        trusted = bool(subnet and verdicts.trusted_registrar(world, subnet))
        remembered = world.proofs.subnets.get(name), world.state.operator.releases.get(name)
        return trusted, self._shown_by(world.cover.reach(subnet)), remembered

    def _node(self, host: str) -> Hashable:
        spans = tuple(map(self._grounds.spans, self._world.topology.sources.get(host, ())))
        return self._shown_by(self._world.cover.host(host, "attachments")), spans, host in self._world.topology.unsure

    def _client(self, name: str) -> Hashable:
        return frozenset(map(self._node, self._world.topology.hosts_named(name)))

    @cached_property
    def _unheard(self) -> dict[Key, int]:
        """The hosts that have never answered, by what they have shown."""
        hosts = self._grounds.unheard
        return dict(zip(zip(hosts), (1 + _numbered(map(self._node, hosts))).tolist(), strict=True))

    @cached_property
    def _written_off(self) -> dict[Key, int]:
        return {(host,): 1 for host in self._world.state.map.retired if put_away.is_written_off(self._world, host)}

    @cached_property
    def _fates(self) -> dict[Key, int]:
        """Those, and until when others had neither answered nor been retired."""
        world, unheard = self._world, set(self._grounds.unheard)
        hosts = {*world.state.map.retired, *world.state.operator.unheard_at_release, *unheard}
        return {(host,): 2 * absences.accounted_after(world, host) + (host in unheard) for host in hosts}


def _attribute(packed: str, name: str) -> str:
    return unpack_attributes(packed).get(name, "")
