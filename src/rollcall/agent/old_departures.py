"""The departures that an agent of 0.4.0 had seen and no store had saved. It kept them in a file, which is read once."""

from pathlib import Path

import msgspec
import structlog

from rollcall.model.machine import Change

FILE = "departures"
_FORMAT = b"rollcall-departures/1\n"

log = structlog.get_logger()


def read(directory: Path) -> list[Change]:
    """If they cannot be read, what they moved is still covered by the wait after a start."""
    try:
        return msgspec.msgpack.decode((directory / FILE).read_bytes().removeprefix(_FORMAT), type=list[Change])
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        log.warning("cannot read the unsaved departures", path=str(directory / FILE), error=str(error))
        return []
