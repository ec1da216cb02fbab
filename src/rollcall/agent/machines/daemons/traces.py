"""What ties a process of no known kind to a daemon that no agent saw it with: as its supervisor, or as its worker."""

import contextlib
import os
import re
import stat
from collections.abc import Iterable
from pathlib import Path

from rollcall.agent.machines import daemon_names, keeper, paths, processes
from rollcall.agent.machines.daemons.recollection import Known
from rollcall.agent.machines.hypervisor import disks
from rollcall.agent.machines.memories import Memory
from rollcall.agent.machines.processes import Process

_WORD = re.compile(r"[\w.+@/-]+")
_MAX_WORDS, _MAX_FILES, _MAX_FILE_BYTES, _MAX_MEMORY_BYTES = 100, 20, 256 << 10, 64 << 20


@disks.one_mount_table()
def given_to(process: Process, names: frozenset[str]) -> set[str]:
    """Returns the daemons whose programs its arguments name, or the scripts and settings among those."""
    if keeper.is_guest(process.pid) or processes.is_agent(process) or daemon_names.of_daemon(process) & names:
        return set()
    words = _WORD.findall(" ".join(process.arguments))[1:_MAX_WORDS]
    files = [path for word in words if (path := _file(process.pid, word))][:_MAX_FILES]
    texts = (processes.text_of(path) for path in files if _size(path) < _MAX_FILE_BYTES)
    found = [word for text in texts if "\0" not in text for word in _WORD.findall(text) if "/" in word]
    installed = (f"{folder}/{word}" for word in words if word in names for folder in keeper.search_path().split(":"))
    return _programs(process.pid, [*words, *found, *installed], names)


class Orphans:
    """A Python with no script has no name that `legacy` could list, so one that has lost its parent is judged here."""

    def __init__(self, names: frozenset[str]) -> None:
        self._names = names
        self._judged: dict[Known, set[str]] = {}

    def suspects(self, others: Iterable[Process]) -> dict[str, Process]:
        """Returns, for each daemon, one that may be its worker."""
        known, self._judged, found = self._judged, {}, dict[str, Process]()
        for process in (each for each in others if daemon_names.is_nameless(each) and _is_orphan(each.pid)):
            key = Known.of(process.pid)
            self._judged[key] = known[key] if key in known else self._traces(process)
            found |= dict.fromkeys(self._judged[key], process)
        return found

    @disks.one_mount_table()
    def _traces(self, process: Process) -> set[str]:
        """Returns the daemons that lie beside its interpreter or in its folder, or whose paths it has in memory."""
        if process.pid == os.getpid() or keeper.is_guest(process.pid) or not processes.is_here(process.pid):
            return set()
        folders = (".", os.path.dirname(process.arguments[0]) or "/usr/bin")
        found = [f"{folder}/{name}{end}" for folder in folders for name in self._names for end in ("", ".py")]
        if "--multiprocessing-fork" in process.arguments:  # Its parent has sent it the path of the main script.
            ends = b"|".join(re.escape(os.fsencode(name)) for name in self._names)
            pattern = re.compile(rb"/[\w.+@/-]{0,255}/(?:%b)(?:\.py)?(?=\0)" % ends)
            with contextlib.suppress(OSError), contextlib.closing(Memory(process.pid)) as memory:
                found += {os.fsdecode(text) for _, text in memory.find(pattern, _MAX_MEMORY_BYTES)}
        return _programs(process.pid, found, self._names)


def _is_orphan(pid: int) -> bool:
    """Returns whether it has passed to the first process, or to one outside its session, which it does not lead."""
    with contextlib.suppress(OSError):
        session, parent = os.getsid(pid), processes.parent_of(pid)
        return session != pid and bool(parent) and (parent == 1 or os.getsid(parent) != session)
    return False


def _programs(pid: int, files: Iterable[str], names: frozenset[str]) -> set[str]:
    """Returns the daemons that these files are, as that process finds them."""
    named = ((path, daemon_names.of_daemon(Process(0, ["python", path])) & names) for path in set(files))
    return {name for path, own in named if own and _file(pid, path) for name in own}


def _file(pid: int, path: str) -> Path | None:
    """Returns it if it is a plain, local file. A dead file server would hang a look, and reading /proc may act."""
    with contextlib.suppress(OSError):
        root, shared = f"/proc/{pid}/root", disks.shared_mounts_of(str(pid))
        path = paths.resolved(root, os.path.join(os.readlink(f"/proc/{pid}/cwd"), path), shared.__contains__)
        if disks.is_local_file(path, str(pid)) and not path.startswith(("/proc/", "/sys/")):
            return Path(root + path) if stat.S_ISREG(os.stat(root + path).st_mode) else None
    return None


def _size(path: Path) -> int:
    with contextlib.suppress(OSError):
        return path.stat().st_size
    return 0
