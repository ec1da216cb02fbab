"""Has every replica start from the same converted state.

Replicas can hold different snapshots of an old log, and old rules did not always make the same of them. So each replays
its own, but only the leader's result counts: it proposes that snapshot in parts, and the first whole one in the log
wins. The entries between the end of the old log and that last part wait, and are then applied on top of it.
A log may have several such upgrades, one for each release from 0.5.0 on.
"""

from io import BytesIO
from math import inf
from typing import NamedTuple

import msgspec
from xxhash import xxh3_128_digest

from rollcall.model.protocol import log
from rollcall.replica.facts import entries
from rollcall.replica.formats.conversion import Conversion, is_old

PART_BYTES = 4 << 20
PARTS_AT_ONCE = 8
PROPOSE_AGAIN_S = 5.0
_PREFIX = b"converted 3\n"  # Then MessagePack of `_Part`.
_CONVERTED_TO = {b"converted 1\n": 3, b"converted 2\n": 4, _PREFIX: 5}  # The format of its release's entries.


class _Part(msgspec.Struct, array_like=True):
    digest: bytes  # Of the whole snapshot. A new leader's may differ.
    number: int
    count: int
    data: bytes


class Handover(NamedTuple):
    """What the store does in place of applying an entry."""

    snapshot: bytes | None = None  # It starts from this,
    entries: tuple[log.Entry, ...] = ()  # and applies these.


class Upgrade:
    """Sees the log before the store does."""

    def __init__(self) -> None:
        self._conversion = Conversion()
        self._clear()

    def _clear(self) -> None:
        self._held: list[log.Entry] = []
        self._parts: dict[bytes, dict[int, bytes]] = {}  # In the log, by digest.
        self._own: list[_Part] = []
        self._has_ended = False  # An entry of today's format is held. Until then, more of the old log may come.
        self._own_from = 0  # The `recent_format` of the log that those were converted from.
        self._proposed_at: dict[int, float] = {}

    @property
    def index(self) -> int:
        """The last entry taken; 0 if no upgrade is under way."""
        return self._held[-1].index if self._held else self._conversion.index

    @property
    def replays(self) -> bool:
        """Whether the old log has yet to be ended, by any entry of today's format."""
        return bool(self._conversion.index) and not self._has_ended

    def takes_snapshot(self, path: str) -> bool:
        self._clear()
        return self._conversion.takes_snapshot(path)

    def take(self, entry: log.Entry) -> Handover | None:
        """None if the store is to apply it as usual."""
        if entry.kind == "data" and (prefix := bytes(entry.data[: len(_PREFIX)])) in _CONVERTED_TO:
            return self._take_part(entry, is_late=_CONVERTED_TO[prefix] <= self._reached)
        if self._held:
            if is_old(entry):
                raise ValueError(f"entry {entry.index} is of an earlier release, but follows one of today's format")
        elif self._conversion.takes_entry(entry):
            return Handover()
        elif not self._conversion.index:
            return None
        self._has_ended |= entry.kind == "data" and entry.data[:1] == entries.FORMAT
        self._held.append(msgspec.structs.replace(entry, data=bytes(entry.data)))
        return Handover()

    @property
    def _reached(self) -> int:
        """The format of the latest release whose own state has been replayed, from 0.5.0 on; otherwise 0."""
        return self._conversion.recent_format or self._own_from

    def _take_part(self, entry: log.Entry, *, is_late: bool) -> Handover | None:
        empty = log.Entry(entry.index, entry.term, "member", b"")  # The ledger only counts it.
        if not self.index:  # It came late, or twice.
            return Handover(entries=(empty,))
        if is_late:
            return self.take(empty)
        self._held.append(empty)
        part = msgspec.msgpack.decode(entry.data[len(_PREFIX) :], type=_Part)
        (parts := self._parts.setdefault(part.digest, {}))[part.number] = part.data
        if len(parts) < part.count:
            return Handover()
        whole, held = b"".join(parts[number] for number in range(part.count)), tuple(self._held)
        self._clear()
        if not self._conversion.begins_with(BytesIO(whole), "in the log"):
            return Handover(whole, held)
        for each in held:
            self.take(each)
        return Handover()

    def proposals(self, now: float) -> list[bytes]:
        """For the leader to call now and then. The first call converts, which takes long."""
        if not self._has_ended:
            return []
        self._own_from = self._reached
        if converted := self._conversion.finish():
            digest, starts = xxh3_128_digest(converted), range(0, len(converted), PART_BYTES)
            self._own = [_Part(digest, n, len(starts), converted[at : at + PART_BYTES]) for n, at in enumerate(starts)]
        missing = [part for part in self._own if part.number not in self._parts.get(part.digest, ())][:PARTS_AT_ONCE]
        due = [part for part in missing if now >= self._proposed_at.get(part.number, -inf) + PROPOSE_AGAIN_S]
        self._proposed_at |= {part.number: now for part in due}
        return [_PREFIX + msgspec.msgpack.encode(part) for part in due]
