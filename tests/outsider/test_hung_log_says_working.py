"""A replica whose log process hangs goes on saying that it serves, so clients and load balancers stay with it."""

import contextlib
import http.client
import time

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, setting_up

HEALTH_PORT = 5


@contextlib.contextmanager
def two_hung(folder):
    with Cloud(folder, 5) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"hv": ("hypervisor", {"subnets": [SUBNET]})})
            cloud.rebuild({"subnets": [SUBNET]})
            assert provision(cloud)["outcome"] == "created"
            for number in (0, 1):
                for name in ("rollcall-log", "rollcall-store")[: 1 + CONTROL]:
                    cloud.parts(number, name)[0].suspend()
            time.sleep(8)  # "A hang takes up to 6 s to notice."
            until(lambda: cloud.post(2, "decide", id="sound", what={"act": "rollcall"})[0] == 200)
        yield cloud


def test_an_operator_can_decide_while_the_logs_of_two_of_five_replicas_hang(tmp_path):
    with two_hung(tmp_path) as cloud:
        cloud.cli("subnet", "add", "t", "--network", "m", "--cidr", "10.9.0.0/24")


def test_a_replica_whose_log_hangs_is_not_ready(tmp_path):
    with two_hung(tmp_path) as cloud:
        health = http.client.HTTPConnection("127.0.0.1", cloud.port + HEALTH_PORT, timeout=20)
        with contextlib.closing(health):
            health.request("GET", "/readyz")
            assert health.getresponse().status != 200
