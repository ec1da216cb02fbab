"""How far earlier repairs made each counter leap. A dump from before them does not show it.

The store keeps that, and so does a file, since the store may be new or restored."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from rollcall.export.staging import staged_file
from rollcall.model.errors import BadInput

LEAPS = "leaps.json"


class _Record(msgspec.Struct, tag="leaps/1"):
    reached: dict[str, int] = {}  # The last number that each counter counted as given out.


def read(path: Path) -> dict[str, int]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Record).reached
    except FileNotFoundError:
        return {}
    except (OSError, msgspec.DecodeError) as error:
        next_step = "Restore it. If the store has seen every repair, or the dump is newer, you may delete it."
        raise BadInput(f"cannot read {path}: {error}", next_step=next_step) from error


def highest(*leaps: Mapping[str, int]) -> dict[str, int]:
    return dict(sorted(pair for each in leaps for pair in each.items()))


def record(path: Path, leaps: Mapping[str, int]) -> None:
    """Adds a repair's leaps to the file."""
    kept = _Record(highest(read(path), leaps))
    with staged_file(path, b"") as file:
        file.write_bytes(msgspec.json.encode(kept))
