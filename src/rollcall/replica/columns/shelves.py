"""The memory behind a set of tables, laid out so that the kernel's threads can fill it while it is being read."""

from array import array
from collections.abc import Iterator, Mapping, Sequence
from operator import add, gt

import msgspec
import numpy as np
from numpy.typing import NDArray

from rollcall.model.blocks import width
from rollcall.model.tables import COLUMNS, Key, Row
from rollcall.replica import native
from rollcall.replica.columns.column import Column, Shelf
from rollcall.replica.columns.hashing import BLANK
from rollcall.replica.columns.index import Chains, Index

PARENT_COLUMN = {"ports": 2, "ips": 2, "attachments": 1}
# Addresses are indexed by subnet and address, everything else by its first column.
INDEXED = {table: (0, 1) if table == "ips" else (0,) for table in COLUMNS}
NUMBERS = {table: number for number, table in enumerate(COLUMNS)}
STRINGS, BYTES, COUNTS = range(len(COLUMNS), len(COLUMNS) + 3)  # Counts are of each table's rows, then of these.
LEAST_ROOM = 4096
_MOST_ROOM = 64 << 20
_FEWEST_FORESEEN, _MOST_FORESEEN = 200_000, 60_000_000  # Rows.
_MOST_MADE_AHEAD, _PARTS_AHEAD = 3_000_000, 32  # Rows: about 300 MiB.
_TEXT_BYTES, _ROW_BYTES = 16, 100  # Of a row, at a low guess.
_NAMES = [table.encode() for table in COLUMNS]
_NAMED_AT = native.addresses(_NAMES)
_BLANKS = array("B", bytes(4096))
_NO_INDEX = (0,) * 5
_PER_PORT = 2  # Addresses, about: their index by port needs that many times fewer buckets.
Found = tuple[int, Row, int, int]  # A row's number, the row, its source and its role.
_found = msgspec.msgpack.Decoder(list[Found])


def _most_in(size: int) -> list[int]:
    """Each count, for blocks of this size."""
    return [*(size // (4 * width(table)) for table in COLUMNS), size, size]


class Shelves:
    def __init__(self, stamped: bool = False) -> None:
        """Agents' rows are `stamped` with whose they are, and what has become of them."""
        self.seen, self.filled = array("Q", [0] * COUNTS), array("Q", [0] * COUNTS)
        self.linked = array("Q", [0] * 2 * len(COLUMNS))  # By table: the rows in its own index, and in its children's.
        seen = self.seen
        self.pool, self.offsets = Shelf("B", seen, BYTES), Shelf("Q", seen, STRINGS, more=1)
        self.codes = {table: Shelf("I", seen, number, width(table)) for table, number in NUMBERS.items()}
        self.keys = {table: Shelf("Q", seen, number) for table, number in NUMBERS.items()}
        self.parent = {table: Shelf("Q", seen, NUMBERS[table]) for table in PARENT_COLUMN}
        self.index = {table: Index(keys) for table, keys in self.keys.items()}
        self.children = {table: Index(keys) for table, keys in self.parent.items()}
        self.stamps: dict[str, dict[str, Shelf]] = {}
        if stamped:
            for table, at in NUMBERS.items():
                own = Shelf("I", seen, at), Shelf("I", seen, at), Shelf("B", seen, at)
                self.stamps[table] = dict(zip(("source", "report", "status"), own, strict=True))
            self.stamps["ips"] |= {"subnet": Shelf("I", seen, NUMBERS["ips"]), "role": Shelf("B", seen, NUMBERS["ips"])}
        self._kin = Shelf("I", seen, NUMBERS["ips"])  # A link to the address before in the same subnet.
        self._larger: dict[Index, Chains] = {}  # What threads are building, for indexes that will be outgrown.
        self._ahead: tuple[native.Errand, NDArray[np.uint8], list[int]] | None = None  # What stops it, and its counts.
        self._emptying: native.Errand | None = None
        self._room = 0  # The bytes of blocks that are sure to fit.
        self.layout = self.next_layout = array("Q")  # The kernel's `Layout`: for readers, and with `_larger`.

    def stored(self) -> dict[str, Shelf]:
        """`reindexing` derives the rest."""
        named = {f"{table}.codes": codes for table, codes in self.codes.items()}
        named |= {f"{table}.{name}": each for table, own in self.stamps.items() for name, each in own.items()}
        return {"pool": self.pool, "offsets": self.offsets} | named

    def look_up(self, table: str, key: Key, by_parent: bool = False) -> list[Found]:
        """The rows that begin with `key`, or have it as their parent, oldest first. None that is forgotten."""
        if not self.layout:
            return []
        text, number, found = "\0".join(key).encode(errors="surrogatepass"), NUMBERS[table], _BLANKS[:]
        asked = self.layout.buffer_info()[0], self.seen[number], 2 * number + by_parent, text, len(text), len(key)
        while (size := native.find_key(*asked, *found.buffer_info())) > len(found):
            found = array("B", bytes(size))
        return _found.decode(found[:size])[::-1] if size else []

    def has_room(self, size: int) -> bool:
        return size <= self._room and bool(self.layout)

    def make_room(self, size: int) -> None:
        """For blocks of this size, whatever they hold. It takes address space only. Unless it has that room already,
        no thread may be at work."""
        if not self.has_room(size):
            self._room = max(size, LEAST_ROOM, min(max(self.filled[BYTES] // 2, 4 * size), _MOST_ROOM))
            self._reserve(self._room)
        self._room -= size

    def foresee(self, rows: Mapping[str, int]) -> None:
        """About so many rows are to come. If there are none yet, the indexes get their size at once. The columns take
        warm huge pages, or else threads make the first small ones. A wrong guess costs only some memory."""
        counts = [min(rows.get(table, 0), _MOST_FORESEEN) for table in COLUMNS]
        if self.layout or (total := sum(counts)) < _FEWEST_FORESEEN:
            return
        for second, indexes in enumerate((self.index, self.children)):
            for table, index in indexes.items():
                index.chains = Chains.for_keys(counts[NUMBERS[table]] // (_PER_PORT if second else 1))
        is_warm = 2 * Column.warm_bytes >= total * _ROW_BYTES
        most = total if is_warm else _MOST_MADE_AHEAD
        counts = [count * min(total, most) // total for count in (*counts, total, _TEXT_BYTES * total)]
        self._reserve(_MOST_ROOM, counts)
        self.adopt_indexes()
        self._room = _MOST_ROOM
        wanted: list[tuple[Column, int]] = [(shelf, shelf.length_for(counts)) for shelf in self._shelves()]
        for table, index in (*self.index.items(), *self.children.items()):
            if count := counts[NUMBERS[table]]:
                wanted += (index.chains.links, count), (index.chains.heads, len(index.chains.heads))
        if is_warm:
            for column, cells in wanted:
                column.prefer_huge_pages(cells)
            return
        errand, stop = native.Errand(alive=(wanted,)), np.zeros(1, np.uint8)
        for part in range(_PARTS_AHEAD):
            for column, cells in wanted:
                column.touch_part(errand, cells, part, _PARTS_AHEAD)
            errand.add("stop_if", 1, stop)
        errand.start()
        self._ahead = errand, stop, counts

    def _shelves(self) -> list[Shelf]:
        return [*self.stored().values(), *self.keys.values(), *self.parent.values(), *[self._kin] * bool(self.stamps)]

    def _reserve(self, size: int, foreseen: Sequence[int] = (0,) * COUNTS) -> None:
        more = _most_in(size)
        counts = [have + extra + ahead for have, extra, ahead in zip(self.filled, more, foreseen, strict=True)]
        if self._ahead and any(map(gt, counts, map(add, self._ahead[2], _most_in(_MOST_ROOM)))):  # A column may move.
            self._ahead[1][0] = 1
            self._ahead[0].wait()
            self._ahead = None
        for shelf in self._shelves():
            shelf.make_room(counts)
        for second, indexes in enumerate((self.index, self.children)):
            for table, index in indexes.items():
                number, chains = NUMBERS[table], index.chains
                likely = more[number] // (4 if table == "ips" else 32)  # A wrong guess slows one lot.
                keys = (self.filled[number] + likely) // (_PER_PORT if second else 1)
                if keys > len(chains.heads):  # Small ones leap further, since each leap links every row again.
                    chains = self._larger[index] = Chains.for_keys(keys if keys >> 20 else 2 * keys)
                    self.linked[2 * number + second] = 0
                chains.links.grow(max(0, counts[number] - len(chains.links)))
        self.next_layout = self._layout(self._larger)
        self.layout = self._layout({}) if self._larger else self.next_layout

    def _layout(self, larger: dict[Index, Chains]) -> "array[int]":
        words = [self.pool.address, self.offsets.address, BLANK]
        for table, number in NUMBERS.items():
            words += _NAMED_AT[number], width(table), len(INDEXED[table]), PARENT_COLUMN.get(table, 0)
            words.append(self.codes[table].address)
            for index in (self.index[table], self.children.get(table)):
                words += index.fields(larger.get(index, index.chains)) if index else _NO_INDEX
            words += [each.address for each in self.stamps[table].values()][:3] if self.stamps else (0, 0, 0)
        own = self.stamps.get("ips")
        return array(
            "Q", [*words, *((own["subnet"].address, self._kin.address, own["role"].address) if own else [0] * 3)]
        )

    def adopt_indexes(self) -> None:
        """The threads have finished the first lot since room was made."""
        outgrown = [column for index in self._larger for column in index.chains[:2]]
        if large := [column for column in outgrown if column.stretches()]:  # Unmapping them full would take a while.
            self._emptying = errand = native.Errand(alive=(large,))
            for column in large:
                column.drop_pages(errand)
            errand.start()
        for index, chains in self._larger.items():
            index.chains = chains
        self._larger, self.layout = {}, self.next_layout

    def stretches(self) -> Iterator[int]:
        for column in (*self.stored().values(), *[self._kin] * bool(self.stamps)):
            yield from column.stretches()
        for index in (*self.index.values(), *self.children.values()):
            yield from (*index.keys.stretches(), *index.chains.heads.stretches())
            yield from index.chains.links.stretches(len(index.keys))

    def reveal_all(self) -> None:
        self.seen[:] = self.filled

    def reindexing(self) -> native.Errand:
        """Once `seen` is loaded. The stored columns must be so before it starts, and nothing may read until it ends."""
        self.filled[:], self._room = self.seen, 0
        for index in (*self.index.values(), *self.children.values()):
            index.chains = Chains.for_keys(0)
        self._reserve(0)
        self.adopt_indexes()
        self.linked[:] = array("Q", [self.seen[at // 2] for at in range(len(self.linked))])
        layout, errand = native.address(self.layout), native.Errand(alive=(self,))
        for index in (*self.index.values(), *self.children.values()):
            for column in (index.keys, index.chains.heads, index.chains.links):
                column.touch_pages(errand)
        if self.stamps:
            self._kin.touch_pages(errand)
        for number in NUMBERS.values():
            errand.add("hash_table", self.seen[number], layout, number, grain=8 * native.ROWS_PER_GRAIN)
        grain = 1 if self.seen[BYTES] >> 16 else len(self.linked)
        firsts = np.zeros(len(self.linked), np.uint64)
        return errand.add("link_tables", len(firsts), layout, firsts, native.address(self.filled), grain=grain)

    def find_places(self, errand: native.Errand) -> NDArray[np.bool_]:
        """The errand goes on to mark enough addresses to show each subnet, and each network on which it has ports.
        It also marks agents' claims whose port is unknown."""
        marks = np.zeros(len(self.keys["ips"]), np.bool_)
        errand.hold(self)
        fields = native.address(self.layout), len(self.keys["ports"]), marks
        errand.add("find_places", len(marks), *fields, grain=32 * native.ROWS_PER_GRAIN)
        return marks
