"""What seems gone. A repair lists it in a file, and removes only what an operator has handed back in that file."""

from collections.abc import Iterator
from pathlib import Path

from rollcall.model.errors import BadInput
from rollcall.openstack.repair.sql import one_line

KINDS = {"vm": 1, "port": 1, "volume": 1, "attachment": 2}  # With the number of ids that name one.
MAX_BYTES = 128 << 20
_HEADING = (
    "# Rollcall's list of what seems gone, format 1. All of it is locked or held, and nothing is deleted.",
    "# Remove each line that you doubt. A VM that was shelved after the dump looks just like a deleted one.",
    "# Then write the repair again with --delete and this file.",
)


class Gone:
    def __init__(self, approved: Path | None) -> None:
        self._approved = set(_read(approved)) if approved else set()
        self._met: set[tuple[str, ...]] = set()
        self.waiting: list[str] = []

    def is_approved(self, *entry: str, about: str) -> bool:
        """Ask only of what the evidence shows to be gone. If the answer is no, it goes on the next list."""
        self._met.add(entry)
        if entry not in self._approved:
            self.waiting.append(one_line(f"{' '.join(entry)}  # {about}"))
        return entry in self._approved

    def blank(self) -> "Gone":
        """Return one that has these approvals, and has been asked nothing."""
        blank = Gone(None)
        blank._approved = self._approved
        return blank

    def extend(self, other: "Gone") -> None:
        """Take over what the other has been asked."""
        self._met |= other._met
        self.waiting += other.waiting

    def unused(self) -> list[str]:
        return sorted(map(" ".join, self._approved - self._met))

    def lines(self) -> list[str]:
        return [*_HEADING, *self.waiting]


def _read(path: Path) -> Iterator[tuple[str, ...]]:
    try:
        if path.stat().st_size > MAX_BYTES:
            raise BadInput(f"{path} is too large to be a repair's gone.txt")
        lines = path.read_text("utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise BadInput(f"cannot read {path} as UTF-8 text: {error}") from error
    for number, line in enumerate(lines, 1):
        if entry := line.partition("#")[0].split():
            if KINDS.get(entry[0]) != len(entry) - 1:
                raise BadInput(
                    f"{path}, line {number}: expected vm ID, port ID, volume ID or attachment VOLUME VM",
                    next_step="Give the gone.txt of an earlier repair, less the lines that you doubt.",
                )
            yield tuple(entry)
