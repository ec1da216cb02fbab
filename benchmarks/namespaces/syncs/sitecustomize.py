"""Python loads this into a replica's processes at their start. It makes their syncs as slow as a file says.

The file holds the seconds that a sync takes, and the bytes written in a second. The disk does one sync at a time.
The wait comes first, so that a power loss during it finds the data unsynced.
"""

import fcntl
import os
import time

_SPEED = os.environ["BENCHMARK_DISK_SPEED"]
_sizes: dict[int, int] = {}  # By inode, at the last sync. A replica only appends, so growth is what is unsynced.


def _slowed(sync):
    def slowed(descriptor: int) -> None:
        with open(_SPEED) as file:
            latency_s, rate = map(float, file.read().split())
            stat = os.fstat(descriptor)
            unsynced = max(stat.st_size - _sizes.get(stat.st_ino, 0), 0)
            _sizes[stat.st_ino] = stat.st_size
            fcntl.flock(file, fcntl.LOCK_EX)
            time.sleep(latency_s + unsynced / rate)
            fcntl.flock(file, fcntl.LOCK_UN)  # A child forked meanwhile would keep the lock past the close.
        sync(descriptor)

    return slowed


for _name in ("fsync", "fdatasync"):
    setattr(os, _name, (lambda _: None) if os.environ["BENCHMARK_NO_SYNC"] else _slowed(getattr(os, _name)))
