"""The store's allocator for Python's small objects."""

import subprocess
import sys

PROGRAM = """
import os, psutil
from rollcall.replica import native

early = [str(number) for number in range(300_000)]
native.use_huge_arenas()
late = [(number, str(number)) for number in range(2_000_000)]
if not (child := os.fork()):
    os._exit(sum(len(str(number)) for number, _ in [*late, *[(n, n) for n in range(500_000)]]) == 0)
assert os.waitpid(child, 0)[1] == 0
assert all(text == str(number) for number, text in late) and early[-1] == "299999"
peak = psutil.Process().memory_info().rss
del early, late
assert psutil.Process().memory_info().rss < peak - (150 << 20)
again = [(number, str(number)) for number in range(1_000_000)]
assert all(text == str(number) for number, text in again)
"""


def test_objects_stay_whole_through_a_fork_and_reuse_and_freed_memory_goes_back():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
