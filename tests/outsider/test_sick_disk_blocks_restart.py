"""docs/replicas.md: a replica whose disk is full or hung counts while it answers, as long as a majority can write."""

import contextlib
import resource
import signal
import subprocess
import time
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import CONTROL, setting_up

HANG = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(20000);
    return syscall(SYS_fsync, descriptor);
}
"""


def decides(cloud, replica, **what):
    return cloud.post(replica, "decide", id=uuid.uuid4().hex, what=what or {"act": "rollcall"})[0] == 200


def view(cloud, replica):
    return cloud.get(replica, "replica")[1]


def goes_on(cloud, replica):
    with contextlib.suppress(AssertionError):
        return until(lambda: view(cloud, replica).get("serving") and decides(cloud, replica), 40)
    return False


def start_full(cloud, replica):
    """A limit on file sizes stands for a full disk. It is in place before any other replica starts."""
    cloud.start(replica)
    until(lambda: view(cloud, replica))
    for process in cloud.parts(replica, "rollcall-log"):
        process.rlimit(resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))


@pytest.mark.parametrize("replicas", [3, 5])
def test_a_cold_start_goes_on_with_a_full_disk_that_missed_a_snapshot(tmp_path, replicas):
    """In the control the disk is just as full, but the others have taken no snapshot."""
    with Cloud(tmp_path, replicas) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            *sound, full = cloud.replicas
            cloud.parts(full, "rollcall-log")[0].rlimit(resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
            until(lambda: decides(cloud, 0))
            logs = [cloud.site / f"replica-{number}/data/log" for number in sound]
            while not CONTROL and not all(any(log.glob("*.snapshot")) for log in logs):
                decides(cloud, 0, act="revoke", serials=["a" * 38] * 105_000)  # 4 MB, as a storm of reports would be.
            for _ in range(3):  # Each log records its snapshot meanwhile.
                time.sleep(1)
                until(lambda: decides(cloud, 0))
            for number in cloud.replicas:
                cloud.kill(number)
            start_full(cloud, full)
            cloud.start(*sound)
            until(lambda: all(view(cloud, number) for number in sound))
        if not goes_on(cloud, 0):
            config = cloud.site / "replica-0/server.toml"
            cloud.cli("override", "--config", config, "--accept-data-loss", codes=(0, 2, 6))
            raise AssertionError(f"{[view(cloud, n) for n in cloud.replicas]}; override: {cloud.log('cli')[-200:]}")


def test_two_restarted_replicas_go_on_beside_a_former_leader_whose_disk_hangs(tmp_path, monkeypatch):
    """In the control its disk is full instead."""
    (tmp_path / "hang.c").write_text(HANG)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "hang.so", tmp_path / "hang.c"], check=True)
    with Cloud(tmp_path) as cloud:
        with setting_up():
            for number in cloud.replicas:
                with monkeypatch.context() as patch:
                    patch.setenv("LD_PRELOAD", str(tmp_path / "hang.so"))
                    patch.setenv("HANG_WHILE", str(tmp_path / f"hang-{number}"))
                    cloud.start(number)
            cloud.ready()
            until(lambda: decides(cloud, 0))
            sick = until(lambda: [n for n in cloud.replicas if view(cloud, n).get("role") == "leader"])[0]
            sound = [number for number in cloud.replicas if number != sick]
            for number in sound:
                cloud.signal(number, signal.SIGKILL)
            if CONTROL:
                cloud.parts(sick, "rollcall-log")[0].rlimit(resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
            else:
                (tmp_path / f"hang-{sick}").touch()
            decides(cloud, sick)  # Never acknowledged, but its log is now the longest.
            until(lambda: view(cloud, sick).get("role") == "candidate")
            for number in sound:
                cloud.kill(number)
            cloud.start(*sound)
            until(lambda: all(view(cloud, number) for number in sound))
        if not goes_on(cloud, sound[0]):
            config = cloud.site / f"replica-{sound[0]}/server.toml"
            cloud.cli("override", "--config", config, "--accept-data-loss", codes=(0, 2, 6))
            raise AssertionError(f"{[view(cloud, n) for n in cloud.replicas]}; override: {cloud.log('cli')[-300:]}")
