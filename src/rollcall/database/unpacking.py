"""From a file to the text of each dump in it. Backup jobs compress dumps, and put them in tar archives."""

import bz2
import gzip
import io
import lzma
import tarfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pyarrow as pa

from rollcall.database.files import EPOCH, is_database_file, refuse_physical, table_of
from rollcall.model.errors import BadInput

OPENING = "/*!40101 SET @OLD_SQL_MODE="
FORMS = "plain, compressed with gzip, bzip2, xz or zstd, or in a tar archive"
DAMAGE = (OSError, zlib.error, lzma.LZMAError, tarfile.TarError)  # A file that is cut off raises EOFError instead.
_HEAD_BYTES = 1 << 20
NeedsRows = Callable[[str], bool]  # Whether a dump must have all rows of this table. Many leave out their logs'.
XBSTREAM = b"XBSTCK01"
# By their first bytes. Arrow's reader of zstd tells when a file is cut off, and that of `zstandard` does not.
_DECOMPRESSORS: dict[bytes | tuple[bytes, ...], Callable[[Any], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ\0": lzma.open,
    (b"\x28\xb5\x2f\xfd", b"\x50\x2a\x4d\x18"): lambda file: pa.CompressedInputStream(file, "zstd"),
}


def texts(path: Path) -> Iterator[tuple[Path, io.TextIOWrapper]]:
    """Each can be read until the next is asked for. A member of an archive is named as if that were a folder."""
    with path.open("rb") as file:
        stream = decompressed(file)
        if stream.peek().startswith(XBSTREAM):
            refuse_physical(path)
        for name, dump in _members(path, stream) if _is_tar(stream.peek()) else [(path, stream)]:
            # Binary columns are not UTF-8. They pass as surrogates, which no wanted value may hold.
            yield name, io.TextIOWrapper(dump, "utf-8-sig", "surrogateescape")


@contextmanager
def opened(path: Path) -> Iterator[io.BufferedReader]:
    """Yields a file's content, decompressed. Damage that shows while it is read is refused as bad input."""
    try:
        with path.open("rb") as file:
            yield decompressed(file)
    except EOFError:
        raise cut_off(path, "its compression does") from None
    except DAMAGE as error:
        raise BadInput(f"cannot read {path}: {error}") from error


def cut_off(path: Path, end: str) -> BadInput:
    """Returns the refusal of a dump that ends before this `end`."""
    next_step = "Copy it again, or use an older dump that is whole."
    return BadInput(f"{path} is cut off: it ends before {end}", code="cut-off", next_step=next_step)


def may_hold_a_dump(path: Path) -> bool:
    with path.open("rb") as file, suppress(EOFError, *DAMAGE):
        head = decompressed(file).peek()
        return OPENING.encode() in head or _is_tar(head) or head.startswith(XBSTREAM)
    return False


def _is_tar(head: bytes) -> bool:
    return head[257:262] == b"ustar"


def _members(path: Path, stream: io.BufferedReader) -> Iterator[tuple[Path, io.BufferedReader]]:
    found = False
    with tarfile.open(fileobj=stream, mode="r|", bufsize=tarfile.BLOCKSIZE) as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            name, content = path / member.name.lstrip("/"), decompressed(archive.extractfile(member))
            if content.peek().startswith(XBSTREAM) or is_database_file(name):
                refuse_physical(path)
            if table_of(name) or name.name.lower() == EPOCH:
                raise BadInput(
                    f"{path} is an archive with {name.name} in it", next_step="Unpack it, and give the folder."
                )
            if not _is_aside(name, content.peek()):
                found = True
                yield name, content
    # tarfile takes a missing or damaged header for the end. A true end has one more block of zeros, and nothing else.
    rest = stream.read(_HEAD_BYTES * 16)
    if len(rest) < tarfile.BLOCKSIZE or rest.strip(b"\0"):
        raise EOFError
    if not found:
        raise BadInput(f"{path} is an archive with no SQL dump in it")


def _is_aside(name: Path, head: bytes) -> bool:
    """Such as a list of databases, or their grants. What may be a dump is left to the reader, even a broken one."""
    if name.name.startswith("._"):  # macOS adds one for each file.
        return True
    if not head.strip():
        return ".sql" not in name.suffixes
    return not any(sign in head for sign in (b"\0", b" dump ", OPENING.encode(), b"CREATE TABLE", b"INSERT INTO"))


def decompressed(file: Any) -> io.BufferedReader:
    stream: io.BufferedReader = io.BufferedReader(_Forward(file), _HEAD_BYTES)
    for marks, decompressor in _DECOMPRESSORS.items():
        if stream.peek().startswith(marks):
            return io.BufferedReader(_Forward(decompressor(stream)), _HEAD_BYTES)
    return stream


class _Forward(io.RawIOBase):
    """Any readable thing as a stream that never seeks, and whose first read fills the buffer that `peek` shows."""

    def __init__(self, source: Any) -> None:
        self._source = source

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = self._source.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)
