"""Files and tools that only a daemon's container has. The agent itself runs on the host. See journal/containers.md."""

import contextlib
import os
import re
import shutil
from collections.abc import Sequence
from pathlib import Path

from rollcall.agent.machines import daemon_names, keeper, processes

LIBVIRT = ("libvirtd", "virtqemud")
_NEUTRON = ("neutron-openvswitch-agent", "neutron-linuxbridge-agent", "neutron-l3-agent")
# The daemons whose containers have each tool.
_HOMES = {
    **dict.fromkeys(("ovsdb-client", "ovs-ofctl"), ("ovs-vswitchd",)),
    **dict.fromkeys(("iptables-save", "ip6tables-save", "ipset"), _NEUTRON),
    "tgtadm": ("tgtd",),
    "lvs": ("cinder-volume",),
    "qemu-io": LIBVIRT,
}
_CAP_SYS_ADMIN = 1 << 21


def tool(command: Sequence[str]) -> list[str]:
    """In its daemon's container, if the host lacks it."""
    is_lacking = command[0] in _HOMES and not shutil.which(command[0], path=keeper.search_path())
    return inside(command, *_HOMES[command[0]]) if is_lacking else list(command)


def inside(command: Sequence[str], *daemons: str) -> list[str]:
    """As it is, if none of them has a container. The program gets the agent's rights, so only a container will do
    that could take over the machine anyway."""
    pid = next(filter(_is_privileged, of(*daemons)), None)
    enter = ["nsenter", f"--target={pid}", "--mount", "--pid", "--root", "--wd", "--"] if pid else []
    return [*enter, *command]


def find(path: str, *daemons: str) -> str:
    """The host's file, or else that of one of these daemons' containers."""
    contained = () if os.path.exists(path) else (f"/proc/{pid}/root{path}" for pid in of(*daemons))
    return next(filter(os.path.exists, contained), path)


def address(remote: str) -> str:
    """Of an OVSDB server."""
    return f"unix:{find(remote.removeprefix('unix:'), 'ovsdb-server')}" if remote.startswith("unix:/") else remote


def of(*daemons: str) -> list[int]:
    found = processes.find(lambda each: not daemon_names.of_daemon(each).isdisjoint(daemons))
    return [each.pid for each in found if has_own_mounts(each.pid)]


def has_own_mounts(pid: int) -> bool:
    """Which root has made. Anyone can make a user namespace, with any files in it."""
    with contextlib.suppress(OSError):
        return processes.shares(pid, "user") and not processes.shares(pid, "mnt")
    return False


def _is_privileged(pid: int) -> bool:
    bound = re.search(r"^CapBnd:\s*(\w+)", processes.text_of(Path(f"/proc/{pid}/status")), re.MULTILINE)
    return bool(bound and int(bound[1], 16) & _CAP_SYS_ADMIN)
