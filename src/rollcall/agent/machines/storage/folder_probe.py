"""The program that reads a folder for `folders`. It runs apart, since a dead server can hold a process for ever."""

import contextlib
import fcntl
import os
import stat
import struct
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from rollcall.agent.machines.hypervisor import disks, formats, overlays

_THREADS = 16  # Each waits for the server.
_LOCK = struct.Struct("hhqqi4x")
_SOLE_WRITER = 201  # QEMU locks this byte of an image to which it lets nobody else write.
KEEP = ".keep"  # The operator's word that a folder is no mount point.
_SIZE = struct.Struct(">4s20xQ")  # Of qcow2.


class Header(msgspec.Struct, frozen=True, array_like=True):
    stamp: str  # It begins with the inode, and changes with each write.
    rests_on: list[str] = []  # Its base and data files, as it names them.
    is_image: bool = False  # It begins as some format other than raw does.
    qcow2_size: int | None = None
    trouble: str = ""


class Entry(msgspec.Struct, array_like=True):
    size: int
    trouble: str = ""
    target: str = ""  # Where it leads, if it is a link.
    header: Header | None = None  # None if the known one stands.


class Request(msgspec.Struct):
    folder: str
    known: dict[str, str]  # The stamps of the headers that the agent has, by name.
    is_whole: bool  # A header is read again if its file was written, and not only if it was replaced.
    lock_of: str = ""  # The file to be checked for a running guest.


class Answer(msgspec.Struct):
    files: dict[str, Entry] = {}  # By their paths below the folder.
    unread: dict[str, str] = {}  # Folders, with the reason.
    is_locked: bool = False
    folders: dict[str, tuple[int, int]] = {}  # Those below it, each with its device and inode.
    empty: list[str] = []  # Those of them in which nothing is listed, unless they have `KEEP`.


def main() -> None:
    request = msgspec.json.decode(sys.stdin.buffer.read(), type=Request)
    try:
        answer = _look(request)
        if os.geteuid() == 0 and _was_denied(answer) and (owner := _owner(request.folder))[0]:
            os.setgroups([])  # Many servers take root for nobody.
            os.setgid(owner[1])
            os.setuid(owner[0])
            answer = _look(request)
    except OSError as error:
        sys.exit(str(error))
    sys.stdout.buffer.write(msgspec.json.encode(answer))


def _owner(folder: str) -> tuple[int, int]:
    """Returns the user and group of the nearest folder that root may look at, or those who have mounted it."""
    mounters = disks.mounters()
    for path in (folder, *map(str, Path(folder).parents)):
        if any(mounters.get(path, ())):
            return mounters[path]
        with contextlib.suppress(PermissionError):
            return (found := os.stat(path)).st_uid, found.st_gid
    return 0, 0


def _was_denied(answer: Answer) -> bool:
    troubles = (each.header.trouble for each in answer.files.values() if each.header)
    return "Permission denied" in {*answer.unread.values(), *troubles}


def _look(request: Request) -> Answer:
    answer = Answer()
    names = list(_walk(request.folder, "", answer))
    with ThreadPoolExecutor(_THREADS) as threads:
        shares = threads.map(
            lambda at: [(name, _entry(request, name)) for name in names[at::_THREADS]], range(_THREADS)
        )
        answer.files = {_text(name): entry for share in shares for name, entry in share if entry}
    if (wanted := answer.files.get(request.lock_of)) and not wanted.trouble:  # To open a pipe would hang.
        with contextlib.suppress(OSError), open(os.path.join(request.folder, request.lock_of), "rb") as file:
            found = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, _SOLE_WRITER, 1, 0))
            answer.is_locked = _LOCK.unpack(found)[0] != fcntl.F_UNLCK
    return answer


def _walk(top: str, below: str, answer: Answer) -> Iterator[str]:
    """Passes over hidden names, under which servers keep their snapshots and the files that were deleted in use."""
    try:
        with os.scandir(os.path.join(top, below)) as listing:
            found = [(each.name, each.is_dir(follow_symlinks=False)) for each in listing]
        own = os.stat(os.path.join(top, below))
    except OSError as error:
        answer.unread[_text(below)] = error.strerror or str(error)
        return
    listed = [(name, is_folder) for name, is_folder in found if not name.startswith(".") and name != "lost+found"]
    if below:
        answer.folders[_text(below)] = own.st_dev, own.st_ino
        answer.empty += [] if listed or (KEEP, False) in found else [_text(below)]
    for name, is_folder in listed:
        path = os.path.join(below, name)
        yield from _walk(top, path, answer) if is_folder else [path]


def _entry(request: Request, name: str) -> Entry | None:
    """Returns None if it has just been removed."""
    path = os.path.join(request.folder, name)
    try:
        found = os.lstat(path)
    except FileNotFoundError:
        return None
    except OSError as error:
        return Entry(0, header=Header("", trouble=error.strerror or str(error)))
    entry = Entry(found.st_size)
    if stat.S_ISLNK(found.st_mode):
        entry.target = _text(os.path.relpath(os.path.realpath(path), os.path.realpath(request.folder)))
        entry.trouble = "it is a link to a folder" if os.path.isdir(path) else "it is a link"
    elif not stat.S_ISREG(found.st_mode):
        entry.trouble = "it is no plain file"
    else:
        entry.trouble = "it has another name" * (found.st_nlink > 1) or "its name is not UTF-8" * (_text(name) != name)
        stamp, known = f"{found.st_ino},{found.st_size},{found.st_mtime_ns}", request.known.get(_text(name), "")
        if known != stamp and (request.is_whole or not known.startswith(f"{found.st_ino},")):
            entry.header = _header(path, stamp * bool(found.st_size))  # An empty one is still being made.
    return entry


def _header(path: str, stamp: str) -> Header:
    try:
        with open(path, "rb", buffering=0) as file:

            def start(size: int) -> bytes:
                return os.pread(file.fileno(), size, 0)

            magic, size = _SIZE.unpack(start(_SIZE.size).ljust(_SIZE.size, b"\0"))
            is_image = bool(formats.marked_in(start(formats.HEADER_BYTES)))
            names = overlays.named_in(start) if is_image else []
    except OSError as error:
        return Header("", trouble=error.strerror or str(error))
    return Header(stamp, names, is_image, size if magic == b"QFI\xfb" else None)


def _text(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")
