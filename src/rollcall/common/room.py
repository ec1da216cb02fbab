"""What the machine, or its container, has left."""

from pathlib import Path

import psutil

_VERSION_1 = {"memory": ("memory.limit_in_bytes", "memory.usage_in_bytes"), "pids": ("pids.max", "pids.current")}


def free_bytes() -> int:
    return min(psutil.virtual_memory().available, in_cgroup("memory"))


def in_cgroup(controller: str) -> int:
    """What a container's limit leaves, under either version of control groups."""
    root = Path("/sys/fs/cgroup")
    names = [(root / f"{controller}.max", root / f"{controller}.current")]
    limit, used = _VERSION_1[controller]
    names.append((root / controller / limit, root / controller / used))
    return min(read_number(limit) - read_number(used, 0) for limit, used in names)


def read_number(path: Path, unlimited: int = 1 << 62) -> int:
    try:
        return int(path.read_text())
    except (OSError, ValueError):
        return unlimited
