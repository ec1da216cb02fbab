"""Gives what 0.3.0 or an earlier release stored to the ledger of 0.3.0, and converts that where 0.4.0 took over."""

from typing import TYPE_CHECKING, BinaryIO

from msgspec.structs import replace

from rollcall_v04.ledger.world import World
from rollcall_v04.model.protocol import log

if TYPE_CHECKING:
    from rollcall_v04.v03.ledger.world import World as OldWorld

_OLD_ENTRY = b"\x01"
_OLD_SNAPSHOTS = tuple(b"rollcall ledger %d\n" % number for number in (1, 2, 3))


class Migration:
    """Sees the log before the store does. The released ledger is imported only if something is meant for it."""

    def __init__(self) -> None:
        self._old: OldWorld | None = None
        self._opening: list[log.Entry] | None = []  # The log's own entries, until the first data shows whose it is.
        self._replay: tuple[bytes, list[log.Entry]] | None = b"", []  # All so far, while 0.1.0 may have written it.

    @property
    def index(self) -> int:
        """How far the old log has been applied; 0 if no migration is under way."""
        return self._old.state.index if self._old else 0

    def takes_snapshot(self, file: BinaryIO) -> bool:
        self._old = self._opening = self._replay = None
        magic = file.readline(100)
        file.seek(0)
        if magic in _OLD_SNAPSHOTS:
            from rollcall_v04.v03.ledger import snapshot

            self._old = snapshot.read(file)
            if magic == _OLD_SNAPSHOTS[0]:
                file.seek(0)
                self._replay = file.read(), []
        return self._old is not None

    def takes_entry(self, entry: log.Entry) -> bool:
        if self._opening is not None and entry.kind != "data":
            self._opening.append(entry)
            return False
        opening, self._opening = self._opening or [], None
        if not (entry.data[:1] == _OLD_ENTRY if entry.kind == "data" else self._old):
            return False
        from rollcall_v04.v03.ledger.apply import apply
        from rollcall_v04.v03.ledger.world import Effects, World

        if not self._old and len(opening) + 1 != entry.index:
            raise ValueError(f"entry {entry.index} is of a released version, but follows one of today's format")
        self._old = self._old or World()
        for each in (*opening, entry):
            apply(self._old, each)
        self._old.effects = Effects()
        if self._replay and self._old.state.first_rules:
            self._replay[1].extend(replace(each, data=bytes(each.data)) for each in (*opening, entry))
        else:
            self._replay = None
        return True

    def finish(self) -> World | None:
        """Call before applying an entry that was not taken. Gives the converted ledger, if there was an old one."""
        old, self._old = self._old, None
        if not old:
            return None
        from rollcall_v04.from_v03 import first_release
        from rollcall_v04.from_v03.convert import convert

        replay, self._replay = self._replay, None
        return convert(first_release.as_written(old, *replay) if replay else old)
