"""When keys are put to the rules of `Troubles`. None is judged until something needs it, or the store has time.

So a VM that moves during a rebuild is judged once, after its hosts have answered. A question about one key judges that
key and those that it belongs to. The rest go in batches, parents first. When many
are due, they wait in piles, and only those that `shapes` leaves over are ever spelled. See journal/judging-lazily.md.
"""

from itertools import compress, islice

import numpy as np

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.shelves import INDEXED, PARENT_COLUMN
from rollcall.replica.facts.fleet.names import take_some
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, FORGOTTEN, JUDGED
from rollcall.replica.facts.state import State
from rollcall.replica.rules.addresses.spaces import Spaces
from rollcall.replica.rules.conflicts import batches
from rollcall.replica.rules.conflicts.piles import Pile
from rollcall.replica.rules.conflicts.shapes import PAIRED, REGISTERED, Shapes
from rollcall.replica.rules.conflicts.troubles import PARENT_TABLE, Name, Troubles

WORTH_A_BATCH = 30  # Keys. Fewer are judged sooner one by one.
_ROWS_PER_KEY = 3  # Work is counted in keys that have so many rows.
_SORTED_PER_KEY = 12  # So many keys of a batch cost as much as judging one.
_PILED_PER_KEY = {"vms": 10, "ports": 10, "ips": 150, "volumes": 20}  # And so many of a pile, with their children.
_MOST_AT_ONCE, _UNBOUND_AT_ONCE, _FREED_AT_ONCE = 1000, 40_000, 20_000
_ORDER = {"vms": "vms", "ports": "ports", "ips": "ips", "volumes": "attachments"}  # With the rows that have parents.


class Judging:
    def __init__(self, state: State, topology: Topology, claims: Claims, spaces: Spaces, troubles: Troubles) -> None:
        self._state, self._topology, self._claims = state, topology, claims
        self._spaces, self._troubles = spaces, troubles
        self._rounds: dict[int, int] = {}  # By source that is awaited: the call it had answered when last looked at.
        self._due: dict[str, set[Key]] = {table: set() for table in JUDGED}
        self._due["attachments"] = self._due["volumes"]  # They are judged together.
        self._piles = {table: Pile(claims, own) for table, own in _ORDER.items()}
        self._held: dict[str, set[int]] = {}  # Until the next change: what has a hold, or as a volume several ids.
        self._fresh: set[Name] = set()  # Caught up since the last entry.
        # Addresses that have not been compared with their registrar: as they came, and by subnet.
        self._arrived: set[Key] = set()
        self._unchecked: dict[str, set[Key]] = {}

    @property
    def backlog(self) -> int:
        """Returns about how many keys are due."""
        parents = sum(map(len, self._troubles.changed.values()))
        due = sum(len(self._due[table]) + len(self._piles[table]) for table in _ORDER)
        return due + parents + len(self._claims.newly_registered)

    def _backup_changed(self) -> None:
        """The backup says whether a volume on a silent storage node is multi-attach, and some addresses shared."""
        self._due["ips"].update(self._troubles.shared_on_record)
        self._due["volumes"].update((volume,) for volume in self._troubles.shared_volumes)

    def collect(self) -> None:
        """Takes over the keys that have to be judged."""
        claims, troubles = self._claims, self._troubles
        if claims.has_another_backup:
            claims.has_another_backup = False
            self._backup_changed()
        piled = {table: self._take_in(table, rows) for table, rows in claims.take_noted().items()}
        self._spaces.refresh({table: rows for table, rows in piled.items() if len(rows)})
        self._held.clear()
        self._fresh.clear()
        self._find_answered()
        while claims.deregistered:
            subnet = claims.deregistered.pop()
            claims.touched["ips"].update((subnet, ip) for ip in troubles.unbound.get(subnet, ()))
        if claims.calmed_addresses:
            self._spell_calmed(np.concatenate(claims.calmed_addresses))
            claims.calmed_addresses.clear()
        for table, keys in claims.calmed.items():
            if keys:
                claims.touched[table].update(troubles.noted(table, keys) if table == "ips" else keys)
                keys.clear()
        self._let_go()
        self._arrived |= claims.touched["ips"]
        for table, keys in claims.touched.items():
            if keys:
                self._due[table] |= keys
                keys.clear()

    def _take_in(self, table: str, rows: Numbers) -> Numbers:
        """Returns those that it has piled. A volume with several rows in either table is never steady."""
        if table == "volumes" or len(rows) + self.backlog < WORTH_A_BATCH:
            self._claims.touch_rows(table, rows)
            return rows[:0]
        if table == "attachments":
            later = self._claims.columns.index[table].before(rows) >= 0
            self._claims.touch_rows(table, rows[later])
            table, rows = "volumes", rows[~later]
        self._piles[table].add(rows)
        return rows

    def _find_answered(self) -> None:
        awaited = self._troubles.awaited
        for number, names in list(awaited.items()):
            source = self._state.fleet.sources[number]
            if source.round == self._rounds.get(number) and not source.retired:
                continue
            self._rounds[number] = source.round
            for table, key in [name for name, index in names.items() if source.retired or source.round > index]:
                del names[table, key]
                self._due[table].add(key[: len(INDEXED[table])])
            if not names:
                del awaited[number], self._rounds[number]

    def _spell_calmed(self, rows: Numbers) -> None:
        """Only addresses that are noted matter."""
        columns, troubles = self._claims.columns, self._troubles
        noted = troubles.found["ips"].roots_of(keys := view(columns.keys["ips"])[rows])[0] > 0
        noted[troubles.named_among("ips", keys)] = True
        self._claims.calmed["ips"].update(columns.rows("ips", rows[noted], 2))

    def catch_up(self, table: str, key: Key) -> None:
        """Judges this key if it is due, and first those that it belongs to."""
        table, key = ("volumes", key[:1]) if table == "attachments" else (table, key)
        if table not in _ORDER or (table, key) in self._fresh:
            return
        self._fresh.add((table, key))
        own, due, inherits = _ORDER[table], self._due[table], False
        if self._may_inherit(own):
            rows = self._claims.find(own, key)
            parents = {claim.row[PARENT_COLUMN[own]] for claim in rows if claim.role != "binding"}
            for parent in parents:
                self.catch_up(PARENT_TABLE[own], (parent,))
            inherits = not self._troubles.changed[own].isdisjoint(parents)
        for each in zip(self._claims.names.all(key[0])) if table == "volumes" else (key,):
            if inherits or each in due or self._piles[table]:  # Judging it needlessly is quicker than a search.
                due.discard(each)
                self._troubles.judge(table, [each])

    def _may_inherit(self, table: str) -> bool:
        """Whether anything above this table is yet to be judged or passed down."""
        parent = PARENT_TABLE.get(table)
        due = parent and (self._troubles.changed[table] or self._due[parent] or self._piles[parent])
        return bool(due or (parent and self._may_inherit(parent)))

    def check_registrar(self, subnet: str) -> None:
        """Checks enough of the subnet's addresses to tell whether any is unbound."""
        if subnet in self._claims.newly_registered:
            self._take_unbound({subnet}, None)
        if (pile := self._piles["ips"]) and len(news := pile.news(self._claims.notes.subnet_numbers.get(subnet, -1))):
            wanted = batches.unheld(self._claims, news) & bool(self._topology.registrars.get(subnet))
            wanted[self._troubles.named_among("ips", news)] = True
            self._make_due("ips", pile.spell(news[wanted]))
        for key in self._arrived:
            self._unchecked.setdefault(key[0], set()).add(key)
        self._arrived.clear()
        troubles, keys = self._troubles, self._unchecked.get(subnet)
        if not keys or any((subnet, ip) not in keys for ip in troubles.unbound.get(subnet, ())):
            return
        if len(keys) >= WORTH_A_BATCH:
            asked = list(keys) if self._topology.registrars.get(subnet) else []
            unheld = compress(asked, batches.unheld(self._claims, hash_keys(asked)).tolist())
            keys = self._unchecked[subnet] = troubles.noted("ips", keys).union(unheld)
        while keys:
            troubles.check_registrar(key := keys.pop())
            if key[1] in troubles.unbound.get(subnet, ()):
                return

    def _take_unbound(self, subnets: set[str], most: int | None) -> None:
        if len(rows := self._claims.take_unbound(subnets, most)) >= WORTH_A_BATCH:
            self._piles["ips"].add(rows)
        elif len(rows):
            self._make_due("ips", self._claims.columns.rows("ips", rows, 2))
        self._troubles.rows_read += len(rows)
        if len(rows) != most:
            self._claims.newly_registered -= subnets

    def _make_due(self, table: str, keys: list[Key]) -> None:
        self._due[table].update(keys)
        if table == "ips":
            self._arrived.update(keys)

    def look_ahead(self, most: int) -> None:
        """Does only the work that the answers to a roll call under way will seldom undo."""
        if self._claims.newly_registered:
            return self._take_unbound(set(self._claims.newly_registered), _UNBOUND_AT_ONCE)
        for key in list(islice(self._due["volumes"], most // _ROWS_PER_KEY)):
            self._fresh.discard(("volumes", key))
            self.catch_up("volumes", key)
        return None

    @property
    def can_look_ahead(self) -> bool:
        return bool(self._claims.newly_registered or self._due["volumes"])

    def advance(self, most: float) -> None:
        """Judges about so many of the keys that are due, and no child before every parent."""
        troubles = self._troubles
        until = troubles.rows_read + _ROWS_PER_KEY * most
        self._let_go()
        while self._claims.newly_registered:
            self._take_unbound(set(self._claims.newly_registered), _UNBOUND_AT_ONCE)
            if troubles.rows_read > until:
                return
        for table, own in _ORDER.items():
            due, parents = self._due[table], troubles.changed.get(own, set())
            while self._piles[table] or parents or due:
                if (left := (until - troubles.rows_read) / _ROWS_PER_KEY) <= 0:
                    return
                count = int(min(left, _MOST_AT_ONCE)) + 1
                if self._piles[table]:
                    self._judge_shapes(table, own, count)
                elif parents:
                    self._hand_down(table, own, [parents.pop() for _ in range(min(count, len(parents)))], until)
                elif table in PARENT_TABLE and len(due) >= WORTH_A_BATCH:
                    keys = {due.pop() for _ in range(min(max(_SORTED_PER_KEY * count, WORTH_A_BATCH), len(due)))}
                    kinds, alone = self._sort(table, keys)
                    self._judge(table, kinds + [[key] for key in alone], until + 1)
                else:
                    troubles.judge(table, [due.pop()])
            due.clear()  # Or its table stays large, and each `pop` searches that.
            parents.clear()

    def _let_go(self) -> None:
        """Of addresses that have been judged, and so checked. Freeing a million at once would be a long step."""
        if self._arrived and not self._due["ips"]:
            take_some(self._arrived, _FREED_AT_ONCE)
        if self._unchecked and not self._due["ips"]:
            self._unchecked.clear()

    def _judge_shapes(self, table: str, own: str, count: int) -> None:
        pile, moves = self._piles[table], self._state.moves
        if table not in self._held:
            held = [(name,) for kind, name in (*moves.holds, *moves.missing) if kind == table]
            self._held[table] = set(self._claims.names.hashes if table == "volumes" else hash_keys(held).tolist())
        self._troubles.rows_read += 1 + _ROWS_PER_KEY * min(count, len(pile) // _PILED_PER_KEY[table])
        shapes = Shapes(self._claims, self._troubles, own, pile.take(count * _PILED_PER_KEY[table]))
        left, changed = shapes.judge(self._held[table], self._kind_of_subnet)
        self._make_due(table, pile.spell(left))
        for below, rows in _ORDER.items():
            if PARENT_TABLE.get(rows) == table and len(changed.keys):
                self._claims.watched_parents.switch_all(rows, changed.keys, changed.root_tables > 0)
                self._piles[below].add(self._children(rows, changed.keys))

    def _kind_of_subnet(self, number: int) -> int:
        name = self._claims.subnet_names[number]
        return PAIRED if name in self._spaces.paired() else REGISTERED * bool(self._topology.registrars.get(name))

    def _children(self, table: str, parents: Hashes) -> Numbers:
        rows = self._claims.children[table].find_all(parents)
        rows = rows[view(self._claims.status[table])[rows] != FORGOTTEN]
        return np.asarray(rows[view(self._claims.role)[rows] != BINDING] if table == "ips" else rows)

    def _hand_down(self, table: str, own: str, parents: list[str], until: float) -> None:
        """One parent's children are mostly alike, so they are judged together. The others wait for all parents."""
        claims, due, rows = self._claims, self._due[table], self._children(own, hash_keys(list(zip(parents))))
        if len(rows) >= WORTH_A_BATCH:
            hashes = view(claims.columns.keys[own])[rows]
            ended = within(hashes, hashes[view(claims.status[own])[rows] != CURRENT])
            self._piles[table].add(rows[~ended])
            rows = rows[ended]
        keys = set(claims.columns.rows(own, rows, len(INDEXED[own])))
        self._troubles.rows_read += 1 + (len(parents) + len(rows)) // _SORTED_PER_KEY
        if table == own and WORTH_A_BATCH <= len(keys) <= _SORTED_PER_KEY * _MOST_AT_ONCE:
            for key in keys:
                due.discard(key)
            kinds, keys = self._sort(table, keys)
            self._judge(table, kinds, until)
        due |= keys

    def _sort(self, table: str, keys: set[Key]) -> tuple[list[list[Key]], set[Key]]:
        """Those that need judging: in kinds, and those that are like no other."""
        held = ((name,) for kind, name in (*self._state.moves.holds, *self._state.moves.missing) if kind == "ports")
        alone = self._spaces.may_have_rivals(keys) if table == "ips" else keys.intersection(held)
        batch = batches.Batch(self._state, self._claims, table, list(keys - alone if alone else keys))
        kinds, others = batch.sort(self._troubles.noted(table, keys), self._topology.registrars)
        self._troubles.rows_read += _ROWS_PER_KEY * len(keys) // _SORTED_PER_KEY
        return kinds, alone.union(others)

    def _judge(self, table: str, kinds: list[list[Key]], until: float) -> None:
        """It may overrun by as much again as a slice's sorting takes, so that the sorting is not wasted."""
        troubles = self._troubles
        until = max(until, troubles.rows_read + _ROWS_PER_KEY * min(len(kinds), _MOST_AT_ONCE // 3))
        for keys in kinds:
            if troubles.rows_read > until:
                self._due[table].update(keys)
            else:
                troubles.judge(table, keys)
