import subprocess
import sys

SCRIPT = """
import asyncio
from rollcall.common import logs

def _on_handshake_complete():  # As uvloop calls it.
    raise ConnectionResetError("of a dial that was given up")

def elsewhere():
    raise ConnectionResetError("a real one")

async def main():
    for fail in (_on_handshake_complete, elsewhere):
        try:
            fail()
        except OSError as error:
            asyncio.get_running_loop().create_future().set_exception(error)

logs.setup("test")
asyncio.run(main())
"""


def test_a_handshake_that_nobody_awaits_logs_nothing_but_other_lost_errors_do():
    (line,) = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True).stderr.splitlines()
    assert "a real one" in line
