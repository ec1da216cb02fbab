"""Keeps a set of child processes running.

Children are forks, so none pays again for the interpreter's start, and each imports only what it runs. They stay in the
supervisor's process group, and the kernel kills them when it dies, however it dies.
"""

import ctypes
import gc
import math
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NoReturn

import structlog

from rollcall.common import logs
from rollcall.model.errors import RollcallError, UnknownFormat

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 5.0
STEADY_AFTER_S = 10.0  # A child that ran this long is restarted at once again.
STOP_TIMEOUT_S = 5.0
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_SIGNALS = _STOP_SIGNALS | {signal.SIGCHLD}
_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15
log = structlog.get_logger()


@dataclass
class Child:
    name: str
    run: Callable[[], object]
    pid: int = 0  # 0 while it is down.
    start_at: float = 0  # When it started, or will.
    pause_s: float = FIRST_PAUSE_S


def raise_open_file_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


@contextmanager
def lasting_objects() -> Iterator[None]:
    """For imports. Collecting among them frees nothing, and in a fork it copies every page that it looks at."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def supervise(children: Sequence[Child]) -> None:
    """Returns after SIGTERM, SIGINT or SIGHUP, once every child has ended. Call it with no other thread running.

    Raises `UnknownFormat` if a child has met one, also once all have ended."""
    raise_open_file_limit()
    ignored = {number for number in _STOP_SIGNALS if signal.getsignal(number) == signal.SIG_IGN}  # As by nohup.
    signals = _SIGNALS - ignored
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    try:
        while True:
            for child in children:
                if not child.pid and child.start_at <= time.monotonic():
                    _start(child)
            due = min((child.start_at for child in children if not child.pid), default=math.inf)
            received = _wait_for_signal(signals, due)
            if received in _STOP_SIGNALS:
                return
            for child, code in _reap(children):
                if code == os.EX_DATAERR:
                    message = f"the {child.name} has met data that a later release stored"
                    raise UnknownFormat(message, next_step="Install that release, and start again.")
                _plan_restart(child, code)
    finally:
        _stop(children)


def _wait_for_signal(signals: set[signal.Signals], until: float) -> int | None:
    received = signal.sigtimedwait(signals, min(max(until - time.monotonic(), 0), 3600))
    return received.si_signo if received else None


def _start(child: Child) -> None:
    parent = os.getpid()
    child.start_at = time.monotonic()
    child.pid = os.fork()
    if not child.pid:
        _run_child(child, parent)
    log.info("started", child=child.name, pid=child.pid)


def _run_child(child: Child, parent: int) -> NoReturn:
    code = 1
    try:
        prctl = ctypes.CDLL(None).prctl
        prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        prctl(_PR_SET_NAME, f"rollcall-{child.name.replace('gateway', 'gate')}".encode())  # At most 15 bytes.
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole group; the supervisor acts on it.
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
        logs.setup(child.name)
        if os.getppid() == parent:  # Otherwise it died before the kernel was asked to watch.
            child.run()
        code = 0
    except RollcallError as error:
        log.error("cannot run", error=error.message, next_step=error.next_step)
        code = os.EX_DATAERR if isinstance(error, UnknownFormat) else 1
    except SystemExit as stop:
        code = stop.code if isinstance(stop.code, int) else int(stop.code is not None)
    except Exception:
        log.exception("crashed")
    finally:
        os._exit(code)  # Never return into the supervisor's code.


def _reap(children: Sequence[Child]) -> list[tuple[Child, int]]:
    ended = []
    for child in children:
        if child.pid and (result := os.waitpid(child.pid, os.WNOHANG))[0]:
            child.pid = 0
            ended.append((child, os.waitstatus_to_exitcode(result[1])))
    return ended


def _plan_restart(child: Child, code: int) -> None:
    now = time.monotonic()
    steady = now - child.start_at > STEADY_AFTER_S
    child.pause_s = FIRST_PAUSE_S if steady else min(2 * child.pause_s, LONGEST_PAUSE_S)
    child.start_at = now + child.pause_s
    log.warning("ended; restarting it", child=child.name, exit_code=code, after_s=child.pause_s)


def _stop(children: Sequence[Child]) -> None:
    for number in (signal.SIGTERM, signal.SIGKILL):
        for child in children:
            if child.pid:
                os.kill(child.pid, number)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while any(child.pid for child in children) and time.monotonic() < deadline:
            if not _reap(children):
                _wait_for_signal({signal.SIGCHLD}, deadline)
