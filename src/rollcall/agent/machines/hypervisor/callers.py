"""Whether other processes have a connection to this machine's libvirt."""

import contextlib
import math
import os
import re
from collections.abc import Collection

import psutil

from rollcall.agent.machines import containers, daemon_names, processes
from rollcall.agent.machines.programs import ProgramFailed, run

_SERVERS = (*containers.LIBVIRT, "virtproxyd")
_SERVED = re.compile(r"/libvirt/(?:libvirt|virtqemud)-sock \d+ +\* (\d+) *$", re.MULTILINE)  # The client's end.
_NO_MANAGER = re.compile(r"|virsh|virt-.*|virt\w+d|libvirt.*|n(et)?cat|nc(\..*)?|socat|sshd.*|cockpit-.*")
_UNIX_ENDS = re.compile(r" (\d+) +\* (\d+) *$", re.MULTILINE)


def connected_since(daemons: Collection[int], timeout_s: float) -> float:
    """A time before which none of these, or of their children, had a connection that it still has.

    Infinity if there is none. As in `processes.started_at`.
    """
    servers = [each.pid for each in processes.find(lambda each: each.program in _SERVERS)]
    clients = [pid for daemon in daemons for pid in family(daemon)]
    with contextlib.suppress(ProgramFailed, OSError, psutil.AccessDenied):
        peers = dict(_UNIX_ENDS.findall(run(["ss", "-Hxn"], timeout_s).decode(errors="replace")))
        if servers:
            pairs = [(client, server) for client in clients for server in servers if _may_call(client, server, peers)]
            return min((max(map(processes.started_at, pair)) for pair in pairs), default=math.inf)
    return min(map(processes.started_at, clients), default=math.inf)


def managers(timeout_s: float) -> set[str]:
    """Returns the names of the programs that are connected to one of libvirt's read-write sockets now."""
    with contextlib.suppress(ProgramFailed):
        ends = set(_SERVED.findall(run(["ss", "-Hxn"], timeout_s).decode(errors="replace")))
        clients = processes.find(lambda each: not processes.is_agent(each) and _has_any(each.pid, ends))
        return {name for name in map(daemon_names.main_name, clients) if not _NO_MANAGER.fullmatch(name)}
    return set()


def _has_any(pid: int, sockets: set[str]) -> bool:
    with contextlib.suppress(OSError):
        return not sockets.isdisjoint(sockets_of(pid))
    return False


def family(pid: int) -> list[int]:
    """Returns the process and its descendants."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return [pid, *(each.pid for each in psutil.Process(pid).children(recursive=True))]
    return []


def _may_call(client: int, server: int, peers: dict[str, str]) -> bool:
    """`peers` has only the sockets of the agent's own network namespace. ssh reaches libvirt through other programs."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
        if not processes.shares(client, "net") or psutil.Process(client).name() == "ssh":
            return True
        near, far = (psutil.Process(pid).net_connections("tcp") for pid in (client, server))
        called = {(each.laddr.port, each.raddr.port) for each in near if each.laddr and each.raddr}
        by_tcp = any((each.raddr.port, each.laddr.port) in called for each in far if each.laddr and each.raddr)
        return by_tcp or not sockets_of(server).isdisjoint(map(peers.get, sockets_of(client)))
    return False


def sockets_of(pid: int) -> set[str]:
    """Returns the inodes of the process's sockets."""
    found = set()
    for number in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            found.update(re.findall(r"^socket:\[(\d+)", os.readlink(f"/proc/{pid}/fd/{number}")))
    return found
