"""Ends a command through its `with` blocks when it is told to stop, so that its scratch files go with it."""

import os
import signal
import sys

_SIGNALS = (signal.SIGTERM, signal.SIGHUP)


def _leave(number: int, _: object) -> None:
    sys.exit(128 + number)


def on_termination() -> None:
    """Call on the main thread. A signal that is ignored, as under nohup, stays so."""
    for number in _SIGNALS:
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, _leave)


def no_longer() -> None:
    for number in _SIGNALS:
        if signal.getsignal(number) is _leave:
            signal.signal(number, signal.SIG_DFL)


os.register_at_fork(after_in_child=no_longer)  # The files are the parent's.
