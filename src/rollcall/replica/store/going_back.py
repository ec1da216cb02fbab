"""Takes a stopped replica back to a saved snapshot, with the revocations and the highest generation that it knows now.

Those go into an entry after the snapshot. A cold start keeps only one replica's entry, and that replica may have been
behind. So each also keeps its own in the file `restored`, and its store proposes it until the ledger has it all.
Until then the store serves nobody, and the logs tell each other what they know to be revoked.
"""

import io
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.errors import BadInput, Refused
from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.epoch import Epoch
from rollcall.replica.facts.state import State
from rollcall.replica.formats import snapshot
from rollcall.replica.formats.conversion import Conversion
from rollcall.replica.log import revoked
from rollcall.replica.log.begin_at import begin_at
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import Read, ReadChunk, Stored
from rollcall.replica.log.core.messages import term_of
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import Folder, RealFolder
from rollcall.replica.log.frames import Damaged
from rollcall.replica.log.storage import Storage
from rollcall.replica.rules.world import World

_NAME = revoked.RESTORED
_READ_AT_ONCE = 64


class Restore(NamedTuple):
    state: State  # The snapshot's.
    given_up: int  # The position that the replica's own log had reached.
    unread: str  # Why that could not be read to its end, if it could not.


def load(saved: bytes) -> World:
    return snapshot.read(io.BytesIO(saved))


def state_of(saved: bytes) -> State:
    try:
        return load(saved).state
    except ValueError as error:
        raise BadInput(f"{error}. Nothing was changed.", code="bad-snapshot") from error


def restore(
    storage: Storage,
    cluster: str,
    saved: bytes,
    known: entries.Restored,
    at: float,
    random: Random,
    keep: Callable[[bytes], None],
    check: Callable[[State], None] | None = None,
    members: Configuration | None = None,
) -> Restore:
    """`known` has what the replica knows outside its log. `keep` gets the entry before the log is touched.

    `check` may refuse the snapshot, if there is no log to compare it with. `members` are the site's."""
    state, stored, present, unread = state_of(saved), storage.open(), State(), ""
    try:
        for world in _replay(storage, stored):
            present = world.state
    except Exception as error:  # Data that cannot be applied is one reason for a restore.
        unread = repr(error)
    if present.store not in ("", state.store):
        raise Refused("That snapshot is of another store. Nothing was changed.", code="other-store")
    if check and not present.store:
        check(state)
    keep(entries.encode(known := _with(known, present.epoch), at))
    entry = entries.encode(replace(known, snapshot=state.index), at)
    if members and members.knows_more_than(stored.state.configuration):
        stored.state = replace(stored.state, changed=stored.state.configuration.caught_up_with(members))
    begin_at(storage, stored, stored.state.cluster or cluster, saved, (state.term, state.index), entry, random, at)
    return Restore(state, present.index, unread)


def snapshot_of(folder: Folder) -> tuple[str, bytes]:
    """The cluster and the ledger of a copy of a log, with every entry that an override would keep."""
    storage = Storage(folder, 0, 1, Tuning())
    try:
        stored = storage.open_a_copy()
        world = _converted(storage, stored)
    except (Damaged, ValueError) as error:
        raise BadInput(f"that log cannot be read: {error}. Nothing was changed.", code="bad-snapshot") from error
    if stored.state.empty or not world.state.store:
        raise BadInput("that log is empty, or was still catching up. Nothing was changed.", code="bad-snapshot")
    snapshot.write(world, file := io.BytesIO())
    return stored.state.cluster, file.getvalue()


def _replay(storage: Storage, stored: Stored) -> Iterator[World]:
    """Entries that may not be committed count too: a revocation or a generation too many does no harm."""
    yield (world := load(saved) if (saved := _own_snapshot(storage, stored)) else World())
    for entry in _entries(storage, stored, world.state.index):
        follow(world, entry)


def _converted(storage: Storage, stored: Stored) -> World:
    """What a replica would make of this log, which may be an earlier release's."""
    conversion, saved = Conversion(), _own_snapshot(storage, stored)
    world = load(saved) if saved and not conversion.begins_with(io.BytesIO(saved), "of that log") else World()
    for entry in _entries(storage, stored, conversion.index or world.state.index):
        if not conversion.takes_entry(entry):
            follow(world := _finish(conversion, world), entry)
    return _finish(conversion, world)


def _finish(conversion: Conversion, world: World) -> World:
    return load(converted) if (converted := conversion.finish()) else world


def _own_snapshot(storage: Storage, stored: Stored) -> bytes:
    own = stored.snapshot
    return bytes(storage.perform(deque([ReadChunk(own, 0, own.size)]))[0]) if own else b""


def _entries(storage: Storage, stored: Stored, after: int) -> Iterator[log.Entry]:
    last = after + len(stored.entries)
    for first in range(after + 1, last + 1, _READ_AT_ONCE):
        records = storage.perform(deque([Read(first, min(first + _READ_AT_ONCE - 1, last))]))[0]
        for index, record in enumerate(records, first):
            yield log.Entry(index, term_of(record.stamp), record.kind, bytes(record.data))


def _with(known: entries.Restored, epoch: Epoch) -> entries.Restored:
    return replace(
        known,
        revoked=sorted({*known.revoked, *epoch.revoked}),
        revocations=list(dict.fromkeys([*known.revocations, *epoch.revocations])),
        highest_generation=max(known.highest_generation, epoch.highest_generation),
    )


class Kept:
    """The file `restored`, which holds one entry."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self.entry: entries.Restored | None = None
        with suppress(OSError, ValueError):
            _, entry = entries.decode((data / _NAME).read_bytes())
            self.entry = entry if isinstance(entry, entries.Restored) else None

    def write(self, entry: bytes) -> None:
        folder, fresh = RealFolder(self._data), f"{_NAME}.new"
        (self._data / fresh).write_bytes(entry)
        folder.sync(fresh)
        folder.take(folder.path(fresh), _NAME)
        folder.sync_names()

    def missing_from(self, epoch: Epoch) -> entries.Restored | None:
        """The entry, until the ledger has all of it."""
        entry = self.entry and replace(self.entry, revoked=sorted(revoked.read(self._data).union(self.entry.revoked)))
        if entry and entry.highest_generation <= epoch.highest_generation and _has_revoked(epoch, entry):
            self.entry = None
            (self._data / _NAME).unlink(missing_ok=True)
        return self.entry and entry


def _has_revoked(epoch: Epoch, entry: entries.Restored) -> bool:
    return epoch.revoked.issuperset(entry.revoked) and set(epoch.revocations).issuperset(entry.revocations)
