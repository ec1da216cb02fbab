"""Input that waits for a stopped process in its sockets and pipes. None of it is read."""

import array
import contextlib
import fcntl
import os
import re
import stat
import termios
from collections.abc import Collection, Iterator
from pathlib import Path

from rollcall.agent.machines import processes, programs
from rollcall.agent.machines.hypervisor.disks import is_local_file

_OUTPUTS = ("1", "2")
_UNIX = re.compile(r"^\S+ +\S+ +(\d+) .* (\d+) +\* (\d+) *$", re.MULTILINE)  # Unread, its inode, and its peer's.
_SS_WITHIN_S = 5


def find(pids: Collection[int]) -> Iterator[tuple[int, str]]:
    """Each process that has any, or may have, and where. What these send to each other does not count."""
    ends = [(pid, *each) for pid in pids for each in _descriptors(pid)]
    own_sockets = {inode for _, _, name, _ in ends for inode in re.findall(r"^socket:\[(\d+)", name)}
    own_pipes = {name for _, _, name, mode in ends if name.startswith("pipe:") and mode & stat.S_IWUSR}
    tables: dict[tuple[int, bool], dict[str, bool]] = {}
    for pid, link, name, mode in ends:
        if os.path.basename(link) in _OUTPUTS or not mode & stat.S_IRUSR:
            continue
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if name.startswith("socket:"):
                protocol = os.getxattr(link, "system.sockprotoname").rstrip(b"\0").decode()
                if (is_unix := protocol.startswith("UNIX")) or "TCP" in protocol or "UDP" in protocol:
                    if (pid, is_unix) not in tables:
                        tables[pid, is_unix] = _unix_sockets(pid, own_sockets) if is_unix else _ip_sockets(pid)
                    # A connection that was reset is not listed, and what came before that can still be read.
                    if tables[pid, is_unix].get(name[8:-1], "UDP" not in protocol):
                        yield pid, f"a {protocol.partition('-')[0]} socket"
            elif name not in own_pipes and _is_pipe(pid, link, name) and _has_bytes(link):
                yield pid, "a pipe"


def _descriptors(pid: int) -> Iterator[tuple[str, str, int]]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            yield (link := f"/proc/{pid}/fd/{number}"), os.readlink(link), os.lstat(link).st_mode


def _ip_sockets(pid: int) -> dict[str, bool]:
    """By inode: whether it has unread bytes, or connections that it has yet to accept."""
    found = {}
    for table in ("tcp", "tcp6", "udp", "udp6"):
        with contextlib.suppress(FileNotFoundError):
            for fields in map(str.split, Path(f"/proc/{pid}/net/{table}").read_text().splitlines()[1:]):
                found[fields[9]] = int(fields[4].partition(":")[2], 16) > 0
    return found


def _unix_sockets(pid: int, own: Collection[str]) -> dict[str, bool]:
    """Likewise. One that `ss` cannot show is left out."""
    found: dict[str, bool] = {}
    for enter in [[]] if processes.shares(pid, "net") else [[], ["nsenter", f"--net=/proc/{pid}/ns/net", "--"]]:
        with contextlib.suppress(programs.ProgramFailed):
            listed = programs.run([*enter, "ss", "-Haxn"], _SS_WITHIN_S).decode(errors="replace")
            found |= {inode: int(size) > 0 and peer not in own for size, inode, peer in _UNIX.findall(listed)}
    return found


def _is_pipe(pid: int, link: str, name: str) -> bool:
    is_safe_to_touch = name.startswith("pipe:") or (name.startswith("/") and is_local_file(name, str(pid)))
    return is_safe_to_touch and stat.S_ISFIFO(os.stat(link).st_mode)


def _has_bytes(link: str) -> bool:
    pipe, size = os.open(link, os.O_RDONLY | os.O_NONBLOCK), array.array("i", [0])
    try:
        fcntl.ioctl(pipe, termios.FIONREAD, size)
    finally:
        os.close(pipe)
    return size[0] > 0
