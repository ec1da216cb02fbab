"""What fresh memory costs: `python3 benchmarks/first_touch.py`, as the first thing that a virtual machine runs.

A hypervisor supplies a page when it is first touched. This shows whether touching memory and freeing it again spares
its next user that cost.
"""

import mmap
import time


def touch(what: str, gib: int, *, huge: bool = False) -> mmap.mmap:
    memory, began = mmap.mmap(-1, gib << 30, mmap.MAP_PRIVATE), time.monotonic()
    memory.madvise(mmap.MADV_HUGEPAGE if huge else mmap.MADV_NOHUGEPAGE)
    memory[:: mmap.PAGESIZE] = b"\1" * (len(memory) // mmap.PAGESIZE)
    print(f"{what}: {(time.monotonic() - began) / gib:.2f} s a GiB")
    return memory


if __name__ == "__main__":
    kept = [touch("small pages", 1) for _ in range(3)]
    touch("huge pages, then freed", 2, huge=True).close()
    time.sleep(8)
    kept += [touch("small pages, 8 s later", 1) for _ in range(3)]
