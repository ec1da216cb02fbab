"""One replica's entries: every entry's stamp and size, but only the newest bodies."""

from array import array
from bisect import bisect_right
from functools import partial

from msgspec.structs import replace

from rollcall.replica.log.core.disk import Job, Jobs, Read, Stored, Write
from rollcall.replica.log.core.messages import Record, Ref, Snapshot
from rollcall.replica.log.core.tuning import Tuning

OVERHEAD = 128  # Counted for each entry, so that byte limits also bound tiny ones.
_READS_KEPT = 10  # Two each for the store and four followers.


class History:
    last: int

    def __init__(self, stored: Stored, jobs: Jobs[Job], tuning: Tuning) -> None:
        self._jobs, self._tuning = jobs, tuning
        self._cuts = 0  # A write submitted before the latest cut says nothing of the entries now at its indexes.
        self._reading: set[int] = set()
        self.reset(stored.snapshot)
        for stamp, length in stored.entries:
            self._note(stamp, length)
        self.synced = self.last
        self._cached_from = self.last + 1

    def reset(self, snapshot: Snapshot | None) -> None:
        self.snapshot = snapshot
        self.verified = snapshot  # Its file has been checked, and given to no store since.
        # Entries above `base` can be read. base <= snapshot.index <= last.
        self.base = self.last = self.synced = snapshot.index if snapshot else 0
        self._starts = [self.base]  # Runs of one stamp.
        self._stamps = [snapshot.stamp if snapshot else 0]
        self._ends = array("q", [0])  # Running total of bytes, from `base` on.
        self._cache: dict[int, Record] = {}
        self._cached_from = self.last + 1
        self._read: dict[int, list[Record]] = {}  # Runs from the disk, by their first index.
        self._refs: dict[int, Ref] = {}  # Of the entries written in this boot.
        self._cuts += 1

    @property
    def position(self) -> tuple[int, int]:
        return self._stamps[-1], self.last

    def stamp_at(self, index: int) -> int | None:
        return self.run_at(index)[1] if self.base <= index <= self.last else None

    def run_at(self, index: int) -> tuple[int, int]:
        """The first index and the stamp of the run that holds `index`."""
        run = bisect_right(self._starts, index) - 1
        return self._starts[run], self._stamps[run]

    def end_of(self, stamp: int) -> int | None:
        if stamp not in self._stamps:
            return None
        following = self._stamps.index(stamp) + 1
        return self._starts[following] - 1 if following < len(self._starts) else self.last

    def bytes_between(self, after: int, through: int) -> int:
        return self._total(through) - self._total(after)

    def back_from(self, index: int, size: int) -> int:
        """The earliest base that keeps under `size` bytes up to `index`."""
        return min(index, self.base + bisect_right(self._ends, self._total(index) - size))

    def write(self, first: int, records: list[Record]) -> None:
        if first <= self.last:
            self._cut(first)
        for record in records:
            self._note(record.stamp, len(record.data))
            self._cache[self.last] = record
            if record.ref:
                self._refs[self.last] = record.ref
        self._jobs.submit(Write(first, records), partial(self._written, self._cuts, self.last))

    def batch(self, first: int, through: int) -> list[Record]:
        """Some entries from `first` on. None at all while they are being fetched from disk: ask again later."""
        last = min(self._fitting(first, self._tuning.batch_bytes), through)
        if first >= self._cached_from:
            return [self._cache[index] for index in range(first, last + 1)]
        if run := self._read.pop(first, None):
            self._fetch(first + len(run))  # Ahead of the reader.
            if rest := run[last + 1 - first :]:
                self._read[last + 1] = rest
            return run[: last + 1 - first]
        self._fetch(first)
        return []

    def evict(self, needed_from: int) -> None:
        if self._read and needed_from >= self._cached_from:
            self._read.clear()
        while self._cached_from <= self.synced:
            held = self.bytes_between(self._cached_from - 1, self.synced)
            needed = self._cached_from >= needed_from
            if held <= (self._tuning.cache_bytes if needed else self._tuning.idle_cache_bytes):
                return
            del self._cache[self._cached_from]
            self._cached_from += 1

    def trim(self, snapshot: Snapshot, base: int) -> None:
        self.snapshot = snapshot
        for index in range(self._cached_from, base + 1):
            del self._cache[index]
        self._cached_from = max(self._cached_from, base + 1)
        self._refs = {index: ref for index, ref in self._refs.items() if index > base}
        run = bisect_right(self._starts, base) - 1
        del self._starts[:run], self._stamps[:run], self._ends[: base - self.base]
        self.base = base

    def _fitting(self, first: int, size: int) -> int:
        return max(first, self.base + bisect_right(self._ends, self._total(first - 1) + size) - 1)

    def _fetch(self, first: int) -> None:
        if first < self._cached_from and first not in self._reading and first not in self._read:
            self._reading.add(first)
            job = Read(first, min(self._fitting(first, self._tuning.read_bytes), self._cached_from - 1))
            self._jobs.submit(job, partial(self._fetched, self._cuts, first))

    def _total(self, index: int) -> int:
        return self._ends[min(max(index, self.base), self.last) - self.base]

    def _note(self, stamp: int, length: int) -> None:
        self.last += 1
        self._ends.append(self._ends[-1] + length + OVERHEAD)
        if stamp != self._stamps[-1]:
            self._starts.append(self.last)
            self._stamps.append(stamp)

    def _cut(self, first: int) -> None:
        for index in range(max(first, self._cached_from), self.last + 1):
            del self._cache[index]
        runs = bisect_right(self._starts, first - 1)
        del self._starts[runs:], self._stamps[runs:], self._ends[first - self.base :]
        self.last = first - 1
        self.synced = min(self.synced, self.last)
        self._cached_from = min(self._cached_from, first)
        self._read.clear()
        self._refs = {index: ref for index, ref in self._refs.items() if index < first}
        self._cuts += 1

    def _written(self, cuts: int, last: int, _: None) -> None:
        if cuts == self._cuts:
            self.synced = last

    def _fetched(self, cuts: int, first: int, records: list[Record]) -> None:
        self._reading.discard(first)
        if cuts == self._cuts:
            refs = self._refs
            self._read[first] = [replace(r, ref=refs[i]) if i in refs else r for i, r in enumerate(records, first)]
            if len(self._read) > _READS_KEPT:
                del self._read[next(iter(self._read))]
