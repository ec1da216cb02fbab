"""Reads the start of a file on a file server. Other processes do it, since a dead server can hold one for ever."""

import os
import subprocess
import time
from dataclasses import dataclass, field

_ANSWER_WITHIN_S, _ALL_WITHIN_S = 1.5, 2.5  # Well within a scan's deadline.
_held: dict[str, subprocess.Popen[bytes]] = {}  # By mount point. Nothing more is asked of it until this one has ended.


class Unread(Exception):
    """Nothing tells what the file holds."""


@dataclass
class FileServers:
    """Good for one look at the machine."""

    _left_s: float = _ALL_WITHIN_S
    _read: dict[tuple[str, int], bytes] = field(default_factory=dict)

    def start_of(self, mount: str, path: str, size: int) -> bytes:
        """Empty if there is no such file."""
        if (path, size) not in self._read:
            head = ["head", "-c", str(size), "--", path]
            try:
                self._read[path, size] = self._run(mount, head)
            except PermissionError:  # Many servers take root for nobody.
                self._read[path, size] = self._run_as_owner(mount, head, path)
        return self._read[path, size]

    def _run_as_owner(self, mount: str, command: list[str], path: str) -> bytes:
        try:
            user, group = map(int, self._run(mount, ["stat", "-Lc", "%u %g", "--", path]).split())
            return self._run(mount, command, user, group)
        except (PermissionError, ValueError) as error:
            raise Unread from error

    def _run(self, mount: str, command: list[str], user: int | None = None, group: int | None = None) -> bytes:
        if self._left_s <= 0 or (mount in _held and _held[mount].poll() is None):
            raise Unread
        began, pipe, env = time.monotonic(), subprocess.PIPE, {"PATH": os.defpath, "LC_ALL": "C"}
        try:
            process = subprocess.Popen(command, stdout=pipe, stderr=pipe, env=env, user=user, group=group)
            output, trouble = process.communicate(timeout=min(self._left_s, _ANSWER_WITHIN_S))
        except OSError as error:
            raise Unread from error
        except subprocess.TimeoutExpired as error:
            _held[mount] = process
            for stream in filter(None, (process.stdout, process.stderr)):
                stream.close()
            raise Unread from error
        finally:
            self._left_s -= time.monotonic() - began
        if trouble.endswith(b"Permission denied\n"):
            raise PermissionError
        if process.returncode and not trouble.endswith(b"No such file or directory\n"):
            raise Unread
        return output
