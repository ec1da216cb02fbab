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

_PATIENCE_S, _ASK_AGAIN_S = 0.5, 30.0


class Balloons:
    def __init__(self) -> None:
        self._deaf: dict[str, tuple[bool, float]] = {}  # By UUID: whether it had no driver, and when that was asked.
        self._call: Future[dict[str, int]] | None = None

    def mark(self, handle: libvirt.virDomain, domain: Domain) -> None:
        """Gives such a guest a ceiling that equals its size, which says that it may have been sold any less."""
        balloon = None if domain.xml is None else domain.xml.find("devices/memballoon[@model]")
        if domain.manager != "none" or MAX_RAM in domain.fields or balloon is None or balloon.get("model") == "none":
            return
        if domain.is_active and not handle.isPersistent() and self._is_deaf(handle, domain):
            domain.fields[MAX_RAM] = domain.fields["ram_mb"]

    def keep(self, uuids: Collection[str]) -> None:
        self._deaf = {uuid: known for uuid, known in self._deaf.items() if uuid in uuids}

    def _is_deaf(self, handle: libvirt.virDomain, domain: Domain) -> bool:
        """A driver tells its statistics as it loads. Only one call is open at a time, since QEMU may hang."""
        is_deaf, asked = self._deaf.get(domain.uuid, (False, None))
        is_due = asked is None or (is_deaf and time.monotonic() > asked + _ASK_AGAIN_S)
        if is_due and domain.power == "running" and (not self._call or self._call.done()):
            self._call = jobs.apart(handle.memoryStats)
            with contextlib.suppress(TimeoutError, libvirt.libvirtError):
                is_deaf = not self._call.result(_PATIENCE_S).get("last_update")
                self._deaf[domain.uuid] = is_deaf, time.monotonic()
        return is_deaf
