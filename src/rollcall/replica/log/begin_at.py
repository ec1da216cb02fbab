"""A log that begins at a snapshot which an operator saved. See journal/snapshots.md."""

from collections import deque
from random import Random

from msgspec.structs import replace

from rollcall.replica.log.core.disk import Install, Job, Save, State, Stored, Write, WriteChunk
from rollcall.replica.log.core.messages import STAMP_BITS, ColdStart, Record, Snapshot, term_of
from rollcall.replica.log.core.overrides import known_to, term_at
from rollcall.replica.log.frames import checksum
from rollcall.replica.log.storage import Storage


def begin_at(
    storage: Storage,
    stored: Stored,
    cluster: str,
    saved: bytes,
    at: tuple[int, int],
    entry: bytes,
    random: Random,
    unix_time: float,
) -> None:
    """Sets the `stored` log aside, and keeps its members. `at` is the term and the index of what was `saved`.

    One file gets one stamp at every replica. The entry after it is each replica's own, and is in a term above the old
    log's, so that this log wins a cold start over one that was not restored.

    Elections go on from the clock's term, as after an override. So all that is saved from then on outranks the history
    that was given up, even if no disk here remembers how far that went. In case the clock is wrong, the first leader
    also records the restore among the log's `overrides`."""
    old, (term, index), crc = stored.state, at, checksum(saved)
    last = stored.entries[-1][0] if stored.entries else stored.snapshot.stamp if stored.snapshot else 0
    next_term = max(term, term_of(last)) + (2 if last else 1)  # One with no log knows least of the present.
    state = State(cluster, old.replica, old.size, max(next_term, old.term + 1, term_at(unix_time)), changed=old.changed)
    state = replace(state, restored_over=tuple(sorted(known_to(old.overrides).union(old.restored_over or ()))))
    state = replace(state, cold_starts=tuple(ColdStart(0, each.stamp) for each in old.cold_starts))
    jobs = deque[Job](
        [
            Save(replace(state, empty=True)),  # Until it is whole.
            WriteChunk(0, saved),
            Install(Snapshot(index, term << STAMP_BITS | crc, len(saved), crc)),
            Write(index + 1, [Record(next_term << STAMP_BITS | random.getrandbits(STAMP_BITS), "data", entry)]),
            Save(state),
        ]
    )
    storage.set_aside("an operator restored a snapshot")
    while jobs:
        storage.perform(jobs)
