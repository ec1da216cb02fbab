"""The files as libvirt's daemon sees them, since a domain's paths are that daemon's."""

import contextlib
import os
import socket
import struct

from rollcall.agent.machines import paths

_SOCKETS = ("/run/libvirt/virtqemud-sock-ro", "/run/libvirt/libvirt-sock-ro")
_CREDENTIALS = struct.Struct("iII")

pid = "self"


def is_system(uri: str) -> bool:
    """Whether it is the system's QEMU driver."""
    return uri.startswith("qemu") and uri.partition("?")[0].endswith("/system")


def _daemon() -> str:
    """Its process id, or `self` if it has our mounts. It is known by its socket, since its children have its name."""
    for name in _SOCKETS:
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as link:
            link.settimeout(1)
            link.connect(name)
            listener, *_ = _CREDENTIALS.unpack(link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
            is_apart = os.readlink(f"/proc/{listener}/ns/mnt") != os.readlink("/proc/self/ns/mnt")
            return str(listener) if is_apart else "self"
    return "self"


def follow(uri: str) -> None:
    """Call with each new connection."""
    global pid
    pid = _daemon() if is_system(uri) else "self"


def root() -> str:
    return "" if pid == "self" else f"/proc/{pid}/root"


def path(inside: object) -> str:
    return str(inside) if pid == "self" else paths.seen_by(pid, inside)
