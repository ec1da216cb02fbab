"""Python drops what a signal's handler raises inside a finalizer, and a command must stop nonetheless."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import signal, sys, time, weakref
from rollcall.cli import main

def command(*arguments, **options):
    weakref.finalize(set(), signal.raise_signal, int(sys.argv[1]))
    time.sleep(30)

signal.signal(signal.SIGINT, signal.default_int_handler)
main.build = lambda names: command
main.main(["export"])
"""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_that_lands_in_a_finalizer_stops_the_command(number):
    done = subprocess.run([sys.executable, "-c", PROGRAM, str(number.value)], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (128 + number, "")
