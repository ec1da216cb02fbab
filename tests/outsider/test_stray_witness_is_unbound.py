"""See journal/bugs/stray-witness-is-unbound.md. In the control, the VM's subnet states the network of its port."""

import pytest

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, provision, rebuilt, setting_up

IP = "10.1.0.5"
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
OTHER = row("subnets", "t", "n" if CONTROL else "m", "10.1.0.0/24", "", "")
BINDING = row("ips", "s", IP, "vip-port", "sw", "false")


@pytest.mark.parametrize("bound", [[BINDING], []], ids=["bound", "never bound"])
def test_an_address_that_a_port_holds_on_its_network_is_neither_unbound_nor_given_out(tmp_path, bound):
    web = guest("web", "a", "10.1.0.9", "t")
    web["ips"].append(row("ips", "t", IP, "port-web", "a", "true", witness="true"))
    machines = {"a": ("hypervisor", web), "sw": ("switch", {"subnets": [SUBNET], "ips": bound})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET, OTHER]}) as cloud:
        with setting_up():
            cloud.cli("plan", "leftovers", "--out", "plan.json", codes=(0, 3))
            if (tmp_path / "plan.json").exists():
                cloud.cli("approve", "plan.json", "--yes")
                cloud.cli("apply", "plan.json", codes=(0, 1, 3))
            cloud.cli("release", "--all", codes=(0, 3))
            bindings, answer = cloud.tables("sw")["ips"], provision(cloud, ip=IP)
        assert (bindings, answer.get("outcome")) == (bound, "refused")
