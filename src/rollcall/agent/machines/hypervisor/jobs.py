"""Asks libvirt which way a domain is migrating, without letting one busy guest hold up the scan.

`jobStats` queues for the domain's job lock for up to 30 s, and during a migration it also waits for QEMU.
"""

import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

import libvirt

_PATIENCE_S = 0.5
_MAX_WAITING = 2  # libvirtd serves five calls of one connection at a time.
_DIRECTIONS = {
    libvirt.VIR_DOMAIN_JOB_OPERATION_MIGRATION_IN: "migrating-in",
    libvirt.VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT: "migrating-out",
}
_NO_JOB = (libvirt.VIR_ERR_NO_DOMAIN, libvirt.VIR_ERR_OPERATION_INVALID, libvirt.VIR_ERR_NO_SUPPORT)
T = TypeVar("T")


class Jobs:
    def __init__(self) -> None:
        self._waiting: dict[str, Future[str | None]] = {}

    def direction(self, handle: libvirt.virDomain) -> str | None:
        """A `migrating-` power, "" for a domain that is not migrating, or None for one that is too busy to say."""
        self._waiting = {uuid: call for uuid, call in self._waiting.items() if not call.done()}
        if handle.UUIDString() in self._waiting or len(self._waiting) >= _MAX_WAITING or is_locked(handle):
            return None
        call = self._waiting[handle.UUIDString()] = apart(lambda: _ask(handle))
        with contextlib.suppress(TimeoutError):
            return call.result(_PATIENCE_S)
        return None


def is_locked(handle: libvirt.virDomain) -> bool:
    """`controlInfo` takes no job. A lock that was taken a moment ago is likely to be given back as soon."""
    try:
        state, _, held_ms = handle.controlInfo()
    except libvirt.libvirtError as error:
        if error.get_error_code() in _NO_JOB:
            return False
        raise
    return bool(state == libvirt.VIR_DOMAIN_CONTROL_OCCUPIED and held_ms > 1000 * _PATIENCE_S)


def apart(ask: Callable[[], T]) -> Future[T]:
    """In a thread that may hang for good without keeping the agent from ending, as one of a pool would."""
    call = Future[T]()

    def run() -> None:
        try:
            call.set_result(ask())
        except Exception as error:
            call.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return call


def _ask(handle: libvirt.virDomain) -> str | None:
    try:
        return _DIRECTIONS.get(handle.jobStats().get("operation"), "")
    except libvirt.libvirtError as error:
        # An operation is unsupported when "migration statistics are available only on the source host".
        answers: dict[int, str | None] = {libvirt.VIR_ERR_OPERATION_UNSUPPORTED: "migrating-in"}
        answers |= dict.fromkeys(_NO_JOB, "") | {libvirt.VIR_ERR_OPERATION_TIMEOUT: None}
        if (code := error.get_error_code()) not in answers:
            raise
        return answers[code]
