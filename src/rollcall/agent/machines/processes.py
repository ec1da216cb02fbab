"""This machine's processes, read from /proc."""

import contextlib
import hashlib
import os
import re
import signal
import stat
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import psutil

_MAX_BYTES = 1 << 20
# Whoever has one of these can change this machine's guests, switch or targets.
_CONTROLS = (
    "/run",
    *(f"/run/{name}" for name in ("libvirt", "openvswitch", "tgtd", "netns")),
    *(f"/run/{name}" for name in ("libvirt/libvirt-sock", "libvirt/virtqemud-sock", "openvswitch/db.sock")),
)


@dataclass(frozen=True, slots=True)
class Process:
    pid: int
    arguments: list[str]

    @property
    def program(self) -> str:
        return os.path.basename(self.arguments[0])


def arguments_of(pid: int) -> list[str]:
    """Empty for a process that has ended, and for a kernel thread."""
    try:
        with open(f"/proc/{pid}/cmdline", "rb", buffering=0) as file:
            line = file.read().rstrip(b"\0")
    except (FileNotFoundError, ProcessLookupError):
        return []
    return line.decode(errors="replace").split("\0") if line else []


def text_of(path: Path) -> str:
    """Empty if the process has ended, or the file is not ours to see."""
    with contextlib.suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), errors="replace") as file:
        return file.read(_MAX_BYTES)
    return ""


def open_files(pid: int) -> dict[str, bool]:
    """Their paths, and whether each is open for writing. Empty if the process has ended, or is not ours to see."""
    found: dict[str, bool] = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                if (path := os.readlink(link := f"/proc/{pid}/fd/{number}")).startswith("/"):
                    path = os.fsencode(path).decode(errors="replace")
                    found[path] = found.get(path) or bool(os.lstat(link).st_mode & stat.S_IWUSR)
    return dict(sorted(found.items()))


def taps(pid: int) -> set[str]:
    """The network devices that it has open."""
    found = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                if (path := os.readlink(f"/proc/{pid}/fd/{number}")) == "/dev/net/tun":
                    found.update(re.findall(r"^iff:\t(.+)", Path(f"/proc/{pid}/fdinfo/{number}").read_text(), re.M))
                elif re.fullmatch(r"/dev/tap\d+", path):
                    found.add(path)
    return found


def unit_of(pid: int) -> str:
    """Returns the systemd service that it belongs to, if any, as `NAME.service`."""
    return ["", *re.findall(r"/([^/]+\.service)\b", group_of(pid))][-1]


def group_of(pid: int | str) -> str:
    """Returns its control group in the tree that systemd keeps. If the kernel has two such, one is flat or alike."""
    lines = dict(line.split(":", 2)[1:] for line in text_of(Path(f"/proc/{pid}/cgroup")).splitlines())
    return max(lines.get("", ""), lines.get("name=systemd", ""), key=len)


def parent_of(pid: int) -> int:
    """Returns 0 if it has ended, or its parent is outside our process table."""
    fields = text_of(Path(f"/proc/{pid}/stat")).rpartition(") ")[2].split()
    return int(fields[1]) if fields else 0


def namespace(pid: int | str, kind: str) -> str:
    """Returns its name, which is empty if the process has ended or is not ours to see."""
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/{kind}")
    return ""


def ancestors(pid: int) -> list[int]:
    with contextlib.suppress(psutil.NoSuchProcess):
        return [each.pid for each in psutil.Process(pid).parents()]
    return []


def started_at(pid: int) -> int:
    """In clock ticks since the boot. 0 if it has ended."""
    fields = text_of(Path(f"/proc/{pid}/stat")).rpartition(") ")[2].split()
    return int(fields[19]) if fields else 0


def started_if_bereaved(pid: int) -> int:
    """Returns when it started, if it has ever collected a child that had ended, and otherwise 0."""
    fields = text_of(Path(f"/proc/{pid}/stat")).rpartition(") ")[2].split()
    return int(fields[19]) if fields and int(fields[8]) else 0  # The page faults of such children.


def shares(pid: int, namespace: str) -> bool:
    """With the agent."""
    return os.readlink(f"/proc/{pid}/ns/{namespace}") == os.readlink(f"/proc/self/ns/{namespace}")


def find(wanted: Callable[[Process], object]) -> list[Process]:
    return [process for process in everywhere(wanted) if is_here(process.pid)]


def everywhere(wanted: Callable[[Process], object]) -> list[Process]:
    """Also those of other machines that share the process table."""
    pids = (int(name) for name in os.listdir("/proc") if name.isdecimal())
    processes = (Process(pid, arguments) for pid in pids if (arguments := arguments_of(pid)))
    return [process for process in processes if wanted(process)]


def is_here(pid: int) -> bool:
    """Whether a process belongs to this machine and not to another that shares its process table.

    Mount namespaces say nothing, since libvirt and systemd give their children their own. A service in a container
    keeps the host's network, and one in a network namespace keeps its host name. One with neither is given the host's
    sockets. Another machine has none of these.
    """
    try:
        return shares(pid, "net") or shares(pid, "uts") or any(_has_ours(pid, path) for path in _CONTROLS)
    except PermissionError:
        return True  # Overlooking a guest or a daemon is the worse mistake.
    except (FileNotFoundError, ProcessLookupError):
        return False


def container_of(pid: int | str) -> str:
    """Docker, Podman, containerd and CRI-O name the group after the container's id."""
    return ["", *re.findall(r"\b[0-9a-f]{64}\b", text_of(Path(f"/proc/{pid}/cgroup")))][-1]


def inner_pids(pid: int) -> list[str]:
    """Its numbers in the process tables below ours."""
    found = re.search(r"^NSpid:(.*)", text_of(Path(f"/proc/{pid}/status")), re.MULTILINE)
    return found[1].split()[1:] if found else []


def without_agent(apart: list[Process]) -> list[Process]:
    agents = everywhere(is_agent) if apart else []
    watched = {place for each in agents for place in _places(each.pid)}
    return [each for each in apart if (places := _places(each.pid)) and watched.isdisjoint(places)]


def is_agent(process: Process) -> bool:
    """A bundle's has only its file for an argument."""
    return bool(re.search(r"rollcall\0agent(\0|$)|/agent\.toml$", "\0".join(process.arguments)))


def _places(pid: int) -> list[str]:
    return list(filter(None, (namespace(pid, kind) for kind in ("net", "uts"))))


def _has_ours(pid: int, path: str) -> bool:
    """An absolute link on the way would lead to the agent's own file."""
    with contextlib.suppress(OSError):
        way = [Path(f"/proc/{pid}/root{each}") for each in (path, *Path(path).parents[:-1])]
        return not any(map(Path.is_symlink, reversed(way))) and way[0].samefile(path)
    return False


def machine() -> str:
    """The same for all agents that find the same processes here, until the next boot."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    spaces = (os.readlink(f"/proc/self/ns/{ns}") for ns in ("net", "uts"))
    return hashlib.sha256(" ".join((boot, *spaces)).encode()).hexdigest()[:16]


def is_stopped(pid: int) -> bool:
    """Whether every thread is stopped by a signal. A process that has ended cannot act either."""
    try:
        states = _states_of_threads(pid)
    except (FileNotFoundError, ProcessLookupError):
        return not arguments_of(pid)  # Or else one of its threads has just ended, so it runs.
    return all(state in (b"T", b"Z", b"X") for state in states)


def has_stop_pending(pid: int) -> bool:
    """Returns whether a SIGSTOP waits for it. One that is sent to a stopped process waits until SIGCONT discards it."""
    found = re.search(r"^ShdPnd:\s*(\w+)", text_of(Path(f"/proc/{pid}/status")), re.MULTILINE)
    return bool(found and int(found[1], 16) >> (signal.SIGSTOP - 1) & 1)


def is_stopping(pid: int) -> bool:
    """Returns whether a SIGSTOP is on its way to it, or has stopped any of its threads."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return has_stop_pending(pid) or b"T" in _states_of_threads(pid)
    return False


def _states_of_threads(pid: int) -> list[bytes]:
    return [path.read_bytes().rpartition(b") ")[2][:1] for path in Path(f"/proc/{pid}/task").glob("*/stat")]
