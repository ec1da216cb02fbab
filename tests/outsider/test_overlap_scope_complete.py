"""A subnet is `complete` while addresses in it read `unknown`, if their holders name a subnet that overlaps it."""

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up, state

NAME = "s" if CONTROL else "new"


def test_a_subnet_with_an_address_on_two_ports_is_not_complete(tmp_path):
    subnets = {"subnets": [SUBNET | {"subnet": NAME}]}
    machines = {host: ("hypervisor", guest(f"on-{host}", host, "10.1.0.6", NAME) | subnets) for host in ("a", "b")}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            assert cloud.read(0, "read", kind="ip", id="10.1.0.6", within="s")["reason"] == "conflict"
        assert state(cloud, "scope", "subnet:s") != "complete"


def test_a_subnet_with_an_address_on_a_silent_host_is_not_complete(tmp_path):
    near, far = SUBNET | {"racks": "r1"}, SUBNET | {"subnet": NAME, "racks": "r2"}
    machines = {
        "a": ("hypervisor", {"subnets": [near]}),
        "b": ("hypervisor", guest("web", "b", "10.1.0.6", NAME) | {"subnets": [far]}),
    }
    with rebuilt(tmp_path, machines, {"subnets": [near]}, racks={"b": "r2"}) as cloud:
        with setting_up():
            cloud.kill("b")
            until(lambda: state(cloud, "ip", "10.1.0.6", "s") == "unknown")
        assert state(cloud, "scope", "subnet:s") != "complete"
