"""Turns the log of an earlier release into a snapshot of today's format, when a replica starts on it.

Replicas cannot each convert their own folder beforehand, because none knows how much of its log is committed. So the
log delivers its old snapshot and entries as usual, and they go to a replay instead of the store. The first entry
of today's format ends that, at the same index on every replica. The old files stay until the store's next
snapshot, so a crash at any moment only means doing it again.

An upgrade is a cold start, and its entry comes before that index. So no agent is connected in the converted state.
"""

from io import BytesIO
from typing import TYPE_CHECKING, BinaryIO, get_args

from rollcall.model.errors import UnknownFormat
from rollcall.model.protocol import log
from rollcall.model.travellers import POWER, Travels
from rollcall.replica.facts import entries
from rollcall.replica.facts.moves.state import Missing, Moves
from rollcall.replica.formats import from_4, recent, snapshot

if TYPE_CHECKING:
    from rollcall_v04.replay import Replay

_OLD_ENTRIES = {b"\x01", b"\x02"}
_OLD_SNAPSHOTS = {b"rollcall ledger %d\n" % number for number in (1, 2, 3, 4)}
_ENTRIES_AFTER = {snapshot.MAGIC_OF_5: 3, snapshot.MAGIC_OF_6: 4}  # The format that the same release wrote.


def _replay(start: BinaryIO | None = None) -> "Replay":
    from rollcall_v04.replay import Replay  # Most starts never need it.

    return Replay(start)


def _moves(old: bytes) -> Moves:
    """What may be between two hosts, by that release's own rules. An open flight becomes a hold with no time limit."""
    from rollcall_v04.ledger import flights, traces
    from rollcall_v04.ledger import snapshot as released

    world = released.read(BytesIO(old))
    moves = Moves(converted=world.state.index)
    for table in get_args(Travels):
        for name in sorted({*world.state.itineraries[table], *(key[0] for key in world.troubles.flying[table])}):
            rows = world.claims.find(table, (name,))
            is_traced = table == "vms" and (traces.of(world, name) or traces.witnesses_of(world, name))
            if is_traced and (left := traces._left_with_no_cause(world, name)):
                moves.traced[name] = left
            elif is_traced or flights.is_open(world.state, table, name, rows):
                is_stopped = table == "vms" and all(claim.row[POWER] == "stopped" for claim in rows)
                moves.missing[table, name] = Missing("stopped" if is_stopped else "running")
    return moves


def _unknown(what: str) -> UnknownFormat:
    step = "Install the release that wrote it, or a later one, and start the replica again. Its data is unchanged."
    return UnknownFormat(f"{what}, which this release of Rollcall does not read", next_step=step)


def is_old(entry: log.Entry) -> bool:
    """Whether it holds data of 0.4.0 or an earlier release."""
    if entry.kind != "data" or entry.data[:1] in entries.READABLE:
        return False
    if bytes(entry.data[:1]) not in _OLD_ENTRIES:
        raise _unknown(f"entry {entry.index} of the log has the format {int.from_bytes(entry.data[:1])}")
    return True


class Conversion:
    """Raises `UnknownFormat` for what neither it nor the store reads."""

    def __init__(self) -> None:
        self._replay: Replay | recent.Replay | None = None
        self._opening: list[log.Entry] | None = []  # The log's own entries, until the first data shows whose it is.

    @property
    def index(self) -> int:
        """How far the old log has been applied; 0 if no conversion is under way."""
        return self._replay.index if self._replay else 0

    def takes_snapshot(self, path: str) -> bool:
        with open(path, "rb") as file:
            return self.begins_with(file, path)

    def begins_with(self, file: BinaryIO, name: str) -> bool:
        self._replay = self._opening = None
        magic = file.readline(100)
        file.seek(0)
        if magic in _OLD_SNAPSHOTS:
            self._replay = _replay(file)
        elif magic not in snapshot.READABLE:
            raise _unknown(f"the snapshot {name} has the format {magic.strip()!r}")
        elif magic != snapshot.MAGIC:
            self._replay = recent.Replay(_ENTRIES_AFTER[magic], file)
        return self._replay is not None

    @property
    def recent_format(self) -> int:
        """The format of the entries that it replays, if those are of 0.5.0 or a later release; otherwise 0."""
        return self._replay.entry_format if isinstance(self._replay, recent.Replay) else 0

    def takes_entry(self, entry: log.Entry) -> bool:
        if self._opening is not None and entry.kind != "data":
            self._opening.append(entry)
            return False
        opening, self._opening = self._opening or [], None
        is_first = len(opening) + 1 == entry.index
        if is_old(entry):
            if self.recent_format or not (self._replay or is_first):
                raise ValueError(f"entry {entry.index} is of an earlier release, but follows one of today's format")
            self._replay = self._replay or _replay()
        elif entry.kind == "data":
            if entry.data[:1] == entries.FORMAT or not (entry.data[0] <= self.recent_format or is_first):
                return False  # A later release wrote it, on top of its own conversion of what came before.
            self._replay = self._replay or recent.Replay(entry.data[0])
        if not self._replay:
            return False
        for each in (*opening, entry):
            self._replay.apply(each.index, each.term, each.kind, each.data)
        return True

    def finish(self) -> bytes | None:
        """Call once an entry was not taken. Gives the converted snapshot, if there was an old log."""
        replay, self._replay = self._replay, None
        if replay and not isinstance(replay, recent.Replay):
            replay = recent.Replay(recent.FORMAT_OF_0_5, BytesIO(from_4.migrate(old := replay.result(), _moves(old))))
        return replay.result() if replay else None
