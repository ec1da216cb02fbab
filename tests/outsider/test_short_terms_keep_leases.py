"""See journal/bug-short-terms-keep-leases.md."""

import signal
import time

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import rebuilt
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, setting_up, state

TWICE_THE_PROMISE_S = 20


def leaders(cloud, but=None):
    return [n for n in cloud.replicas if n != but and cloud.get(n, "replica")[1].get("role") == "leader"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no time between terms, or in a short one, is counted")
def test_a_dead_host_is_not_live_while_each_new_leader_is_paused(tmp_path):
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5")), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["a"]) as cloud:
        with setting_up():
            leader = until(lambda: leaders(cloud))[0]
            cloud.signal("gw", signal.SIGSTOP)
            cloud.kill("a")
            deadline = time.monotonic() + TWICE_THE_PROMISE_S
            time.sleep(TWICE_THE_PROMISE_S * CONTROL)
            while time.monotonic() < deadline:
                cloud.signal(paused := leader, signal.SIGSTOP)
                leader = until(lambda: leaders(cloud, but=paused))[0]
                cloud.signal(paused, signal.SIGCONT)
            reading = state(cloud, "vm", "web")
        assert reading == "unknown"
