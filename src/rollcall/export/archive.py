"""Reading the archive that the store streams: a zstd-compressed tar whose last member is the manifest."""

import io
import os
import tarfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import zstandard

from rollcall.export.staging import staged_folder
from rollcall.export.threads import read_ahead
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.tables import COLUMNS, LIVE_ONLY

TABLES = (*(table for table in COLUMNS if table not in LIVE_ONLY), "scopes")
MANIFEST = "manifest.json"
MEMBERS = frozenset((*(f"{table}.csv" for table in TABLES), "epoch.txt", MANIFEST))
_COPY_BYTES, _SAVE_BYTES = 1 << 20, 16 << 20
_PACKED_BYTES, _PIECES_AHEAD = 64 << 10, 16  # A piece then stays in the processor's cache.
_UNCHECKED = "from another backup, and the reports have yet to show that this store's is of this cloud"


class Recent(msgspec.Struct):
    """The store's latest decisions, or provisions. Two histories can share a term, but not the times of these."""

    since: int  # The log index up to which some may be left out.
    last: int  # That of the last one.
    marks: str  # A word for each, oldest first.

    def is_kept_in(self, later: "Recent") -> bool:
        return self.last <= later.since or self.marks.rpartition(" ")[2] in later.marks.split()


class Manifest(msgspec.Struct):
    format: int
    index: int
    generation: int
    hosts_whole: bool = False  # Every rack was accounted for, by its cables or by a roster.
    store: str = ""
    backup: str = ""  # The one that the store was rebuilt from.
    backup_unchecked: bool = False  # No report ties it to this cloud.
    backup_bare: bool = False  # It has no VM and no subnet, so no report can.
    backup_vouched: bool = False  # By the operator, or by a standby that held it against the one before.
    rows: dict[str, int] = {}
    terms: list[tuple[int, str]] = []  # The log's: each one's first index, and a mark that no other history has.
    recent: dict[str, Recent] = {}


class Archive:
    """Read once, as it arrives. Nothing shows that it is whole until all has been read, so commit nothing before."""

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks = chunks
        self.manifest_text = b""

    @property
    def manifest(self) -> Manifest:
        """Known once the last table has been read."""
        try:
            manifest = msgspec.json.decode(self.manifest_text, type=Manifest)
        except msgspec.DecodeError as error:
            raise BadInput(f"the export's manifest is malformed: {error}") from error
        if manifest.format != 1:
            raise BadInput(f"export format {manifest.format} is not one that this version reads")
        return manifest

    def members(self) -> Iterator[tuple[str, BinaryIO]]:
        """Each can be read until the next is asked for."""
        missing, stream = set(MEMBERS), io.BufferedReader(_Stream(read_ahead(_decompress(self._chunks), _PIECES_AHEAD)))
        try:
            with tarfile.open(
                fileobj=stream, mode="r:"
            ) as archive:  # Its mode for streams copies each byte five times.
                for member in archive:
                    if member.name not in missing or not member.isfile():
                        raise BadInput(f"the export holds {member.name[:80]!r}, which this version does not expect")
                    missing.remove(member.name)
                    file: BinaryIO = io.BufferedReader(_Member(stream, member.size))
                    if member.name == MANIFEST:
                        self.manifest_text = file.read()
                        file = io.BytesIO(self.manifest_text)
                    yield member.name, file
        except tarfile.TarError as error:
            raise _broken(str(error)) from error
        while stream.read(_COPY_BYTES):  # The frame's checksum comes last.
            pass
        if missing:
            raise _broken(f"it lacks {', '.join(sorted(missing))}")
        _ = self.manifest

    def tables(self) -> Iterator[tuple[str, BinaryIO]]:
        return ((name.removesuffix(".csv"), file) for name, file in self.members() if name.endswith(".csv"))

    def extract(self, directory: Path, *, to_keep: bool = False) -> None:
        """Into an existing scratch folder. A stream that broke off raises, and may leave some files there.

        With `to_keep`, the disk starts on the files while they are written, so that syncing them takes little."""
        for name, source in self.members():
            with (directory / name).open("wb") as file:
                begun = 0
                while piece := source.read(_COPY_BYTES):
                    file.write(piece)
                    if to_keep and (size := file.tell() - begun) >= _SAVE_BYTES:
                        os.posix_fadvise(file.fileno(), begun, size, os.POSIX_FADV_DONTNEED)  # Dirty pages stay.
                        begun += size


@contextmanager
def replacing(directory: Path, archive: Archive) -> Iterator[Path]:
    """A staged folder for this archive. The export that is there may be the only backup, so a poorer one is refused."""
    with staged_folder(directory) as staged:
        yield staged
        if (directory / MANIFEST).exists() and (why := _why_poorer(archive.manifest, staged, directory)):
            message = f"{directory} holds an export {why}. Nothing was changed."
            trust = " If the backup is right, rebuild from it again with --trust-backup." * (why == _UNCHECKED)
            raise Refused(message, code="poorer-export", next_step=f"Export to a new or empty folder.{trust}")


def _why_poorer(new: Manifest, staged: Path, directory: Path) -> str:
    try:
        earlier = msgspec.json.decode((directory / MANIFEST).read_bytes(), type=Manifest)
    except msgspec.DecodeError:
        return "whose manifest cannot be read"
    return why_poorer_than(earlier, new, lambda: _why_it_has_more(directory, staged))


def why_poorer_than(earlier: Manifest, new: Manifest, compare_rows: Callable[[], str]) -> str:
    """The rule for every format. It is empty if the new export may replace the earlier one."""
    if (new.generation, new.index) < (earlier.generation, earlier.index):
        return f"that is newer than this store: generation {earlier.generation}, log index {earlier.index}"
    is_same_store = new.store == earlier.store if earlier.store else new.generation == earlier.generation
    if is_same_store and earlier.terms and not _continues(new, earlier):
        return "with changes that this store has lost, by a restore or an override"
    if new.backup_unchecked and new.backup != earlier.backup:
        return _UNCHECKED
    if new.backup_bare and not is_same_store and _may_have_more(earlier, new):
        return _UNCHECKED
    if is_same_store:
        return compare_rows() if _has_dropped_a_backup(earlier, new) else ""
    return compare_rows() if new.backup else "of another store, and this one was rebuilt with no backup"


def _has_dropped_a_backup(earlier: Manifest, new: Manifest) -> bool:
    return earlier.backup not in ("", new.backup) and not new.backup_vouched


def _why_it_has_more(earlier: Path, new: Path) -> str:
    """Across two stores or two backups, a later log position need not know more."""
    from pyarrow import ArrowException  # Most exports need no Arrow, which is slow to import.

    from rollcall.export.lost_rows import first_lost

    try:
        lost = first_lost(earlier, new)
    except ArrowException:
        return "whose tables cannot be read"
    return lost and f"with rows that this one lacks, such as {lost}"


def _may_have_more(earlier: Manifest, new: Manifest) -> bool:
    """Than a store with a bare backup. One from the same backup knew no more, nor did an empty cloud."""
    return new.backup != earlier.backup and any(earlier.rows.get(table, 1) for table in ("vms", "subnets"))


def _continues(new: Manifest, earlier: Manifest) -> bool:
    if not all(old.is_kept_in(new.recent[kind]) for kind, old in earlier.recent.items() if kind in new.recent):
        return False
    return new.index >= earlier.index and [term for term in new.terms if term[0] <= earlier.index] == earlier.terms


def unpack(chunks: Iterable[bytes], directory: Path) -> Manifest:
    """Write the export to `directory`, replacing an earlier one only once the new one is whole and on disk."""
    with replacing(directory, archive := Archive(chunks)) as staged:
        archive.extract(staged, to_keep=True)
    return archive.manifest


def _broken(cause: str) -> Unavailable:
    return Unavailable(
        f"The export broke off or is damaged ({cause}). Nothing was written.",
        code="export-incomplete",
        next_step="Run the export again.",
    )


def _decompress(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Any number of frames, of which the last must be whole."""
    decompressor = zstandard.ZstdDecompressor()
    frame = decompressor.decompressobj()
    for chunk in (whole[at : at + _PACKED_BYTES] for whole in chunks for at in range(0, len(whole), _PACKED_BYTES)):
        while chunk:
            if frame.eof:
                frame = decompressor.decompressobj()
            try:
                yield frame.decompress(chunk)
            except zstandard.ZstdError as error:
                raise _broken(str(error)) from error
            chunk = frame.unused_data if frame.eof else b""
    if not frame.eof:
        raise _broken("the stream ends early")


class _Stream(io.RawIOBase):
    """It seeks only forwards, which is all that `tarfile` needs to list the members in order."""

    def __init__(self, chunks: Iterator[bytes]) -> None:
        self._chunks = filter(None, chunks)
        self._rest, self._at = memoryview(b""), 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        offset += self._at if whence == io.SEEK_CUR else 0
        if whence == io.SEEK_END or offset < self._at:
            raise _broken("a member lies before the last one")
        while self._at < offset and self._take(offset - self._at):
            pass
        return self._at

    def readinto(self, buffer: Any) -> int:
        taken = self._take(len(buffer))
        buffer[: len(taken)] = taken
        return len(taken)

    def _take(self, most: int) -> memoryview:
        rest = self._rest or memoryview(next(self._chunks, b""))
        self._rest, self._at = rest[most:], self._at + min(most, len(rest))
        return rest[:most]


class _Member(io.RawIOBase):
    def __init__(self, stream: io.BufferedIOBase, size: int) -> None:
        self._stream, self._left = stream, size

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        wanted = memoryview(buffer)[: self._left]
        if self._stream.readinto(wanted) < len(wanted):
            raise _broken("a member ends early")
        self._left -= len(wanted)
        return len(wanted)
