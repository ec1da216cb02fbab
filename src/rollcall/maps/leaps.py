"""How far earlier repairs made each counter leap. A dump from before them does not show it.

The store keeps that, and so does a file, since the store may be new or restored. If both are lost, the agents still
remember that there was an incident, and the clock says how far to leap. See journal/bugs/second-loss-reuses-ids.md."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from rollcall.export.staging import staged_file
from rollcall.model.errors import BadInput
from rollcall.model.ids import LEAP

LEAPS = "leaps.json"
GENERATION = "the generation"  # In a record: that of its last repair.
BLIND = (
    "a blind leap"  # Given in place of a record that is lost: how much further every counter leaps. It is never kept.
)
_FIRST_SIGNED_AT = 1_767_225_600  # 2026. Rollcall's generations are Unix times, and none is older.
_LEAST_BLIND = 300 * LEAP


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


def blind(recorded: Mapping[str, int], strangers_generation: int, now: float) -> dict[str, int]:
    """Returns a leap of one id for each second since 2026, if an incident may have had repairs that no record has."""
    is_unrecorded = strangers_generation > max(recorded.get(GENERATION, 0), _FIRST_SIGNED_AT)
    return {BLIND: max(int(now) - _FIRST_SIGNED_AT, _LEAST_BLIND)} if is_unrecorded else {}


def record(path: Path, leaps: Mapping[str, int]) -> None:
    """Adds a repair's leaps to the file."""
    kept = _Record(highest(read(path), leaps))
    with staged_file(path, b"") as file:
        file.write_bytes(msgspec.json.encode(kept))
