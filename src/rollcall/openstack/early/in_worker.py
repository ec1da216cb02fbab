"""uwsgi runs this file in each of neutron's workers, in neutron's Python, before it loads neutron.

It tunes the interpreter and the process, and touches no module of OpenStack's. The gains are in
journal/starting-neutron-early.md.
"""

import ctypes
import gc
import importlib.util
import os
import signal
import sys

_SET_PDEATHSIG, _SET_TIMERSLACK = 1, 29


def tune(folder: str, workers: int) -> None:
    libc = ctypes.CDLL(None)
    libc.prctl(_SET_PDEATHSIG, signal.SIGKILL)  # A worker that is still reading would outlive uwsgi, with its port.
    libc.prctl(_SET_TIMERSLACK, 1)  # It sleeps for no time after each row, which the kernel would round up.

    def skip_collection(phase: str, _: object) -> None:
        """Keeps the collector from walking the growing copy of OVN again and again, and from pausing for it later."""
        if phase == "start":
            gc.freeze()
        elif not os.path.exists(f"{folder}/reading"):
            gc.callbacks.remove(skip_collection)

    gc.callbacks.append(skip_collection)
    with open(f"{folder}/workers", "a") as file:
        print(os.getpid(), workers, file=file)
    if not importlib.util.find_spec("ovs._json"):
        print("This neutron's python-ovs lacks its C parser, so reading OVN takes twice as long.", file=sys.stderr)


if "ROLLCALL_GATE" in os.environ:
    tune(os.environ["ROLLCALL_GATE"], importlib.import_module("uwsgi").numproc)
