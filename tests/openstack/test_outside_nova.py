"""neutron's agent cuts off a port that neutron lacks, whoever made its VM."""

import pytest

from rollcall.model.request_ids import port_for
from rollcall.model.requests import Provision
from tests.openstack.samples import section
from tests.openstack.test_understood import BINDING, OTHER, statements

OURS = port_for(Provision(vm="ours", vcpus=1, ram_mb=64, subnet="blue"))

IP = "198.51.100.29"


def add_vm(export, port, **more):
    network = export.one("ports", vm=export.vm("steady"))["network"]
    live = {"host": "hv1", "state": "live", "source": "agent:hv1"}
    export.add("vms", vm="ours", power="running", **live)
    export.add("ports", **live | {"port": port, "vm": "ours", "network": network, "mac": "02:00:00:00:00:01"} | more)
    export.add("ips", subnet=f"{network}-v4", ip=IP, port=port, **live)


def test_a_port_that_rollcall_made_is_added_and_bound(complete, repair):
    add_vm(complete, port := OURS)
    script, report = repair(complete)
    assert statements(script, BINDING, port, "'hv1'") and statements(script, "`ml2_port_binding_levels`", port)
    assert statements(script, "`ipallocations`", port, IP) and not section(report, "Keep neutron")


@pytest.mark.parametrize(
    ("port", "more"),
    [(OTHER, {"network_type": "vxlan"}), (OURS, {"state": "unknown", "reason": "conflict"})],
)
def test_any_other_that_would_be_cut_off_is_listed(complete, repair, port, more):
    complete.isolate("@unrestored")
    add_vm(complete, port, **more)
    script, report = repair(complete)
    assert not statements(script, port) and port in "".join(section(report, "Keep neutron"))
