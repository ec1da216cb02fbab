"""The newest configuration, kept outside the data folder: one frame, in the file `members` beside the credentials.

A replica that comes back with an old or empty `data` still knows from it that the members have changed. Otherwise
such replicas, with some that were removed, could start the old cluster beside the new one.
"""

from collections import deque
from typing import Any

import msgspec

from rollcall.replica.log import frames
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import NO_ROOM, OutsideJob, SaveOutside
from rollcall.replica.log.folder import FULL, Folder

NAME, _FRESH = "members", "members.new"
_KIND = 102


class Unwritable(OSError):
    """The file is written anew each time, so whatever failed, the log can wait and try again, as it does for room."""


def read(folder: Folder) -> Configuration | None:
    """None if it is missing or damaged. The log has a copy, and the other replicas have theirs."""
    try:
        frame = frames.parse(folder.read(NAME, 0, folder.size(NAME)), 0) if NAME in folder.names() else None
    except frames.Damaged:
        return None
    return frame and msgspec.msgpack.decode(frame.body, type=Configuration)


def write(folder: Folder, configuration: Configuration) -> None:
    frame = frames.Frame(_KIND, 0, 0, 0, msgspec.msgpack.encode(configuration))
    try:
        _write_fresh(folder, b"".join([frames.header(frame), frame.body]))
        folder.take(folder.path(_FRESH), NAME)
        folder.sync_names()
    except OSError as error:
        raise Unwritable(error.errno, f"{folder.path(NAME)}: {error.strerror}") from error


def perform(folder: Folder, jobs: deque[OutsideJob]) -> list[Any]:
    """As `Storage.perform`."""
    result = None
    if isinstance(job := jobs[0], SaveOutside):
        write(folder, job.configuration)
    else:
        result = _trouble(folder)
    jobs.popleft()
    return [result]


def _trouble(folder: Folder) -> str:
    """Why `write` would fail, if it would."""
    try:
        _write_fresh(folder, bytes(frames.HEADER_BYTES))
        folder.remove(_FRESH)
    except OSError as error:
        return NO_ROOM if error.errno in FULL else error.strerror or repr(error)
    return ""


def _write_fresh(folder: Folder, data: bytes) -> None:
    folder.write(_FRESH, 0, [data])
    folder.truncate(_FRESH, len(data))
    folder.sync(_FRESH)
