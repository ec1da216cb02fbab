"""A replica's machine: a node of the lab, with a file system of its own whose power can be cut.

Its image is in memory, since five images on one disk would all stall at once whenever that disk does.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import sys
from collections.abc import Sequence
from pathlib import Path

from tests.real.lab.nodes import Node

ROLLCALL = (sys.executable, "-m", "rollcall")
_DISK_BYTES = 4 << 30
_EXT4_IOC_SHUTDOWN, _NOLOGFLUSH = 0x8004587D, 2  # Writes neither data nor the journal any more.


def _children(pid: int) -> list[int]:
    """psutil would read every process in the lab, thousands of agents included."""
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


class Machine:
    def __init__(self, number: int, *, syncs: bool) -> None:
        self.number, self.node = number, Node(f"s{number}", 10 + number).boot()
        self.results = self.node.folder / "results"
        self._image, self._mount = self.node.folder / "disk.ext4", self.node.folder / "disk"
        self._speed, self._old = self.node.folder / "speed", self.node.folder / "old"
        self._data = self.node.path(self._mount / "data")
        self._environment = {
            "PYTHONPATH": str(Path(__file__).with_name("syncs")),
            "BENCHMARK_DISK_SPEED": str(self._speed),
            "BENCHMARK_NO_SYNC": "" if syncs else "1",
        }
        self._mount.mkdir()
        with self._image.open("wb") as image:
            image.truncate(_DISK_BYTES)
        self.node.run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", self._image)
        self.node.run("mount", "-o", "loop", self._image, self._mount)
        self.set_speed()

    def start(self, arguments: Sequence[object]) -> None:
        where = (self.number, "--data", self._mount / "data", "--out", self.results)
        self.node.start("fleet", *ROLLCALL, "fleet", "replica", *arguments, *where, env=self._environment)

    def server(self) -> int:
        """The process group of `rollcall server`. `fleet replica` starts its janitor first."""
        return _children(self._fleet())[-1]

    def kill(self) -> None:
        os.kill(self._fleet(), signal.SIGTERM)  # It sends the server's group SIGKILL, and writes its result.

    def wait(self) -> None:
        self.node.services.pop("fleet").wait()

    def set_speed(self, latency_s: float = 0.001, mib_s: float = 500) -> None:
        self._usual_speed = f"{latency_s} {mib_s * 2**20}"
        self._write_speed(self._usual_speed)

    def hang_disk(self) -> None:
        """Until it is mounted again."""
        self._write_speed("3600 inf")

    def log_bytes(self) -> int:
        total = 0
        for path in (self._data / "log").glob("*.segment"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def cut_power(self) -> None:
        disk = os.open(self.node.path(self._mount), os.O_RDONLY)
        try:
            fcntl.ioctl(disk, _EXT4_IOC_SHUTDOWN, struct.pack("I", _NOLOGFLUSH))
        finally:
            os.close(disk)

    def remount(self) -> None:
        self._write_speed(self._usual_speed)
        self.node.run("umount", self._mount)
        self.node.run("mount", "-o", "loop", self._image, self._mount)

    def keep_old_disk(self) -> None:
        shutil.copytree(self._data, self._old, ignore=shutil.ignore_patterns("*.sock", "scratch"))

    def swap_disk(self, disk: str) -> None:
        if disk != "keep":
            shutil.rmtree(self._data)
        if disk == "old":
            shutil.copytree(self._old, self._data)

    def _write_speed(self, speed: str) -> None:
        (new := self._speed.with_suffix(".new")).write_text(speed)
        new.replace(self._speed)

    def _fleet(self) -> int:
        return _children(self.node.services["fleet"].pid)[0]
