"""See journal/bugs/replica-clocks-time-plans.md. With `ROLLCALL_CONTROL=1` every clock is right."""

import contextlib
import re
import signal
import struct
import subprocess
import sys
import time

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, roll_call, setting_up, state

WRONG = 1  # The replica whose time of day is wrong.
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long long *ahead;
__attribute__((constructor)) static void begin(void) {
    ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_AHEAD"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && ahead && clock == CLOCK_REALTIME) now->tv_sec += *ahead;
    return failed;
}
"""
# While the file `later` is there, an action ends well before it has taken effect.
ACT = 'if [ -e later ]; then cat > order.json; else exec "$@"; fi'


class Skewed(Cloud):
    """Its agents dial the gateway of the replica whose clock is wrong."""

    def start_agent(self, host, source=None):
        path, python = self.folder / f"agents/{host}/agent.toml", f'"{sys.executable}"'
        text = re.sub(
            r"gateways = \[[^]]*\]", f'gateways = ["127.0.0.1:{self.port + 10 * WRONG + 1}"]', path.read_text()
        )
        (self.folder / "act.sh").write_text(f"cd '{self.folder}'\n{ACT}")
        path.write_text(text.replace(f"act = [{python}", f'act = ["sh", "{self.folder}/act.sh", {python}'))
        super().start_agent(host, source)

    def set_clock(self, ahead_s):
        with (self.folder / "ahead").open("r+b", buffering=0) as file:
            file.write(struct.pack("q", 0 if CONTROL else ahead_s))

    def approve_keeping(self, host):
        (self.folder / "plan.json").unlink(missing_ok=True)
        self.cli("resolve", "vm", "twin", "--keep", host)
        self.cli("approve", "plan.json", "--yes")

    def holders(self):
        return [cells["host"] for cells in self.hosts if self.tables(cells["host"])["vms"]]


@contextlib.contextmanager
def twins(folder, ahead_s):
    """One VM comes to run on two hosts."""
    (folder / "ahead").write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", folder / "clock.so", "-"], input=SHIM.encode(), check=True)
    with Skewed(folder) as cloud:
        hosts = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.set_clock(ahead_s)
            cloud.start(*(number for number in cloud.replicas if number != WRONG))
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("LD_PRELOAD", str(folder / "clock.so"))
                patch.setenv("CLOCK_AHEAD", str(folder / "ahead"))
                cloud.start(WRONG)
            cloud.add_agents({host: ("hypervisor", {}) for host in hosts})
            cloud.rebuild({"subnets": [SUBNET]})
            for host in hosts:
                with cloud.editing(host) as tables:
                    tables["vms"] = [row("vms", "twin", host, "", "p", 1, 1, "running")]
            roll_call(cloud)
            assert state(cloud, "vm", "twin") == "unknown"
        yield cloud, *hosts


def test_a_step_that_may_yet_remove_one_copy_protects_the_other(tmp_path):
    with twins(tmp_path, 2 * 3600) as (cloud, a, b):
        with setting_up():
            (tmp_path / "later").touch()
            cloud.approve_keeping(a)
            first = cloud.cli("apply", "plan.json", "--json", "--config", cloud.only(WRONG), codes=(1, 3))
            assert "step-uncertain" in first
            (tmp_path / "later").unlink()
            for _ in range(3):  # On a busy machine the gateway may use another replica for a while.
                if len(cloud.holders()) == 2:
                    cloud.approve_keeping(b)
                    print(cloud.cli("apply", "plan.json", "--json", "--config", cloud.only(WRONG), codes=(0, 1, 3)))
            with cloud.editing(b) as tables:  # The first plan's step takes effect.
                tables["vms"] = []
        assert cloud.holders() == [a], "no copy of the VM is left"
        assert cloud.tables(a)["vms"][0]["power"] == "running"


def test_a_step_waits_for_a_host_that_answers_within_seconds(tmp_path):
    with twins(tmp_path, 120) as (cloud, a, _):
        with setting_up():
            cloud.approve_keeping(a)
            cloud.signal(a, signal.SIGSTOP)  # It stands for a slow scan.
            cloud.spawn("apply", "apply", "plan.json", "--json", "--config", cloud.only(0))
            until(lambda: "Applied plan" in str(cloud.get(0, "audit", kind="decision")[1]))
            until(lambda: cloud.post(WRONG, "decide", id="any", what={"act": "rollcall"})[0] == 200)
            cloud.signal(a, signal.SIGCONT)
            said = cloud.finish("apply", codes=(0, 1, 3))
        assert cloud.holders() == [a], said


def test_a_conflict_is_in_the_queue_after_a_clock_was_put_right(tmp_path):
    with twins(tmp_path, 3600) as (cloud, _, _):
        with setting_up():
            cloud.set_clock(0)
            time.sleep(15)
            roll_call(cloud)
            assert cloud.read(0, "read", kind="vm", id="twin")["reason"] == "conflict"
            status, queue = cloud.get(0, "queue")
            assert status == 200
        assert "conflict" in [item["cause"] for item in queue]
