"""Snapshot files. Each holds exactly the store's bytes; its size and checksum are in the log and in its name."""

from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.core.disk import Adopt, WriteChunk
from rollcall.replica.log.core.messages import Snapshot
from rollcall.replica.log.folder import Folder
from rollcall.replica.log.frames import STEP_BYTES, Damaged, checksum

_INCOMING = "incoming.part"
_SYNC_EVERY_BYTES = 64 << 20


def name_of(snapshot: Snapshot) -> str:
    return f"{snapshot.index:020}-{snapshot.checksum:08x}.snapshot"


class Snapshots:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._checked: tuple[Snapshot | None, int, int] = (None, 0, 0)  # Of the one being sent: bytes and checksum.

    def path_of(self, snapshot: Snapshot) -> str:
        return self._folder.path(name_of(snapshot))

    def verify(self, snapshot: Snapshot) -> None:
        if not self._matches(name_of(snapshot), snapshot):
            raise Damaged(f"{name_of(snapshot)} is missing or fails its checksum")

    def check_file(self, snapshot: Snapshot, names: list[str]) -> None:
        if name_of(snapshot) not in names or self._folder.size(name_of(snapshot)) != snapshot.size:
            raise Damaged(f"{name_of(snapshot)} was removed or changed while it was in use")

    def adopt(self, job: Adopt) -> Snapshot:
        """Shares no state with the other methods, so it may run on another thread."""
        name = f"{job.index:020}.part"
        self._folder.take(job.path, name)
        snapshot = Snapshot(job.index, job.stamp, *self._measure(name))
        self._keep(name, snapshot)
        return snapshot

    def read(self, snapshot: Snapshot, offset: int, size: int) -> Opaque:
        """Checks the file as it goes by, or a leader would send a rotten snapshot for ever."""
        data = self._folder.read(name_of(snapshot), offset, size)
        if offset == 0:
            self._checked = (snapshot, 0, 0)
        intact = len(data) == size
        if self._checked[:2] == (snapshot, offset):
            crc = checksum(data, self._checked[2])
            self._checked = (snapshot, offset + size, crc)
            intact &= offset + size < snapshot.size or crc == snapshot.checksum
        if not intact:
            raise Damaged(f"{name_of(snapshot)} fails its checksum")
        return data

    def write(self, job: WriteChunk) -> None:
        end = job.offset + len(job.data)
        self._folder.write(_INCOMING, job.offset, [job.data])
        if job.offset == 0:
            self._folder.truncate(_INCOMING, end)
        if job.offset // _SYNC_EVERY_BYTES != end // _SYNC_EVERY_BYTES:
            self._folder.sync(_INCOMING)

    def finish(self, snapshot: Snapshot) -> bool:
        """Whether the chunks written make this snapshot. Safe to repeat."""
        if self._matches(_INCOMING, snapshot):
            self._keep(_INCOMING, snapshot)
            return True
        self._folder.sync_names()
        return self._matches(name_of(snapshot), snapshot)

    def remove_older(self, newest: Snapshot, in_use: list[Snapshot]) -> None:
        spared = {name_of(snapshot) for snapshot in in_use}
        for name in self._folder.names():
            if name.endswith(".snapshot") and name < f"{newest.index:020}" and name not in spared:
                self._folder.remove(name)

    def remove_all_but(self, snapshot: Snapshot | None) -> None:
        for name in self._folder.names():
            if name.endswith((".snapshot", ".part")) and not (snapshot and name == name_of(snapshot)):
                self._folder.remove(name)

    def _keep(self, name: str, snapshot: Snapshot) -> None:
        self._folder.sync(name)
        self._folder.take(self._folder.path(name), name_of(snapshot))
        self._folder.sync_names()

    def _matches(self, name: str, snapshot: Snapshot) -> bool:
        return name in self._folder.names() and self._measure(name) == (snapshot.size, snapshot.checksum)

    def _measure(self, name: str) -> tuple[int, int]:
        size = crc = 0
        self._folder.warm(name)
        while block := self._folder.read(name, size, STEP_BYTES):
            size, crc = size + len(block), checksum(block, crc)
        return size, crc
