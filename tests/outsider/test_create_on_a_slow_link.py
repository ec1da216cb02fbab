"""See journal/bug-create-never-begins-on-a-slow-link.md."""

import contextlib
import re
import socket
import time

from tests.outsider.cloud import until
from tests.outsider.estate import random_id
from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, roll_call, setting_up
from tests.outsider.test_override_on_slow_links import SlowLinks, background

# Which of these lets the lease lapse between renewals depends on how busy the machine is.
ONE_WAY_S = (1.0, 1.2) if CONTROL else (1.8, 1.9, 2.0, 2.1, 2.2, 2.3)


class SlowAgent(SlowLinks):
    """Carries all between one agent and its gateway, `delay_s` late."""

    def __init__(self, cloud, host):
        contextlib.ExitStack.__init__(self)
        self.delay_s = 0
        path = cloud.folder / f"agents/{host}/agent.toml"
        text = path.read_text()
        server = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.callback(server.shutdown, socket.SHUT_RDWR)
        background(self._accept, server, int(re.findall(r'gateways = \[\s*"[^":]*:(\d+)', text)[0]))
        path.write_text(re.sub(r"gateways = \[[^]]*]", f'gateways = ["127.0.0.1:{server.getsockname()[1]}"]', text))
        cloud.kill(host)
        cloud.start_agent(host)

    def slow_to(self, delay_s):
        """By steps, so that neither side takes the other for silent."""
        while self.delay_s < delay_s:
            self.delay_s = min(delay_s, self.delay_s + 0.5)
            time.sleep(2)


def code_of_a_provision(cloud, name):
    wish = {"request": name, "vm": random_id(name), "vcpus": 1, "ram_mb": 1, "subnet": "s", "host": "a"}

    def ended():
        answer = cloud.post(0, "provision", **wish)[1]
        return answer.get("outcome") in ("created", "refused") and (answer["problem"] or {"code": "created"})["code"]

    return until(ended, 90)


def test_a_slow_host_either_makes_the_vm_or_says_that_it_takes_no_commands(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud, SlowAgent(cloud, "a") as link:
        with setting_up():
            roll_call(cloud)
        for delay_s in ONE_WAY_S:
            link.slow_to(delay_s)
            assert code_of_a_provision(cloud, f"r{delay_s}") in ("created", "host-unfit"), delay_s
