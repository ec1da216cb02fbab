"""Finds the guests that libvirt destroys once the connection that started them ends, as that of a held daemon does.

No query shows that flag. But libvirt names it when it refuses a migration, before it looks at the destination. So this
asks for a migration that can never begin. See journal/bugs/hold-ends-autodestroy-guest.md.
"""

import contextlib

import libvirt

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.model.machine import ActionFailed

_NOWHERE = "qemu+unix:///system?socket=/dev/null"  # Not even tried: a tunnelled migration takes no second address.
_FLAGS = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED


def check(uri: str) -> None:
    """Raises `ActionFailed` if there is such a guest. nova never sets the flag."""
    try:
        connection = libvirt.open(uri)
    except libvirt.libvirtError:
        return  # The flag ends with libvirtd.
    with contextlib.closing(connection):
        for handle in connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_ACTIVE):
            _check(handle)


def _check(handle: libvirt.virDomain) -> None:
    try:
        if parse(handle.XMLDesc(), "").manager != "nova":
            handle.migrateToURI2(_NOWHERE, _NOWHERE, flags=_FLAGS)
    except libvirt.libvirtError as error:
        if "auto destroy" in str(error):
            raise ActionFailed(
                f"libvirt would destroy VM {handle.UUIDString()} if the daemon that started it were held or stopped; "
                "have it started without AUTODESTROY, and hold again"
            ) from error
        if error.get_error_code() == libvirt.VIR_ERR_OPERATION_TIMEOUT:
            raise ActionFailed(f"VM {handle.UUIDString()} is busy with a job; hold when that has ended") from error
