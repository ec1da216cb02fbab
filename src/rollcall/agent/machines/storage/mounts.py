"""The mounts within a listed folder. One that is missing leaves a folder that seems to have no volumes."""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path
from urllib.parse import quote, unquote

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import disks
from rollcall.agent.machines.storage.folder_probe import KEEP, Answer

FSTAB, EXPORTS = Path("/etc/fstab"), Path("/var/lib/nfs/etab")
NOTES = "mounts-1"  # In the agent's state. It has an empty file for each mount that was seen, named by its quoted path.
_UNMOUNTED = "it seems not to be mounted. If it is gone, remove it from fstab and exports"
_GONE = "it was mounted. If it is gone, remove it from fstab and exports, delete {}, and restart the agent"
_EMPTY = f"it is empty, as if not mounted. If it is no mount point, remove it, or put a file {KEEP} in it"


def exported() -> set[str]:
    """Returns the folders that this machine's NFS server exports."""
    return {disks.unescaped(line.split()[0]) for line in processes.text_of(EXPORTS).splitlines() if line[:1] == "/"}


class Mounts:
    def __init__(self, state: Path) -> None:
        self._notes = state / NOTES
        self._seen: set[str] = set()
        with contextlib.suppress(OSError):
            self._seen = set(map(unquote, os.listdir(self._notes)))
        self._last: Answer | None = None
        self._suspects: set[str] = set()  # The empty folders that were not seen to be made or emptied.

    def missing(self, top: str, answer: Answer, begins: str) -> dict[str, str]:
        """Returns the folders, by their paths below `top`, where a disk may be missing, each with the reason.

        Every volume's path `begins` so.
        """
        present = {point for point, _ in disks.mounts_of("self")}
        for point in (each for each in present - self._seen if _is_within(each, top)):
            self._remember(point)
        self._follow(answer)
        could_hold = (at for at in self._suspects if f"{at}/".startswith(begins) or begins.startswith(f"{at}/"))
        reasons = {os.path.join(top, each): _EMPTY for each in could_hold}
        reasons |= dict.fromkeys(_wanted(top, answer.files), _UNMOUNTED)
        reasons |= {each: _GONE.format(self._note_of(each)) for each in self._seen}
        return {
            os.path.relpath(at, top): why for at, why in reasons.items() if at not in present and _is_within(at, top)
        }

    def _remember(self, point: str) -> None:
        """Notes a mount for later agents too. A full disk must not blind this one."""
        self._seen.add(point)
        with contextlib.suppress(OSError):
            self._notes.mkdir(exist_ok=True)
            self._note_of(point).touch()

    def _note_of(self, point: str) -> Path:
        return self._notes / quote(point, safe="")

    def _follow(self, answer: Answer) -> None:
        """Updates the suspects. This is not kept for a later agent, since a disk may come and go while none watches."""
        last, self._last = self._last, answer
        if not last:
            self._suspects = set(answer.empty)
            return
        replaced = {name for name, identity in answer.folders.items() if last.folders.get(name, identity) != identity}
        unveiled = answer.folders.keys() - last.folders.keys() if replaced or last.unread else set()
        self._suspects = (self._suspects | replaced | unveiled).intersection(answer.empty)


def _wanted(top: str, files: Collection[str]) -> set[str]:
    """Returns the mount points in fstab, and the exports below `top` that have none of these files."""
    entries = (line.partition("#")[0].split() for line in processes.text_of(FSTAB).splitlines())
    wanted = {
        os.path.normpath(disks.unescaped(each[1]))
        for each in entries
        if each[2:] and "noauto" not in "".join(each[3:4])
    }
    for folder in (each for each in exported() if each != top and _is_within(each, top)):
        below = os.path.relpath(folder, top) + "/"
        wanted |= set() if any(name.startswith(below) for name in files) else {folder}
    return wanted


def _is_within(path: str, top: str) -> bool:
    """Passes over hidden folders, as the listing does. Servers mount their snapshots there for a while."""
    return bool(disks.mount_above(path, [top])) and "/." not in path.removeprefix(top)
