"""A fork gives back its result or its error, and leaves nothing behind."""

import os
import signal
import subprocess
import sys
from contextlib import closing

import psutil
import pytest

from rollcall.common.forks import Fork
from rollcall.model.errors import BadInput, RollcallError


def test_it_sees_the_data_as_it_was_and_changes_none_here():
    data = [1]
    fork = Fork(lambda: data.append(2) or data)
    data.append(3)
    assert (fork.result(), data) == ([1, 2], [1, 3])


def test_an_error_comes_back_whole():
    def refuse():
        raise BadInput("no", code="own", next_step="Again.")

    with pytest.raises(BadInput) as error:
        Fork(refuse).result()
    assert (error.value.message, error.value.code, error.value.next_step) == ("no", "own", "Again.")


def test_one_that_is_killed_gives_no_result():
    with pytest.raises(RollcallError, match="ended with status -9"):
        Fork(lambda: os.kill(os.getpid(), signal.SIGKILL)).result()


def test_it_keeps_no_pipe_open_and_ends_when_it_is_closed():
    before, (output, input) = psutil.Process().children(), os.pipe()
    with closing(Fork(signal.pause)), open(output, "rb") as pipe:
        os.close(input)
        assert pipe.read() == b""
    assert set(psutil.Process().children()) <= set(before)


def test_it_ends_with_its_parent():
    program = "import os, signal; from rollcall.common.forks import Fork; Fork(signal.pause); os._exit(0)"
    subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, check=True)  # Until both have closed it.
