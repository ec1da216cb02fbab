"""A VM moves away from a host whose scan is slow, and ends on its new host, while its address's registrar is silent."""

import os

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row

IP = "10.1.0.5"


def guest(host):
    return {
        "vms": [row("vms", "web", host, "web", "p", 1, 1, "running")],
        "ports": [row("ports", "eth", host, "web", "n", "")],
        "ips": [row("ips", "s", IP, "eth", host, "false")],
    }


@pytest.mark.parametrize("registrar", ["silent", "answers"])
def test_an_address_does_not_read_live_on_a_host_that_has_reported_it_gone(tmp_path, registrar):
    with Cloud(tmp_path, scan_s=300) as cloud:
        old, new, switch = (f"{name}{cloud.port}" for name in ("old", "new", "sw"))
        subnets = [row("subnets", "s", "n", "10.1.0.0/24", "", switch)]
        bound = {"subnets": subnets, "ips": [row("ips", "s", IP, "eth", switch, "false")]}
        cloud.start(*cloud.replicas)
        cloud.add_agents({old: ("hypervisor", guest(old)), new: ("hypervisor", {}), switch: ("switch", bound)})
        cloud.rebuild({"subnets": subnets})

        def read(kind, id, **more):
            reading = until(lambda: (found := cloud.get(0, "read", kind=kind, id=id, **more))[0] == 200 and found[1])
            return reading["state"], reading["reason"], reading["host"]

        if registrar == "silent":
            cloud.kill(switch)
            until(lambda: read("host", switch)[0] == "unknown")
        os.mkfifo(tmp_path / "slow")
        os.replace(tmp_path / "slow", tmp_path / f"{old}.json")
        with (tmp_path / f"{old}.json").open("w"):  # Its next scan has begun, and lasts as long as this block.
            with cloud.editing(new) as tables:
                tables.update(guest(new))
            until(lambda: read("vm", "web")[1] == "conflict")
            with cloud.editing(new) as tables:
                tables.clear()
            until(lambda: read("vm", "web")[1] == "moving")

            assert read("ip", IP, within="s")[:2] == ("unknown", "moving"), read("ip", IP, within="s")
