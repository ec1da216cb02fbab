"""What is idle now, or on another host, and could still take an address or start a copy."""

import contextlib

import pytest

from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_reserved_address_is_leased import IP
from tests.real.machines.test_second_dhcp_server_leases_it import served

OTHER = {"kind": "hypervisor", "sources": [{"type": "libvirt", "networks": {"front": "front"}}]}


@pytest.mark.parametrize(("has_uplink", "outcome"), [(False, "created"), (True, "refused")])
def test_servers_with_one_address_are_apart_only_if_no_wire_leaves_the_bridge(hv1, hv2, has_uplink, outcome):
    with contextlib.ExitStack() as stack:
        for node, peer in ((hv1, hv2), (hv2, hv1)):
            stack.enter_context(plain.network(node, "front", served(1, 100, 110)))
            if has_uplink:
                tunnel = "type", "vxlan", "id", "7", "remote", peer.address, "dstport", "4799"
                node.run("ip", "link", "add", "vx7", "up", "master", "virbr7", *tunnel)
                stack.callback(node.run, "ip", "link", "del", "vx7")
        plain.boot(hv1, 1, "<interface type='network'><source network='front'/><target dev='web0'/></interface>")
        with plain.sealed(hv1, {}, "front", others={hv2: OTHER}) as site:
            assert plain.provision(site, ip=IP, host="hv1").outcome == outcome


@pytest.mark.parametrize(("first", "outcome"), [(106, "created"), (100, "refused")])
def test_a_stopped_network_keeps_its_range(hv1, hv2, first, outcome):
    plain.wire(hv1)
    virsh(hv2, "net-define", "/dev/stdin", input=f"<network><name>front</name>{served(2, first, 110)}</network>")
    try:
        with plain.sealed(hv1, {}, others={hv2: OTHER}) as site:
            assert plain.provision(site, ip=IP, host="hv1").outcome == outcome
    finally:
        virsh(hv2, "net-undefine", "front")


@pytest.mark.parametrize("is_running", [True, False])
def test_a_stop_ends_autostart_until_the_next_start(hv1, is_running):
    virsh(hv1, "autostart", vm := plain.boot(hv1, 1))
    if not is_running:
        virsh(hv1, "destroy", vm)
    with plain.sealed(hv1, {}) as site:
        site.carry_out("plan", "stop", vm)
        assert vm not in virsh(hv1, "list", "--all", "--autostart", "--uuid")
        with pytest.raises(CommandFailed, match="nothing to do"):
            site.carry_out("plan", "stop", vm)
        site.carry_out("plan", "start", vm)
    assert vm in virsh(hv1, "list", "--autostart", "--uuid")
