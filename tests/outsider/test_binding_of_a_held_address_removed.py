"""See journal/bugs/binding-of-a-held-address-removed.md. In the control, the address is held under the binding's id."""

import pytest

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, rebuilt, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
WIDE = row("subnets", "wide", "n", "10.1.0.0/23", "", "")
BINDING = row("ips", "s", "10.1.0.5", "vip-port", "sw", "false")


@pytest.mark.parametrize(("subnet", "more"), [("*", {}), ("wide", {"witness": "true"})], ids=["any", "witness"])
def test_plan_leftovers_keeps_the_binding_of_an_address_in_use(tmp_path, subnet, more):
    held = row("ips", "s" if CONTROL else subnet, "10.1.0.5", "", "a", "true", **more)
    machines = {
        "a": ("hypervisor", {"ips": [held], "subnets": [WIDE] * (subnet == "wide")}),
        "sw": ("switch", {"subnets": [SUBNET], "ips": [BINDING]}),
    }
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            print(cloud.cli("plan", "leftovers", "--out", "plan.json", codes=(0, 3)))
            if (tmp_path / "plan.json").exists():
                cloud.cli("approve", "plan.json", "--count", 1)
                cloud.cli("apply", "plan.json", codes=(0, 3))
        assert cloud.tables("sw")["ips"] == [BINDING]
