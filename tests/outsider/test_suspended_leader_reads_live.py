"""See journal/bugs/suspended-leader-reads-live.md."""

import contextlib
import signal
import struct
import subprocess
import time

import pytest

from rollcall.client.base import dated
from tests.open_bugs import bug
from tests.outsider.cloud import Cloud, ask, until
from tests.outsider.small_cloud import SUBNET, guest, setting_up, state

ASLEEP_S = 15
# Linux leaves a suspend out of CLOCK_MONOTONIC. The time of day and CLOCK_BOOTTIME stay right.
# In a VM that its hypervisor freezes, all three stand still.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long long *slept;
__attribute__((constructor)) static void begin(void) {
    slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    int stood = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE;
    stood |= FROZEN && (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME);
    if (!failed && slept && stood) now->tv_sec -= *slept;
    return failed;
}
int sem_clockwait(void *sem, clockid_t clock, const struct timespec *end) {
    int (*real)(void *, clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "sem_clockwait");
    return real(sem, clock, &(struct timespec){end->tv_sec + *slept * (clock == CLOCK_MONOTONIC), end->tv_nsec});
}
"""


def state_for_a_caller_with_a_clock(cloud):
    def read():
        with contextlib.closing(cloud.connect(0)) as connection:
            return ask(connection, "/v1/read?kind=vm&id=vm", headers=dated({}))[1].get("state")

    return until(read)


def first_read_after_a_sleep(cloud, slept, suspended, is_dated):
    with setting_up():
        cloud.signal("hv", signal.SIGCONT)
        until(lambda: state(cloud, "vm", "vm") == "live")
        for name in (*cloud.replicas, "hv"):  # A host that loses its power closes no connection.
            cloud.signal(name, signal.SIGSTOP)
        time.sleep(ASLEEP_S + 1)
        (before,) = struct.unpack("q", slept.read_bytes())
        with slept.open("r+b") as file:
            file.write(struct.pack("q", before + ASLEEP_S * suspended))
        for number in cloud.replicas:
            cloud.signal(number, signal.SIGCONT)
        return state_for_a_caller_with_a_clock(cloud) if is_dated else state(cloud, "vm", "vm")


@pytest.mark.parametrize(
    "sleep",
    ["suspended", "paused", "frozen, and the caller sends a date", bug("frozen", "suspended-leader-reads-live")],
)
def test_a_host_that_died_while_the_store_slept_reads_unreachable(tmp_path, monkeypatch, sleep):
    """The control is a pause of the same length, which every clock counts."""
    compiler = ["cc", "-shared", "-fPIC", f"-DFROZEN={int('frozen' in sleep)}", "-xc", "-", "-o", tmp_path / "shim.so"]
    subprocess.run(compiler, input=SHIM.encode(), check=True)
    (slept := tmp_path / "slept").write_bytes(bytes(8))
    with Cloud(tmp_path) as cloud:
        with setting_up():
            with monkeypatch.context() as patch:
                patch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
                patch.setenv("SLEPT", str(slept))
                cloud.start(*cloud.replicas)
            cloud.add_agents({"hv": ("hypervisor", guest("vm", "hv", "10.1.0.5"))})
            cloud.rebuild({"subnets": [SUBNET]})
        for _ in range(3):  # On a busy machine, one first read may come too late to show it.
            assert first_read_after_a_sleep(cloud, slept, sleep != "paused", "date" in sleep) == "unknown"
