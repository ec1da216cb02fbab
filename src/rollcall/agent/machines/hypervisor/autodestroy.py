"""Finds the guests that libvirt destroys once the connection that started them ends, as that of a held daemon does.

No query shows that flag. But libvirt names it when it refuses a migration, before it looks at the destination. So this
asks for a migration that can never begin. See journal/bugs/hold-ends-autodestroy-guest.md.
"""

import contextlib
from collections.abc import Collection
from functools import partial

import libvirt

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import callers, jobs, login, qemu
from rollcall.agent.machines.hypervisor.definitions import xml_of
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.model.machine import ActionFailed

_NOWHERE = "qemu+unix:///system?socket=/dev/null"  # Not even tried: a tunnelled migration takes no second address.
_FLAGS = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED
# libvirt gives these only to a guest that lacks the flag, or has gone. Unlike their texts, they are in no language.
_CLEAR = (libvirt.VIR_ERR_ARGUMENT_UNSUPPORTED, libvirt.VIR_ERR_MIGRATE_UNSAFE, libvirt.VIR_ERR_NO_DOMAIN)
_LIST_WITHIN_S = 25  # Unlike a scan, a hold is not tried again.
_MOST_HUNG = 2  # Each unanswered call keeps one of libvirtd's 20 workers.


def check(uri: str, daemons: Collection[int] | None, timeout_s: float) -> None:
    """Raises `ActionFailed` if a guest has the flag, or hides it and may be tied to one of these processes."""
    patience_s = timeout_s / _MOST_HUNG
    try:
        handles = jobs.apart(partial(_guests, uri)).result(max(timeout_s, _LIST_WITHIN_S))
    except (TimeoutError, libvirt.libvirtError) as error:
        raise ActionFailed(f"libvirt at {uri} does not list its guests; hold again when it answers") from error
    unclear, hung = dict[str, str](), 0
    for handle in handles:
        try:
            why = jobs.apart(partial(_ask, handle)).result(patience_s) if hung < _MOST_HUNG else "other guests hang"
        except TimeoutError:
            why, hung = "it is busy, or hangs", hung + 1
        unclear |= {handle.UUIDString(): why} if why else {}
    if unclear:
        _check_ages(unclear, 0 if daemons is None else callers.connected_since(daemons, timeout_s))


def _guests(uri: str) -> list[libvirt.virDomain]:
    """nova never sets the flag. The connection closes with the last of these."""
    try:
        connection = login.connect(uri)
    except libvirt.libvirtError as error:
        if not login.is_refusal(error):
            return []  # The flag ends with libvirtd.
        connection = login.connect(uri, read_only=True)  # Then each guest hides the flag.
    handles = connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_ACTIVE)
    return [handle for handle in handles if not _is_novas(handle)]


def _is_novas(handle: libvirt.virDomain) -> bool:
    with contextlib.suppress(libvirt.libvirtError):
        return parse(xml_of(handle), "").manager == "nova"
    return False


def _ask(handle: libvirt.virDomain) -> str:
    """Returns what hides the flag, if anything does. libvirt gives only its first reason."""
    try:
        if jobs.is_locked(handle):
            raise TimeoutError
        handle.migrateGetMaxDowntime()  # So that a hung QEMU is left with a query, and with no migration's job.
        handle.migrateToURI2(_NOWHERE, _NOWHERE, flags=_FLAGS)
    except libvirt.libvirtError as error:
        if "auto destroy" in str(error):
            raise ActionFailed(
                f"libvirt would destroy VM {handle.UUIDString()} if the daemon that started it were held or stopped; "
                "have it started without AUTODESTROY, and hold again"
            ) from error
        if error.get_error_code() not in _CLEAR:
            return str(error)[:200]
    return ""


def _check_ages(unclear: dict[str, str], connected_since: float) -> None:
    """No connection can have started a guest that is older than itself."""
    for guest in qemu.running():
        if guest.uuid in unclear and processes.started_at(guest.pid) >= connected_since:
            raise ActionFailed(
                f"libvirt does not show whether it would destroy VM {guest.uuid} with the daemon's connection "
                f"({unclear[guest.uuid]}); if no daemon here starts guests with AUTODESTROY, set "
                "`no_autodestroy = true` in the libvirt source, and hold again"
            )
