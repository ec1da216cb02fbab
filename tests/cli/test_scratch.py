"""A command that is ended by `timeout`, or by the loss of its terminal, leaves no scratch files."""

import os
import signal
import subprocess
import sys

import pytest

from tests.openstack.samples import dump_text

# The conversion is replaced by one that lasts, so that the signal comes while its folder is there.
SLOW_CONVERSION = """
import sys, time
from rollcall.backup import openstack
from rollcall.cli.main import main

def convert(dumps, folder, unchecked):
    (folder / "vms.csv").write_text("vm")
    print("converting", flush=True)
    for _ in range(6000):  # A signal that came just before one long sleep would wait for its end.
        time.sleep(0.1)

openstack.convert = convert
main(sys.argv[1:])
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
@pytest.mark.parametrize("command", ["doctor", "rebuild"])
def test_a_signal_removes_the_converted_dump(replicas, tmp_path, command, number):
    (scratch := tmp_path / "scratch").mkdir()
    (tmp_path / "dump.sql").write_text(dump_text())
    environment = os.environ | {"TMPDIR": str(scratch), "ROLLCALL_CONFIG": str(replicas.site.client_config())}
    with subprocess.Popen(
        [sys.executable, "-c", SLOW_CONVERSION, command, "--backup", tmp_path / "dump.sql"],
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),  # The tests may run under nohup.
    ) as process:
        assert "converting\n" in process.stdout and any(scratch.iterdir())
        process.send_signal(number)
        assert process.wait() == 128 + number
    assert not any(scratch.iterdir())
