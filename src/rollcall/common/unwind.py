"""Ends a command through its `with` blocks when it is told to stop, so that its scratch files go with it."""

import _thread
import os
import signal
import sys
import time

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


def repeat_dropped_signals() -> None:
    """Has a signal sent again if it lands in a finalizer, where Python drops what its handler raises."""
    if sys.unraisablehook is sys.__unraisablehook__:
        sys.unraisablehook = _on_dropped


def _on_dropped(dropped: "sys.UnraisableHookArgs") -> None:
    error = dropped.exc_value
    by_exit_code: dict[object, int] = {128 + number: number for number in _SIGNALS}
    # A bare thread, since the finalizer may have run under one of `threading`'s locks.
    if isinstance(error, KeyboardInterrupt):
        _thread.start_new_thread(_send_soon, (signal.SIGINT,))
    elif isinstance(error, SystemExit) and error.code in by_exit_code:
        _thread.start_new_thread(_send_soon, (by_exit_code[error.code],))
    else:
        sys.__unraisablehook__(dropped)


def _send_soon(number: int) -> None:
    time.sleep(0.05)  # Sent at once, it would land in the hook and be dropped again.
    os.kill(os.getpid(), number)


os.register_at_fork(after_in_child=no_longer)  # The files are the parent's.
