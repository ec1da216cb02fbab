"""See journal/bugs/hung-stderr-hangs-its-process.md."""

import subprocess
import sys

PROGRAM = """
import os, threading, structlog
from rollcall.common import logs

logs.setup("test")
logger, write, thawed = structlog.get_logger(), os.write, threading.Event()
logger.info("before")
if not (child := os.fork()):
    logger.info("forked")
    while "forked" not in open("/proc/self/fd/2").read():
        logger.info("forked")
    os._exit(0)
os.waitpid(child, 0)
os.write = lambda *arguments: thawed.wait() and write(*arguments)
for _ in range(1000):
    logger.info("meanwhile")
thawed.set()
while "after" not in open("/proc/self/fd/2").read():
    logger.info("after")
"""


def test_a_process_goes_on_while_its_log_file_hangs_and_logs_again_afterwards(tmp_path):
    with (path := tmp_path / "stderr").open("w") as file:
        subprocess.run([sys.executable, "-c", PROGRAM], stderr=file, check=True, timeout=60)
    assert all(word in path.read_text() for word in ("before", "forked", "after"))
