"""Finds the folders that nova has set aside for a resize. One that was cut short has its VM's only whole disk."""

import re
import time
from collections.abc import Iterable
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
        self._shared: dict[Path, tuple[float, list[str]]] = {}  # When each was listed, and what it had.

    def forget(self) -> None:
        """Makes the next look list the shared folders again."""
        self._shared.clear()

    def vms(self, nova: View, roots: Iterable[Path]) -> set[str]:
        """Returns the VMs that have such a folder, with `ANY_VM` if a file server does not say."""
        found: set[str] = set()
        for root in roots:
            found.update(_set_aside(names_in(nova.path(root))) if nova.is_local(root) else self._on_server(nova, root))
        return found

    def _on_server(self, nova: View, root: Path) -> list[str]:
        """Another process lists it, since a dead server can hold one for ever."""
        at, vms = self._shared.get(root, (-inf, []))
        if time.monotonic() > at + _SHARED_EVERY_S:
            try:
                listed = programs.run(["ls", "-U", "--", f"/proc/{nova.pid}/root{root}/"], _LIST_WITHIN_S)
                vms = _set_aside(listed.decode(errors="replace").splitlines())
            except programs.ProgramFailed:
                vms = [*{*vms, ANY_VM}]
            self._shared[root] = time.monotonic(), vms
        return vms


def _set_aside(names: Iterable[str]) -> list[str]:
    return [found[1] for found in map(_ASIDE.fullmatch, names) if found]
