"""Which guests shut down by themselves.

libvirt says that a guest shut down from inside also when it only obeyed its power button. QEMU tells of the button,
but libvirt passes that on only to a connection that may write. Nothing tells of a request to QEMU's guest agent.
"""

import contextlib
from collections.abc import Callable

import libvirt
import libvirt_qemu

from rollcall.agent.machines.hypervisor import login
from rollcall.model.machine import BY_ITSELF, ORDERLY

_FROM_INSIDE = (libvirt.VIR_DOMAIN_EVENT_SHUTDOWN, libvirt.VIR_DOMAIN_EVENT_SHUTDOWN_GUEST)
_PANIC = (libvirt.VIR_DOMAIN_EVENT_STOPPED, libvirt.VIR_DOMAIN_EVENT_STOPPED_CRASHED)  # A killed QEMU has "failed".


class Shutdowns:
    """It is good for one connection, and changes nothing. Each set has domains' UUIDs, since their last starts."""

    def __init__(self, uri: str, keepalive: tuple[int, int]) -> None:
        self._from_inside: set[str] = set()
        self._pressed: set[str] = set()
        self._unheard: set[str] = set()  # They ran before the connection was made, so they may have been asked then.
        self._undo: list[Callable[[], object]] = []
        self._connection: libvirt.virConnect | None = None
        with contextlib.suppress(libvirt.libvirtError):  # Then no guest is known to have shut itself down.
            self._listen(login.connect(uri), keepalive)

    def _listen(self, connection: libvirt.virConnect, keepalive: tuple[int, int]) -> None:
        self._undo.append(connection.close)
        connection.setKeepAlive(*keepalive)
        button = libvirt_qemu.qemuMonitorEventRegister(connection, None, "POWERDOWN", self._on_button, None)
        self._undo.append(lambda: libvirt_qemu.qemuMonitorEventDeregister(connection, button))
        event = libvirt.VIR_DOMAIN_EVENT_ID_LIFECYCLE
        lifecycle = connection.domainEventRegisterAny(None, event, self._on_lifecycle, None)
        self._undo.append(lambda: connection.domainEventDeregisterAny(lifecycle))
        running = connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_ACTIVE)
        self._unheard, self._connection = {each.UUIDString() for each in running}, connection

    def close(self) -> None:
        while self._undo:
            with contextlib.suppress(libvirt.libvirtError):
                self._undo.pop()()

    def no_daemon_runs(self) -> None:
        """Notes that whatever a daemon asks of a guest from now on will be heard."""
        self._unheard &= self._from_inside

    def cause(self, uuid: str, has_guest_agent: bool) -> str:
        """Returns `stopped_by` for a domain that does not run."""
        if not (uuid in self._from_inside and self._connection is not None and self._connection.isAlive()):
            return ""
        return ORDERLY if has_guest_agent or uuid in self._pressed or uuid in self._unheard else BY_ITSELF

    def forget(self, uuid: str) -> None:
        """Drops what was heard of a domain that has started anew, or has gone."""
        for each in (self._from_inside, self._pressed, self._unheard):
            each.discard(uuid)

    def _on_button(self, _: object, handle: libvirt.virDomain, *details: object) -> None:
        self._pressed.add(handle.UUIDString())

    def _on_lifecycle(self, _: object, handle: libvirt.virDomain, event: int, detail: int, opaque: object) -> None:
        if (event, detail) in (_FROM_INSIDE, _PANIC):
            self._from_inside.add(handle.UUIDString())
        elif event == libvirt.VIR_DOMAIN_EVENT_STARTED:
            self.forget(handle.UUIDString())
