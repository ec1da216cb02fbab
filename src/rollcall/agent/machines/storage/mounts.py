"""The mounts within a listed folder. One that is missing leaves a folder that seems to have no volumes."""

import os
from collections.abc import Collection
from pathlib import Path

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import disks

FSTAB, EXPORTS = Path("/etc/fstab"), Path("/var/lib/nfs/etab")


def exported() -> set[str]:
    """Returns the folders that this machine's NFS server exports."""
    return {disks.unescaped(line.split()[0]) for line in processes.text_of(EXPORTS).splitlines() if line[:1] == "/"}


class Mounts:
    def __init__(self) -> None:
        self._seen: set[str] = set()

    def missing(self, top: str, files: Collection[str]) -> list[str]:
        """Returns the folders, from `top` down, that were mounted or are to be, and the exports that are empty."""
        present = {point for point, _ in disks.mounts_of("self")}
        self._seen |= {point for point in present if _is_within(point, top)}
        entries = (line.partition("#")[0].split() for line in processes.text_of(FSTAB).splitlines())
        wanted = {
            os.path.normpath(disks.unescaped(each[1]))
            for each in entries
            if each[2:] and "noauto" not in "".join(each[3:4])
        }
        for folder in (each for each in exported() if each != top and _is_within(each, top)):
            below = os.path.relpath(folder, top) + "/"
            wanted |= set() if any(name.startswith(below) for name in files) else {folder}
        return sorted(point for point in (self._seen | wanted) - present if _is_within(point, top))


def _is_within(path: str, top: str) -> bool:
    """Passes over hidden folders, as the listing does. Servers mount their snapshots there for a while."""
    return bool(disks.mount_above(path, [top])) and "/." not in path.removeprefix(top)
