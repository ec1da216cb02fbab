"""See journal/bugs/stale-binding-is-not-stale.md. In the control, the bound port's address is plainly reported."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, rebuilt, setting_up

IP = "10.1.0.5"
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
BINDING = row("ips", "s", IP, "port-web", "sw", "false")
WEB = guest("web", "a", IP)
UNSURE = {"unsure_why": "it cannot be read"}
OWNERS = {
    "under any subnet": guest("web", "a", IP, "*"),
    "held": WEB | {"ips": [WEB["ips"][0] | {"witness": "true"}]},
    "unsure host": WEB | {"ips": [], "hosts": [row("hosts", "a", "hypervisor", "r1", 8, 8, unsure="ips", **UNSURE)]},
    "unsure VM": WEB | {"ips": [], "vms": [WEB["vms"][0] | UNSURE | {"unsure": "ports"}]},
}


@pytest.mark.parametrize("owner", OWNERS)
def test_the_class_leaves_out_a_binding_whose_port_may_have_the_address(tmp_path, owner):
    machines = {
        "a": ("hypervisor", WEB if CONTROL else OWNERS[owner]),
        "b": ("hypervisor", guest("intruder", "b", IP)),
        "sw": ("switch", {"subnets": [SUBNET], "ips": [BINDING]}),
    }
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            until(lambda: "conflict:ip" in json.dumps(cloud.get(0, "queue")[1]))
            cloud.cli("plan", "conflicts", "stale-bindings", "--out", "plan.json", codes=(0, 3))
            if (tmp_path / "plan.json").exists():
                cloud.cli("approve", "plan.json", "--yes")
                cloud.cli("apply", "plan.json", codes=(0, 1, 3))
        assert cloud.tables("sw")["ips"] == [BINDING]
