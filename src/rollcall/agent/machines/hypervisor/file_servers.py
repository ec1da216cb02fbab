"""Reads the start of a file on a file server. Another process does it, since a dead server can hold one for ever."""

import contextlib
import json
import os
import select
import subprocess
import sys
import time
from dataclasses import dataclass, field

from rollcall.agent.machines.hypervisor import header_reader
from rollcall.agent.machines.hypervisor.disks import mounters

_ANSWER_WITHIN_S, _ALL_WITHIN_S, _SPARE_S = 1.5, 2.5, 1.0  # Together, the last two are well within a scan's deadline.
_held: dict[str, subprocess.Popen[bytes]] = {}  # By mount point. Nothing more is asked of it until this one has ended.
_held_spares: dict[str, subprocess.Popen[bytes]] = {}


class Unread(Exception):
    """Nothing tells what the file holds."""


@dataclass
class FileServers:
    """Good for one look at the machine."""

    _left_s: float = _ALL_WITHIN_S
    _read: dict[tuple[str, int], bytes] = field(default_factory=dict)
    _reader: subprocess.Popen[bytes] | None = None
    _mounters: dict[str, tuple[int, int]] = field(default_factory=dict)
    _is_spare: bool = False
    _spare: "FileServers | None" = None

    def spare(self) -> "FileServers":
        """With time and a process of its own, so that what it cannot read keeps no other header from being read."""
        self._spare = self._spare or FileServers(_SPARE_S, _is_spare=True)
        return self._spare

    def start_of(self, mount: str, path: str, size: int) -> bytes:
        """Empty if there is no such file."""
        if (path, size) not in self._read:
            self._read[path, size] = self._ask(mount, path, size)
        return self._read[path, size]

    def close(self) -> None:
        if self._spare:
            self._spare.close()
        if reader := self._let_go():
            reader.kill()
            reader.wait()

    def _let_go(self) -> subprocess.Popen[bytes] | None:
        """With its pipes closed, it ends as soon as it can."""
        reader, self._reader = self._reader, None
        for stream in filter(None, (reader.stdin, reader.stdout) if reader else ()):
            with contextlib.suppress(OSError):
                stream.close()
        return reader

    def _ask(self, mount: str, path: str, size: int) -> bytes:
        held = _held_spares if self._is_spare else _held
        if self._left_s <= 0 or (mount in held and held[mount].poll() is None):
            raise Unread
        began = time.monotonic()
        try:
            answer = self._exchange(mount, path, size, began + min(self._left_s, _ANSWER_WITHIN_S))
        except OSError as error:
            if reader := self._let_go():
                held[mount] = reader
            raise Unread from error
        finally:
            self._left_s -= time.monotonic() - began
        if answer == header_reader.UNREAD:
            raise Unread
        return bytes.fromhex(answer)

    def _exchange(self, mount: str, path: str, size: int, deadline: float) -> str:
        if not self._reader:
            command, pipe = [sys.executable, "-IS", header_reader.__file__], subprocess.PIPE
            self._reader = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL)
            self._mounters = mounters()
        requests, answers = self._reader.stdin, self._reader.stdout
        assert requests and answers
        requests.write(json.dumps([mount, path, size, self._mounters.get(mount, ())]).encode() + b"\n")
        requests.flush()
        answer, waiting = bytearray(), select.poll()
        waiting.register(answers, select.POLLIN)
        while not answer.endswith(b"\n"):
            if not waiting.poll(1000 * max(deadline - time.monotonic(), 0)):
                raise TimeoutError
            if not (more := os.read(answers.fileno(), 1 << 16)):
                raise BrokenPipeError
            answer += more
        return answer[:-1].decode()
