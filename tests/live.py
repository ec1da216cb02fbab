"""Looks at processes and folders that change meanwhile. Whatever was listed may be gone a moment later."""

import contextlib
import os
import shutil
import signal
import time

import psutil

PATIENCE_S = 60
_GONE = psutil.NoSuchProcess, ProcessLookupError, FileNotFoundError  # The last, of a process that is half way out.


def has_ended(process):
    """A zombie holds its ports, locks and files until its last thread has gone."""
    with contextlib.suppress(*_GONE):
        return not process.is_running() or (process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1)
    return True


def those(processes, holds=bool):
    """The ones that have not ended, and of which this holds."""
    found = []
    for process in processes:
        with contextlib.suppress(*_GONE):
            if holds(process) and not has_ended(process):
                found.append(process)
    return found


def below(pid, holds=bool):
    """Likewise of a process's descendants. Parents come before their children."""
    return those(psutil.Process(pid).children(recursive=True), holds)


def everywhere(holds):
    """Not by `process_iter`, which takes a process for the one that had its number at the last call."""
    found = []
    for pid in psutil.pids():
        with contextlib.suppress(*_GONE):
            found.append(psutil.Process(pid))
    return those(found, holds)


def send(processes, number=signal.SIGKILL):
    for process in processes:
        with contextlib.suppress(*_GONE):
            process.send_signal(number)


def end(started, kill=None):
    """Kills a `Popen`, by `kill()` if given, and returns once its descendants and its process group have gone too.

    The group has those that it lost by dying earlier, and any that it forked at the last moment.
    """
    family = below(started.pid) if started.returncode is None else []
    (kill or started.kill)()
    started.wait()
    for pid in psutil.pids():
        with contextlib.suppress(*_GONE):
            family += [psutil.Process(pid)] if os.getpgid(pid) == started.pid else []
    deadline = time.monotonic() + PATIENCE_S
    while family := those(family):
        assert time.monotonic() < deadline, f"still there after {PATIENCE_S} s: {family}"
        time.sleep(0.02)


def copy_folder(source, target):
    """Begins again if its owner has renamed or removed a file meanwhile."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"))
        except shutil.Error:
            if time.monotonic() > deadline:
                raise
            shutil.rmtree(target)
