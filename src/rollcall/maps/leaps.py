"""How far earlier repairs made each counter leap. A dump from before them does not show it, so a file does."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from rollcall.export.staging import staged_file
from rollcall.model.errors import BadInput

LEAPS = "leaps.json"


class _Record(msgspec.Struct, tag="leaps/1"):
    generations: dict[int, dict[str, int]] = {}  # The last number that each counter counted as given out.


def _read(path: Path) -> _Record:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Record)
    except FileNotFoundError:
        return _Record()
    except (OSError, msgspec.DecodeError) as error:
        next_step = "Restore it. If the dump is newer than every repair, you may delete it."
        raise BadInput(f"cannot read {path}: {error}", next_step=next_step) from error


def _highest(*leaps: Mapping[str, int]) -> dict[str, int]:
    return dict(sorted(pair for each in leaps for pair in each.items()))


def before(path: Path, generation: int) -> dict[str, int]:
    """Returns the furthest leaps of other generations. Within one, a new export takes the place of the last."""
    return _highest(*(each for number, each in _read(path).generations.items() if number < generation))


def record(path: Path, generation: int, leaps: Mapping[str, int]) -> None:
    """Adds a repair's leaps to the file."""
    kept = _read(path)
    kept.generations[generation] = _highest(kept.generations.get(generation, {}), leaps)
    with staged_file(path, b"") as file:
        file.write_bytes(msgspec.json.encode(kept))
