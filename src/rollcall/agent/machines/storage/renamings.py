"""The renamings that LVM's archive records. It has a file for each change of a group, which names the command."""

import contextlib
import re
from pathlib import Path

from rollcall.agent.machines import containers

ARCHIVE = "/etc/lvm/archive"
_COMMAND = re.compile(r"^description = .*\*before\* executing '(?:.* )?\S*lvrename (.*)'", re.MULTILINE)
_HEADER_BYTES = 2048


def swaps(group: str, since: float) -> dict[str, set[str]]:
    """Returns, for each name that has passed from one volume to another since that time, its earlier bearers' names."""
    bearers, given = dict[str, set[str]](), set[str]()
    for old, new in _renamings(group, since):
        bearers.setdefault(old, set()).add(old)
        bearers = {name: {new if each == old else each for each in now} for name, now in bearers.items()}
        given.add(new)
    return {name: now - {name} for name, now in bearers.items() if name in given}


def _renamings(group: str, since: float) -> list[tuple[str, str]]:
    found = []
    for path in Path(containers.find(ARCHIVE, "cinder-volume")).glob(f"{group}_*.vg"):
        number = re.fullmatch(rf"{re.escape(group)}_(\d+)-\d+\.vg", path.name)
        with contextlib.suppress(OSError):
            if number and path.stat().st_mtime >= since:
                with path.open(errors="replace") as file:
                    command = _COMMAND.search(file.read(_HEADER_BYTES))
                names = [word.rpartition("/")[2] for word in command[1].split() if word[0] != "-"] if command else []
                found += [(int(number[1]), names[-2], names[-1])] if len(names) > 1 else []
    return [(old, new) for _, old, new in sorted(found)]
