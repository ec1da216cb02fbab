"""Turns the log of 0.4.0 or an earlier release into a snapshot of today's format, when a replica starts on it.

Replicas cannot each convert their own folder beforehand, because none knows how much of its log is committed. So the
log delivers its old snapshot and entries as usual, and they go to `rollcall_v04` instead of the store. The first entry
of today's format ends that, at the same index on every replica. The old files stay until the store's next
snapshot, so a crash at any moment only means doing it again.

An upgrade is a cold start, and its entry comes before that index. So no agent is connected in the converted state.
"""

from io import BytesIO
from typing import TYPE_CHECKING, BinaryIO

from rollcall.model.errors import UnknownFormat
from rollcall.model.protocol import log
from rollcall.model.travellers import POWER
from rollcall.replica.facts import entries
from rollcall.replica.formats import from_4, snapshot

if TYPE_CHECKING:
    from rollcall_v04.replay import Replay

_OLD_ENTRIES = {b"\x01", b"\x02"}
_OLD_SNAPSHOTS = {b"rollcall ledger %d\n" % number for number in (1, 2, 3, 4)}


def _replay(start: BinaryIO | None = None) -> "Replay":
    from rollcall_v04.replay import Replay  # Most starts never need it.

    return Replay(start)


def _in_the_air(old: bytes) -> dict[tuple[str, str], str]:
    """The VMs and ports with a flight open, by that release's own rule. Each comes with its last power."""
    from rollcall_v04.ledger import flights
    from rollcall_v04.ledger import snapshot as released

    world, found = released.read(BytesIO(old)), {}
    for table, itineraries in world.state.itineraries.items():
        for name in sorted({*itineraries, *(key[0] for key in world.troubles.flying[table])}):
            if flights.is_open(world.state, table, name, rows := world.claims.find(table, (name,))):
                is_stopped = table == "vms" and all(claim.row[POWER] == "stopped" for claim in rows)
                found[table, name] = "stopped" if is_stopped else "running"
    return found


def _unknown(what: str) -> UnknownFormat:
    step = "Install the release that wrote it, or a later one, and start the replica again. Its data is unchanged."
    return UnknownFormat(f"{what}, which this release of Rollcall does not read", next_step=step)


def is_old(entry: log.Entry) -> bool:
    """Whether it holds data of 0.4.0 or an earlier release."""
    if entry.kind != "data" or entry.data[:1] == entries.FORMAT:
        return False
    if bytes(entry.data[:1]) not in _OLD_ENTRIES:
        raise _unknown(f"entry {entry.index} of the log has the format {int.from_bytes(entry.data[:1])}")
    return True


class Conversion:
    """Raises `UnknownFormat` for what neither it nor the store reads."""

    def __init__(self) -> None:
        self._replay: Replay | None = None
        self._opening: list[log.Entry] | None = []  # The log's own entries, until the first data shows whose it is.

    @property
    def index(self) -> int:
        """How far the old log has been applied; 0 if no conversion is under way."""
        return self._replay.index if self._replay else 0

    def takes_snapshot(self, path: str) -> bool:
        self._replay = self._opening = None
        with open(path, "rb") as file:
            if (magic := file.readline(100)) in _OLD_SNAPSHOTS:
                file.seek(0)
                self._replay = _replay(file)
            elif magic != snapshot.MAGIC:
                raise _unknown(f"the snapshot {path} has the format {magic.strip()!r}")
        return self._replay is not None

    def takes_entry(self, entry: log.Entry) -> bool:
        if self._opening is not None and entry.kind != "data":
            self._opening.append(entry)
            return False
        opening, self._opening = self._opening or [], None
        if not (is_old(entry) if entry.kind == "data" else self._replay):
            return False
        if not self._replay and len(opening) + 1 != entry.index:
            raise ValueError(f"entry {entry.index} is of an earlier release, but follows one of today's format")
        self._replay = self._replay or _replay()
        for each in (*opening, entry):
            self._replay.apply(each.index, each.term, each.kind, each.data)
        return True

    def drop(self) -> None:
        self._replay = None

    def finish(self) -> bytes | None:
        """Call once an entry was not taken. Gives the converted snapshot, if there was an old log."""
        replay, self._replay = self._replay, None
        return from_4.migrate(old := replay.result(), _in_the_air(old)) if replay else None
