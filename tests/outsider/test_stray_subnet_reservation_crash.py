"""Two networks have the same range, and one port on the first has an address under the second's subnet.

Two provisions then want one address, one in each subnet, while the first one's hypervisor is still creating its VM.
"""

import fcntl
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import random_id, row

IP = "10.0.0.9"


@pytest.mark.parametrize("network", ["red", "blue"])
def test_two_provisions_of_one_address_leave_the_store_running(tmp_path, network):
    with Cloud(tmp_path, scan_s=60) as cloud, ThreadPoolExecutor(1) as pool:
        slow, other, switch = (f"{name}{cloud.port}" for name in ("slow", "other", "sw"))
        subnets = [
            row("subnets", "b", "blue", "10.0.0.0/24", "", switch),
            row("subnets", "r", "red", "10.0.0.0/24", "", ""),
        ]
        bound = {"subnets": subnets[:1], "ips": [row("ips", "b", "10.0.0.5", "eth", switch, "false")]}
        stray = {
            "ports": [row("ports", "eth", other, "", network, "")],
            "ips": [row("ips", "b", "10.0.0.5", "eth", other, "false")],
        }
        cloud.start(*cloud.replicas)
        cloud.add_agents({slow: ("hypervisor", {}), other: ("hypervisor", stray), switch: ("switch", bound)})
        cloud.rebuild({"subnets": subnets})
        cloud.cli("seal", "r")  # So that the second needs no answer from the busy host.

        era = cloud.read(0, "era")

        def provision(subnet, host):
            wish = {"request": f"{era}-{subnet}", "vm": random_id(subnet), "vcpus": 1, "ram_mb": 1, "subnet": subnet}
            return cloud.post(0, "provision", **wish, ip=IP, host=host)[1].get("outcome")

        with (tmp_path / f"{slow}.json.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Its create lasts as long as this block.
            first = pool.submit(provision, "b", slow)
            until(lambda: cloud.get(0, "explain", kind="ip", id=IP, within="b")[1].get("claims"))
            until(lambda: provision("r", other) in ("created", "refused"))
        until(lambda: cloud.tracebacks() or provision("b", slow) == "created")
        first.result()

        assert not cloud.tracebacks()
