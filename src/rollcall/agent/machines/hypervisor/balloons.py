"""Finds the guests that have a balloon and no driver for it.

Such a guest keeps all of `<memory>`, whatever it was sold, and libvirt forgets the balloon's target once QEMU has
started. A transient domain has no definition that would still tell it.
"""

import contextlib
import time
from collections.abc import Collection
from concurrent.futures import Future

import libvirt

from rollcall.agent.machines.hypervisor import jobs
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.model.made_up import MAX_RAM

_PATIENCE_S, _FIRST_PAUSE_S = 0.5, 30.0


class Balloons:
    def __init__(self) -> None:
        self._due: dict[str, tuple[float, float]] = {}  # By UUID: when to ask again, and the pause before that.
        self._has_driver: set[str] = set()
        self._call: Future[dict[str, int]] | None = None

    def mark(self, handle: libvirt.virDomain, domain: Domain) -> None:
        """Gives such a guest a ceiling that equals its size, which says that it may have been sold any less."""
        balloon = None if domain.xml is None else domain.xml.find("devices/memballoon[@model]")
        if domain.manager != "none" or MAX_RAM in domain.fields or balloon is None or balloon.get("model") == "none":
            return
        if domain.is_active and not handle.isPersistent() and self._is_deaf(handle, domain):
            domain.fields[MAX_RAM] = domain.fields["ram_mb"]

    def keep(self, uuids: Collection[str]) -> None:
        self._due = {uuid: due for uuid, due in self._due.items() if uuid in uuids}
        self._has_driver.intersection_update(uuids)

    def _is_deaf(self, handle: libvirt.virDomain, domain: Domain) -> bool:
        """Returns whether it has yet to show a driver, which tells its statistics as it loads.

        The call takes the guest's job lock, for good if QEMU hangs. So only one is open at a time, and since a driver
        loads at boot, each pause is twice the last.
        """
        uuid, now = domain.uuid, time.monotonic()
        due_at, pause_s = self._due.get(uuid, (now, _FIRST_PAUSE_S / 2))
        is_due = uuid not in self._has_driver and now >= due_at and domain.power == "running"
        if is_due and (not self._call or self._call.done()):
            self._call, self._due[uuid] = jobs.apart(handle.memoryStats), (now + 2 * pause_s, 2 * pause_s)
            with contextlib.suppress(TimeoutError, libvirt.libvirtError):
                if self._call.result(_PATIENCE_S).get("last_update"):
                    self._has_driver.add(uuid)
        return uuid not in self._has_driver
