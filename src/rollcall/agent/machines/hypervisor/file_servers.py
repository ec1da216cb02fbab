"""Reads the starts of files on file servers, in the background. Another process does it, since a dead server can hold
one for ever. See journal/unread-is-a-doubt.md."""

import contextlib
import json
import queue
import subprocess
import sys
import threading
import time
from dataclasses import dataclass

from rollcall.agent.machines.hypervisor import header_reader, home
from rollcall.agent.machines.hypervisor.disks import mounters

_ANSWER_WITHIN_S, _ALL_WITHIN_S = 1.5, 2.5  # How long a look waits, for one answer and for all.
_KEPT_FOR_S = 60  # How long an answer stands while the next is awaited.


class Unread(Exception):
    """Nothing tells what the file holds."""


@dataclass(frozen=True)
class _Answer:
    content: bytes | None = None  # None if it could not be read.
    stamp: str = ""  # Changes whenever the file does.
    at: float = 0


_NONE = _Answer()


@dataclass
class _Header:
    path: str
    size: int
    answer: _Answer = _NONE
    answered: threading.Event | None = None  # For the latest request.

    @property
    def is_awaited(self) -> bool:
        return bool(self.answered and not self.answered.is_set())


class _Server:
    """The thread and the process that serve one mount, so that a dead server holds up no other."""

    def __init__(self, mount: str) -> None:
        self._mount, self._mounter = mount, mounters().get(mount, ())
        self._wanted = queue.SimpleQueue[tuple[_Header, threading.Event] | None]()
        self._reader: subprocess.Popen[str] | None = None
        self._is_closed = False
        self.busy_since: float | None = None
        threading.Thread(target=self._serve, name="headers", daemon=True).start()

    def ask(self, header: _Header) -> threading.Event:
        if not (header.answered and header.is_awaited):
            header.answered = threading.Event()
            self._wanted.put((header, header.answered))
        return header.answered

    def close(self) -> None:
        self._is_closed = True
        self._wanted.put(None)
        if reader := self._reader:
            reader.kill()

    def _serve(self) -> None:
        while not self._is_closed and (wanted := self._wanted.get()):
            (header, answered), self.busy_since = wanted, time.monotonic()
            try:
                header.answer = self._read(header)
            except (OSError, ValueError):  # The reader has ended.
                header.answer = _NONE
                self._end_reader()
            self.busy_since = None
            answered.set()
        self._end_reader()

    def _read(self, header: _Header) -> _Answer:
        if not self._reader:
            command, pipe = [sys.executable, "-IS", header_reader.__file__, home.root()], subprocess.PIPE
            self._reader = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True)
        requests, answers, kept = self._reader.stdin, self._reader.stdout, header.answer
        assert requests and answers
        print(json.dumps([self._mount, header.path, header.size, kept.stamp, self._mounter]), file=requests, flush=True)
        if (line := answers.readline().removesuffix("\n")) == header_reader.UNREAD:
            return _NONE
        stamp, content = line.split(" ")
        is_unchanged = bool(stamp) and stamp == kept.stamp
        return _Answer(kept.content if is_unchanged else bytes.fromhex(content), stamp, time.monotonic())

    def _end_reader(self) -> None:
        reader, self._reader = self._reader, None
        if reader:
            with contextlib.suppress(OSError), reader:
                reader.kill()


def read_start(mount: str, path: str, size: int, within_s: float) -> bytes:
    """As it is now, for a caller that can wait. Empty if there is no such file."""
    header = _Header(path, size)
    with contextlib.closing(_Server(mount)) as server:
        server.ask(header).wait(within_s)
    if (content := header.answer.content) is None:
        raise Unread
    return content


class FileServers:
    """Each look asks anew for every header. If a server is slow, its last answer stands meanwhile."""

    def __init__(self, within_s: float = _ALL_WITHIN_S) -> None:
        self._within_s = self._left_s = within_s
        self._servers: dict[str, _Server] = {}
        self._asked: dict[tuple[str, int], _Header] = {}  # In this look.
        self._earlier: dict[tuple[str, int], _Header] = {}  # In the one before. A VM that runs may change its headers.
        self._reread_at = 0.0
        self.outdated = 0  # The answers in this look that date from before `reread`.

    def reread(self) -> None:
        self._reread_at = time.monotonic()

    def begin_look(self) -> None:
        self.outdated = 0
        self._left_s, self._earlier, self._asked = self._within_s, self._asked, {}
        for mount in [mount for mount, server in self._servers.items() if not (self._earlier or server.busy_since)]:
            self._servers.pop(mount).close()

    def start_of(self, mount: str, path: str, size: int) -> bytes:
        """Empty if there is no such file."""
        if not (header := self._asked.get(key := (path, size))):
            header = self._asked[key] = self._earlier.get(key) or _Header(path, size)
            self._refresh(mount, header)
        answer = header.answer
        if answer.content is None or (header.is_awaited and time.monotonic() > answer.at + _KEPT_FOR_S):
            raise Unread
        self.outdated += answer.at < self._reread_at
        return answer.content

    def target_of(self, mount: str, path: str) -> str:
        """Returns where the path leads, through any links on the server."""
        return self.start_of(mount, path, header_reader.TARGET).decode(errors="replace")

    def _refresh(self, mount: str, header: _Header) -> None:
        if mount not in self._servers:
            self._servers[mount] = _Server(mount)
        server, began = self._servers[mount], time.monotonic()
        patience_s = (server.busy_since or began) + _ANSWER_WITHIN_S - began  # None is left for one that hangs.
        server.ask(header).wait(min(self._left_s, patience_s))
        self._left_s -= time.monotonic() - began

    def close(self) -> None:
        while self._servers:
            self._servers.popitem()[1].close()
        self._asked, self._earlier = {}, {}
