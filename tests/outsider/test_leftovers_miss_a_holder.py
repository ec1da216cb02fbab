"""See journal/bugs/leftovers-miss-a-holder.md. In the control, every subnet states its network, and no VM moves."""

import pytest

from tests.outsider.estate import row
from tests.outsider.scripted import change, rebuilt
from tests.outsider.small_cloud import CONTROL, guest, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
WIDE = row("subnets", "wide", "n", "10.1.0.0/23", "", "")
BINDING = row("ips", "s", "10.1.0.5", "vip-port", "sw", "false")
BARE = {} if CONTROL else {"network": ""}


def web(**marks):
    """Beside its own address it has the virtual IP, under the other subnet's id."""
    tables = guest("web", "a", "10.1.0.9", "wide")
    tables["ips"].append(row("ips", "wide", "10.1.0.5", "port-web", "a", "true", **marks))
    return tables


def cloud_with(folder, holder, subnet, others):
    machines = {"a": ("hypervisor", holder), "sw": ("switch", {"subnets": [subnet], "ips": [BINDING]})}
    return rebuilt(folder, machines, {"subnets": [subnet, *others]})


def after_the_plan(cloud):
    with setting_up():
        cloud.cli("plan", "leftovers", "--out", "plan.json", codes=(0, 3))
        if (cloud.folder / "plan.json").exists():
            cloud.cli("approve", "plan.json", "--yes")
            cloud.cli("apply", "plan.json", codes=(0, 1, 3))
    return cloud.tables("sw")["ips"]


@pytest.mark.parametrize(
    ("holder", "subnet", "others"),
    [
        pytest.param(web(witness="true"), SUBNET, [WIDE] * CONTROL, id="nobody describes the holder's subnet"),
        pytest.param(web(witness="true"), SUBNET, [WIDE | BARE], id="it has no network"),
        pytest.param(web(), SUBNET | BARE, [WIDE], id="the binding's has none"),
    ],
)
def test_a_binding_stays_while_a_vm_has_the_address(tmp_path, holder, subnet, others):
    with cloud_with(tmp_path, holder, subnet, others) as cloud:
        assert after_the_plan(cloud) == [BINDING]


def test_and_while_that_vm_is_between_hosts(tmp_path):
    with cloud_with(tmp_path, web(), SUBNET, [WIDE]) as cloud:
        with setting_up():
            if not CONTROL:
                change(cloud, "a", {}, {"remove": web(), "why": "migrated"})
            roll_call(cloud)
        assert after_the_plan(cloud) == [BINDING]
