"""An `act` script that takes longer than a scan may, or than an agent waits, while a rival wants the same address."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from tests.outsider.cloud import Cloud, ask, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import request_id

pytestmark = slow
WISH = {"vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": "10.1.0.9"}


@pytest.mark.parametrize("seconds", [8, 40])
@pytest.mark.parametrize("fault", ["none", "agent", "replicas", "epoch"])
def test_a_slow_create_keeps_its_address_and_happens_once(tmp_path, seconds, fault):
    with Cloud(tmp_path) as cloud, ThreadPoolExecutor(1) as pool:
        cloud.start(*cloud.replicas)
        a, b = (f"{host}{cloud.port}" for host in "ab")  # An agent waits for any action under its name on this machine.
        cloud.add_agents({a: ("hypervisor", {"vms": []}), b: ("hypervisor", {"vms": []})}, act_s=-seconds)
        cloud.rebuild({"subnets": [row("subnets", "s", "n", "10.1.0.0/24", "", "")]})
        cloud.cli("seal", "s")  # So only the reservation stands in the rival's way.
        wish, answers = WISH | {"request": request_id(cloud), "vm": "slow", "host": a}, []

        def insist():
            with contextlib.closing(cloud.connect(0)) as connection:
                answers.append(ask(connection, "/v1/provision", wish)[1].get("outcome"))
            return answers[-1] in ("created", "refused")

        asking = pool.submit(until, insist, 3 * seconds + 30)
        until(lambda: cloud.acting(a))
        if fault == "agent":
            cloud.running[a].kill()  # Only its own process, as its unit does.
            cloud.running[a].wait()
            shutil.rmtree(tmp_path / f"agents/{a}/state")
            cloud.start_agent(a)
        elif fault == "replicas":
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            cloud.ready()
        elif fault == "epoch":
            cloud.cli("epoch", "advance", codes=(0, 5, 6))
        for number in count():
            rival = cloud.post(number % 3, "provision", **WISH, request=request_id(cloud), vm=f"rival{number}", host=b)
            assert rival[1].get("outcome") != "created"
            if asking.done():
                break
            time.sleep(0.2)
        asking.result()
        assert answers[-1] == "created"
        assert not cloud.acting(a) + cloud.acting(b)
        assert [(act["action"], act["host"]) for act in cloud.acts()] == [("create", a)]
        until(lambda: cloud.get(1, "read", kind="vm", id="slow")[1].get("state") == "live", 10)
        assert not cloud.tracebacks()
