"""A log line that cannot be written costs that line, and nothing else."""

import json
import os
import subprocess
import sys

SCRIPT = """
import logging, resource, structlog
from rollcall.common import logs

logs.setup("test")
log = structlog.get_logger()
"""


def run(lines, stderr):
    command = [sys.executable, "-B", "-c", f"{SCRIPT}{lines}\nprint('went on')"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=stderr, text=True, timeout=60)
    assert (done.returncode, done.stdout) == (0, "went on\n")


def test_a_full_disk_ends_no_process_and_later_lines_are_whole(tmp_path):
    lines = """
_, most = resource.getrlimit(resource.RLIMIT_FSIZE)
resource.setrlimit(resource.RLIMIT_FSIZE, (10, most))
log.warning("cut short")
logging.warning("dropped")
resource.setrlimit(resource.RLIMIT_FSIZE, (most, most))
log.warning("whole")
"""
    with open(tmp_path / "log", "ab") as file:
        run(lines, file)
    cut, whole = (tmp_path / "log").read_text().splitlines()
    assert (len(cut), json.loads(whole)["event"]) == (10, "whole")


def test_a_reader_that_has_gone_ends_no_process():
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "wb") as pipe:
        run("log.warning('dropped')", pipe)


def test_a_reader_that_has_stopped_reading_holds_up_no_process():
    reading, writing = os.pipe()
    with open(reading, "rb"), open(writing, "wb") as pipe:
        run("for _ in range(500): log.warning('x' * 10_000)", pipe)
