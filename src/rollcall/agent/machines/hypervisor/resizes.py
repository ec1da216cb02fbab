"""Finds the folders that nova has set aside for a resize, or has erased before their domain.

A resize that was cut short has its VM's only whole disk there, and a deletion leaves a VM that cannot start.
"""

import re
import time
from collections.abc import Collection, Iterable
from math import inf
from pathlib import Path

from rollcall.agent.machines import programs
from rollcall.agent.machines.hypervisor.folders import names_in
from rollcall.agent.machines.hypervisor.nova import View
from rollcall.model.ids import UUID
from rollcall.model.machine import ANY_VM

_ASIDE = re.compile(f"({UUID})_resize")
_SHARED_EVERY_S = 60  # A host's own nova sets its VMs' folders aside, so none is added while that is held.
_LIST_WITHIN_S = 2


class Resizes:
    def __init__(self) -> None:
        self._shared: dict[Path, tuple[float, list[str]]] = {}  # When each was listed, and the names in it.

    def forget(self) -> None:
        """Makes the next look list the shared folders again."""
        self._shared.clear()

    def vms(self, nova: View, roots: Iterable[Path]) -> set[str]:
        """Returns the VMs that have such a folder, with `ANY_VM` if a file server does not say."""
        names = [name for root in roots for name in self._names(nova, root)]
        return {found[1] for found in map(_ASIDE.fullmatch, names) if found} | {ANY_VM}.intersection(names)

    def erased(self, nova: View, folders: Collection[Path]) -> set[str]:
        """Returns the VMs of those folders that are known not to be there."""
        listed = {root: set(self._names(nova, root)) for root in {folder.parent for folder in folders}}
        return {each.name for each in folders if listed[each.parent].isdisjoint((each.name, ANY_VM))}

    def _names(self, nova: View, root: Path) -> list[str]:
        """Returns what it has. Another process lists one on a file server, since a dead one can hold that for ever."""
        if nova.is_local(root):
            return names_in(nova.path(root))
        at, names = self._shared.get(root, (-inf, []))
        if time.monotonic() > at + _SHARED_EVERY_S:
            try:
                listed = programs.run(["ls", "-U", "--", f"/proc/{nova.pid}/root{root}/"], _LIST_WITHIN_S)
                names = listed.decode(errors="replace").splitlines()
            except programs.ProgramFailed:
                names = [*{*names, ANY_VM}]
            self._shared[root] = time.monotonic(), names
        return names
