"""Runs programs that can neither make nor take a connection without our leave. See seccomp_unotify(2).

The kernel asks us at each such call, of theirs and of all their descendants. If we are stopped, the call waits. If we
have died, it fails. So their settings need not be what we think they are.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import re
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL

from rollcall.model.errors import RollcallError

_CALLS = ("connect", "listen", "accept", "accept4")
_ALLOW, _NOTIFY, _CONTINUE = 0x7FFF0000, 0x7FC00000, 1
_RECEIVE, _SEND = 0xC0502100, 0xC0182101
_QUESTION, _ANSWER = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_PIDFD_GETFD = 438
_LONGEST_ADDRESS = 128


class Confinement:
    def __init__(self, allowed: Collection[Path]) -> None:
        """Until `release`, they can connect only to these unix sockets. Whoever connects to them is hung up on."""
        self.is_released = False
        self._allowed = {struct.pack("H", socket.AF_UNIX) + bytes(path) for path in allowed}
        self._listeners: dict[int, socket.socket] = {}
        self._libc, self._poll, self._lock = ctypes.CDLL(None, use_errno=True), select.poll(), threading.Lock()
        self._starter = ThreadPoolExecutor(1)  # A filter binds one thread, and whatever that starts.
        try:
            self._questions, self._calls = self._starter.submit(_confine_this_thread).result()
            os.close(self._copy_of(os.getpid(), self._questions))
        except OSError as error:
            next_step = "It needs Linux 5.9 and libseccomp 2.5, and in a container CAP_SYS_PTRACE."
            raise RollcallError(f"neutron cannot be confined: {error}", next_step=next_step) from error
        self._poll.register(self._questions, select.POLLIN)
        threading.Thread(target=self._serve, daemon=True).start()

    def start(
        self, command: Sequence[str], env: Mapping[str, str], output: int | None = None
    ) -> subprocess.Popen[bytes]:
        """Starts a program in a process group of its own. It is killed if this process dies."""
        line = ["setpriv", "--pdeathsig=KILL", *command]

        def begin() -> subprocess.Popen[bytes]:
            return subprocess.Popen(line, env=env, process_group=0, stdin=DEVNULL, stdout=output, stderr=output)

        return self._starter.submit(begin).result()

    def release(self) -> None:
        with self._lock:
            self.is_released = True

    def _serve(self) -> None:
        while True:
            for ready, _ in self._poll.poll():
                with self._lock, contextlib.suppress(OSError):  # The caller may have ended, or hung up.
                    if ready == self._questions:
                        self._answer()
                    elif self.is_released:
                        self._poll.unregister(ready)
                        self._listeners.pop(ready).close()
                    else:
                        self._listeners[ready].accept()[0].close()

    def _answer(self) -> None:
        question = fcntl.ioctl(self._questions, _RECEIVE, bytes(_QUESTION.size))
        id, thread, _, number, _, _, *arguments = _QUESTION.unpack(question)
        refusal = errno.EACCES
        with contextlib.suppress(OSError):
            refusal = 0 if self.is_released else self._refusal(self._calls[number], thread, *arguments[:3])
        fcntl.ioctl(self._questions, _SEND, _ANSWER.pack(id, 0, -refusal, 0 if refusal else _CONTINUE))

    def _refusal(self, call: str, thread: int, descriptor: int, second: int, third: int) -> int:
        """Returns the error that the call gets, or 0."""
        if call.startswith("accept"):
            return errno.EAGAIN
        (pid,) = re.findall(r"Tgid:\s+(\d+)", Path(f"/proc/{thread}/status").read_text(errors="replace"))
        copy = socket.socket(fileno=self._copy_of(int(pid), descriptor))
        if call == "listen":
            copy.listen(ctypes.c_int(second).value)
            self._listeners[copy.fileno()] = copy
            self._poll.register(copy, select.POLLIN)
            return 0
        with copy, open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            address = os.pread(memory.fileno(), min(ctypes.c_uint(third).value, _LONGEST_ADDRESS), second)
            is_allowed = copy.type == socket.SOCK_DGRAM or address.rstrip(b"\0") in self._allowed  # For DNS and logs.
        return 0 if is_allowed else errno.ECONNREFUSED

    def _copy_of(self, pid: int, descriptor: int) -> int:
        handle = os.pidfd_open(pid)
        copy: int = self._libc.syscall(_PIDFD_GETFD, handle, ctypes.c_int(descriptor), 0)
        os.close(handle)
        if copy < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        return copy


def _confine_this_thread() -> tuple[int, dict[int, str]]:
    """Returns the descriptor on which the kernel will ask, and the calls by their numbers."""
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(library.seccomp_init(_ALLOW))
    calls = {library.seccomp_syscall_resolve_name(name.encode()): name for name in _CALLS}
    results = [*(library.seccomp_rule_add(rules, _NOTIFY, number, 0) for number in calls), library.seccomp_load(rules)]
    if (failure := min(*results, questions := library.seccomp_notify_fd(rules))) < 0:
        raise OSError(-failure, os.strerror(-failure))
    return questions, calls
