"""The write-ahead log: entries, terms and votes in numbered, append-only segments.

Only a segment's mark is rewritten in place. An entry replaces those at and after its index, and each segment opens with
the whole state, so that older segments can simply be deleted.
"""

from array import array
from collections import deque
from typing import Any, get_args

import msgspec

from rollcall.model.errors import BadInput
from rollcall.replica.log import frames, members_file
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import (
    Install,
    Job,
    Overtook,
    Read,
    ReadChunk,
    Reading,
    Save,
    State,
    Stored,
    Trim,
    Verify,
    Write,
    WriteChunk,
)
from rollcall.replica.log.core.messages import Kind, Record, Snapshot, term_of
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import FULL, Folder
from rollcall.replica.log.frames import HEADER_BYTES, Damaged, Frame
from rollcall.replica.log.marks import SUFFIX, Marks, name_of
from rollcall.replica.log.snapshots import Snapshots

_KINDS: tuple[Kind, ...] = get_args(Kind)
_STATE, _RESET = 100, 101  # Frames that hold a `_Header`. A reset also discards every earlier entry.


class _Header(msgspec.Struct, frozen=True):
    state: State
    snapshot: Snapshot | None


class _Places:
    """Where each entry from `first` on is."""

    def __init__(self) -> None:
        self.first = 1
        self.segments, self.offsets, self.lengths = array("q"), array("q"), array("q")

    def put(self, index: int, segment: int, offset: int, length: int) -> None:
        if not self.first <= index <= self.first + len(self.offsets):
            self.clear(index)
        if (keep := index - self.first) < len(self.offsets):
            del self.segments[keep:], self.offsets[keep:], self.lengths[keep:]
        self.segments.append(segment)
        self.offsets.append(offset)
        self.lengths.append(length)

    def clear(self, first: int) -> None:
        self.first = first
        del self.segments[:], self.offsets[:], self.lengths[:]

    def drop_through(self, index: int) -> None:
        count = max(0, index + 1 - self.first)
        del self.segments[:count], self.offsets[:count], self.lengths[:count]
        self.first += count


class Storage:
    _header: _Header

    def __init__(self, folder: Folder, replica: int, size: int, tuning: Tuning, outside: Folder | None = None) -> None:
        """`outside` holds the `members_file`. Only a caller that never changes the members may leave it out."""
        self._folder, self._tuning, self._outside = folder, tuning, outside
        self.snapshots = Snapshots(folder)
        self.notes: list[str] = []  # What `open` dropped or set aside, for the operator.
        self._blank = State("", replica, size, empty=True)
        self._blocked = False  # The first job in line has just failed.
        self._forget(self._blank)

    def open_a_copy(self) -> Stored:
        """Whichever replica's it is. Raises `Damaged`."""
        return self._load(is_own=False)

    def open(self) -> Stored:
        try:
            stored = self._load()
        except Damaged as damage:
            self.set_aside(str(damage))
            stored = Stored(self._header.state)
        if recorded := self._outside and members_file.read(self._outside):
            stored.state, stored.recorded = _with_newest_members(stored.state, recorded), recorded.version
        self._header = _Header(stored.state, self._header.snapshot)
        return stored

    def set_aside(self, reason: str) -> None:
        """Leaves an empty disk that still knows its cluster."""
        self.notes.append(f"moved the log to {self._folder.set_aside()}, and will rejoin as an empty disk: {reason}")
        self._forget(msgspec.structs.replace(self._blank, cluster=self._header.state.cluster))

    def check(self) -> None:
        """Whether the files are still those that were written. Cheap: it reads none."""
        self._folder.check()
        self._marks.check_files(names := self._folder.names())
        if self._header.snapshot:
            self.snapshots.check_file(self._header.snapshot, names)

    def perform(self, jobs: deque[Job]) -> list[Any]:
        """Does one or more jobs from the front, with one sync for neighbouring writes, and gives their results.

        After an `OSError` the jobs are still there, and the call can be repeated. After `Damaged`, set the log aside.
        """
        if self._blocked and (place := next((n for n, job in enumerate(jobs) if isinstance(job, Reading)), 0)):
            result = self._do(jobs[place])
            del jobs[place]
            return [Overtook(place, result)]
        self._blocked = True
        writes: list[Save | Write] = []
        size = 0
        for job in jobs:
            if not isinstance(job, Save | Write) or size >= self._tuning.segment_bytes:
                break
            writes.append(job)
            size += sum(len(record.data) for record in job.records) if isinstance(job, Write) else 0
        if writes:
            self._write(writes)
        results = [None] * len(writes) or [self._do(jobs[0])]
        for _ in results:
            jobs.popleft()
        self._blocked = False
        return results

    def _do(self, job: Job) -> Any:
        match job:
            case Read():
                return self._read(job.first, job.last)
            case ReadChunk():
                return self.snapshots.read(job.snapshot, job.offset, job.size)
            case WriteChunk():
                self.snapshots.write(job)
            case Install():
                return self._install(job.snapshot)
            case Verify():
                self.snapshots.verify(job.snapshot)
            case Trim():
                self._append([], _Header(self._header.state, job.snapshot))
                self._drop_through(job.base)
                self.snapshots.remove_older(job.snapshot, job.in_use)
        return None

    def _forget(self, state: State) -> None:
        self._header = _Header(state, None)
        self._places = _Places()
        self._marks = Marks(self._folder)
        self._segment = 1
        self._end = 0  # Everything in the newest segment up to here is synced.
        self._spoiled = False  # A failed write may have left bytes beyond that.

    def _write(self, jobs: list[Save | Write]) -> None:
        states = [job.state for job in jobs if isinstance(job, Save)]
        entries = [pair for job in jobs if isinstance(job, Write) for pair in enumerate(job.records, job.first)]
        if states and states[-1].empty != self._header.state.empty and entries:
            # The state is written first, so that no entry outlives its term. But "not empty" must follow its entries.
            self._append(entries, _Header(msgspec.structs.replace(states[-1], empty=True), self._header.snapshot))
            entries = []
        self._append(entries, _Header(states[-1], self._header.snapshot) if states else None)

    def _append(self, entries: list[tuple[int, Record]], header: _Header | None, kind: int = _STATE) -> None:
        folder = self._folder
        if self._spoiled and name_of(self._segment) in folder.names():
            folder.truncate(name_of(self._segment), self._end)
            folder.sync(name_of(self._segment))
        self._spoiled = False
        if self._end and folder.size(name_of(self._segment)) != self._end:
            raise Damaged(f"{name_of(self._segment)} was changed while it was in use")
        if self._end >= self._tuning.segment_bytes or (kind == _RESET and self._end):
            self._segment, self._end = self._segment + 1, 0
        batch = [Frame(_KINDS.index(r.kind), index, r.stamp, self._end, r.data) for index, r in entries]
        if header or not self._end:
            batch.insert(0, Frame(kind, 0, 0, self._end, msgspec.msgpack.encode(header or self._header)))
        self._spoiled = True
        name = name_of(self._segment)
        folder.write(name, self._end, [part for frame in batch for part in (frames.header(frame), frame.body)])
        folder.sync(name)
        if not self._end:
            folder.sync_names()
        self._spoiled, self._header = False, header or self._header
        for frame in batch:
            if frame.number:
                self._places.put(frame.number, self._segment, self._end, len(frame.body))
            self._end += HEADER_BYTES + len(frame.body)
        if batch:
            self._marks.note(self._segment, batch[0], self._end)
            self._marks.write()
        folder.check()

    def _read(self, first: int, last: int) -> list[Record]:
        places = self._places
        records: list[Record] = []
        at, stop = first - places.first, last - places.first + 1
        while at < stop:
            segment, start, end = places.segments[at], places.offsets[at], at + 1
            while end < stop and places.segments[end] == segment:
                end += 1
            size = places.offsets[end - 1] + HEADER_BYTES + places.lengths[end - 1] - start
            data = self._folder.read(name_of(segment), start, size)
            for place in range(at, end):
                frame = frames.parse(data, places.offsets[place] - start)
                if frame is None or frame.number != places.first + place:
                    raise Damaged(f"entry {places.first + place} in {name_of(segment)} fails its checksum")
                records.append(Record(frame.stamp, _KINDS[frame.kind], frame.body))
            at = end
        return records

    def _install(self, snapshot: Snapshot) -> bool:
        if not self.snapshots.finish(snapshot):
            return False
        self._append([], _Header(self._header.state, snapshot), _RESET)
        self._places.clear(snapshot.index + 1)
        self._drop_through(snapshot.index)
        return True

    def _drop_through(self, base: int) -> None:
        self._places.drop_through(base)
        needed = self._places.segments[0] if self._places.segments else self._segment
        for segment in self._segments():
            if segment < needed:
                self._marks.forget(segment)
                self._folder.remove(name_of(segment))

    def _segments(self) -> list[int]:
        stems = (name.removesuffix(SUFFIX) for name in self._folder.names() if name.endswith(SUFFIX))
        return [int(stem) for stem in stems if stem.isdecimal()]

    def _load(self, *, is_own: bool = True) -> Stored:
        segments = self._segments()
        # A crash can undo some deletions and not others. If a needed segment is missing, the check below says so.
        gaps = [at for at in range(1, len(segments)) if segments[at] != segments[at - 1] + 1]
        stamps: dict[int, int] = {}
        for segment in segments[max(gaps, default=0) :]:
            self._replay(segment, stamps, newest=segment == segments[-1])
        self._marks.check_found()
        if segments:
            self._settle_newest()
        self._folder.sync_names()
        state, snapshot, places = self._header.state, self._header.snapshot, self._places
        if is_own and (state.replica, state.size) != (self._blank.replica, self._blank.size):
            raise BadInput(
                f"{self._folder.path('')} belongs to replica {state.replica} of {state.size},"
                f" but the configuration says replica {self._blank.replica} of {self._blank.size}"
            )
        base = snapshot.index if snapshot else 0
        if places.offsets and places.first > base + 1:
            raise Damaged(f"entries {base + 1} to {places.first - 1} are missing")
        if snapshot:
            self.snapshots.verify(snapshot)
        self.snapshots.remove_all_but(snapshot)
        places.drop_through(base)
        return Stored(state, snapshot, [(stamps[i], length) for i, length in enumerate(places.lengths, places.first)])

    def _replay(self, segment: int, stamps: dict[int, int], newest: bool) -> None:
        name = name_of(segment)
        data = self._folder.read(name, 0, self._folder.size(name))
        self._segment, self._end = segment, 0
        try:
            for offset, frame in frames.scan(data):
                if frame.number:
                    self._places.put(frame.number, segment, offset, len(frame.body))
                    stamps[frame.number] = frame.stamp
                else:
                    self._header = msgspec.msgpack.decode(frame.body, type=_Header)
                    if frame.kind == _RESET:
                        self._places.clear(1)
                self._end = offset + HEADER_BYTES + len(frame.body)
                self._marks.note(segment, frame, self._end)
        except Damaged as damage:
            raise Damaged(f"{name}: {damage}") from damage
        if not newest and (self._end < len(data) or not data):
            raise Damaged(f"{name}: byte {self._end} starts a bad frame that had been synced")

    def _settle_newest(self) -> None:
        name = name_of(self._segment)
        if torn := self._folder.size(name) - self._end:
            self.notes.append(f"dropped a torn write of {torn} bytes from the end of {name}")
            self._folder.truncate(name, self._end)
        self._folder.sync(name)  # A killed process leaves writes that are readable but not yet safe.


def _with_newest_members(state: State, recorded: Configuration) -> State:
    """The log and the `members_file` each make up for the other. No configuration is newer than the term."""
    if recorded.version <= state.configuration.version:
        return state
    term = max(state.term, term_of(recorded.stamp))
    return msgspec.structs.replace(state, changed=recorded, term=term, vote=state.vote if term == state.term else None)


def can_wait(error: OSError) -> bool:
    """Whether to keep calling `perform`. After any other error, nobody knows what is on the disk."""
    return error.errno in FULL or isinstance(error, members_file.Unwritable)


def create(folder: Folder, replica: int, size: int, cluster: str) -> None:
    Storage(folder, replica, size, Tuning()).perform(deque([Save(State(cluster, replica, size))]))
