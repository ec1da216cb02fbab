"""The newest configuration, kept outside the data folder: one frame, in the file `members` beside the credentials.

A replica that comes back with an old or empty `data` still knows from it that the members have changed. Otherwise
such replicas, with some that were removed, could start the old cluster beside the new one.
"""

import msgspec

from rollcall.replica.log import frames
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.folder import Folder

NAME, _FRESH = "members", "members.new"
_KIND = 102


def read(folder: Folder) -> Configuration | None:
    """None if it is missing or damaged. The log has a copy, and the other replicas have theirs."""
    frame = frames.parse(folder.read(NAME, 0, folder.size(NAME)), 0) if NAME in folder.names() else None
    return frame and msgspec.msgpack.decode(frame.body, type=Configuration)


def write(folder: Folder, configuration: Configuration) -> None:
    frame = frames.Frame(_KIND, 0, 0, 0, msgspec.msgpack.encode(configuration))
    folder.write(_FRESH, 0, [frames.header(frame), frame.body])
    folder.truncate(_FRESH, frames.HEADER_BYTES + len(frame.body))
    folder.sync(_FRESH)
    folder.take(folder.path(_FRESH), NAME)
    folder.sync_names()
