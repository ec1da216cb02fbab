"""`rollcall recover` on a terminal, before an operator who reads at once and agrees to everything."""

import os
import re
import subprocess
import threading
import time

from tests.real.lab.nodes import CommandFailed

_DUE = re.compile(r"^\[[^x ]\] (\w+)", re.MULTILINE)  # The first word of a step's title.
_QUESTION = re.compile(r"(?:\[y/n\]|in (\d+) steps\. Type that number): $", re.IGNORECASE)


class Terminal:
    def __init__(self, arguments, log, **options):
        """Starts the command. All that it says goes to `log`, with the time."""
        self._keys, theirs = os.openpty()
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self._process = subprocess.Popen(["rollcall", "recover", *arguments], stdin=theirs, **output, **options)
        os.close(theirs)
        self._log, self._said, self.answers = log, "", 0
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def has_reached(self, *steps):
        """Returns whether one of these has been due. It raises if the command has failed."""
        return self.has_ended() or not set(steps).isdisjoint(_DUE.findall(self._said))

    def has_ended(self):
        """Returns whether it has ended well. It raises if the command has failed."""
        if self._reader.is_alive():
            return False
        if code := self._process.wait():
            raise CommandFailed(f"rollcall recover gave {code}: {self._said[-4000:]}")
        return True

    def interrupt(self):
        self._process.terminate()
        self._process.wait()

    def _read(self):
        with self._log.open("a", buffering=1) as log:
            while text := os.read(self._process.stdout.fileno(), 1 << 16).decode(errors="replace"):
                log.writelines(f"{time.strftime('%T')} {line}\n" for line in text.splitlines())
                self._said += text
                if question := _QUESTION.search(self._said[-200:]):
                    os.write(self._keys, f"{question[1] or 'y'}\n".encode())
                    self.answers += 1
