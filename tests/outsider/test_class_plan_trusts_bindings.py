"""Nobody looks at each conflict of a class, so its plan must leave out those that are in doubt."""

import json

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import row
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow
SUBNET = row("subnets", "reg", "n", "10.2.0.0/24", "", "sw")


def holding(host):
    return {
        "vms": [row("vms", f"v-{host}", host, "", "p", 1, 1, "running")],
        "ports": [row("ports", f"p-{host}", host, f"v-{host}", "n", "")],
        "ips": [row("ips", "reg", "10.2.0.5", f"p-{host}", host, "false")],
    }


def begin(cloud, holders, bound):
    """The registrar and the backup both give the address to the port on the host `bound`."""
    registrar = {"subnets": [SUBNET], "ips": [row("ips", "reg", "10.2.0.5", f"p-{bound}", "sw", "false")]}
    cloud.start(*cloud.replicas)
    cloud.add_agents({host: ("hypervisor", holding(host)) for host in holders} | {"sw": ("switch", registrar)})
    hosts = [*cloud.hosts, row("hosts", "dark", "hypervisor", "r2", 8, 8192)]
    cloud.rebuild(holding(bound) | {"subnets": [SUBNET], "hosts": hosts})
    wait(lambda: "conflict:ip" in json.dumps(cloud.get(0, "queue")[1]))


def carry_out(cloud, *arguments):
    cloud.cli("plan", "conflicts", *arguments, codes=(0, 3))
    if (cloud.folder / "plan.json").exists():
        cloud.cli("approve", "plan.json", "--yes")
        cloud.cli("apply", "plan.json", codes=(0, 1))


@pytest.mark.parametrize("reported", [False, True])
def test_the_binding_of_a_vm_on_a_dark_host_is_not_stale(tmp_path, reported):
    with Cloud(tmp_path) as cloud:
        begin(cloud, "ab" if reported else "a", "b" if reported else "dark")
        if reported:
            cloud.kill("b")
            wait(lambda: cloud.read(0, "status")["hosts"].get("silent") == 2)
        carry_out(cloud, "stale-bindings")
        assert cloud.tables("sw")["ips"], cloud.get(0, "read", kind="ip", id="10.2.0.5", within="reg")


@pytest.mark.parametrize("rule", ["backup", "registrar"])
def test_a_binding_alone_is_nothing_to_keep(tmp_path, rule):
    with Cloud(tmp_path) as cloud:
        begin(cloud, "ab", "deleted")
        carry_out(cloud, "duplicate-addresses", "--keep", rule)
        assert cloud.tables("a")["ips"] or cloud.tables("b")["ips"], "both running VMs lost the address"
