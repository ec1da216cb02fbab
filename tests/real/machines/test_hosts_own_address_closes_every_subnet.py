"""A hypervisor has an address of its own on its guests' bridge, outside their range. Another hypervisor is silent."""

import pytest

from tests.open_bugs import bug
from tests.real.lab.nodes import wait_for
from tests.real.machines import plain

ELSEWHERE = {"subnet": "private", "network": "back", "cidr": "10.2.0.0/24"}
OTHER = {"kind": "hypervisor", "vcpus": 16, "sources": [{"type": "libvirt"}]}


class Closed(Exception):
    pass


@pytest.mark.parametrize(
    "own", ["10.1.0.2/24", bug("192.168.77.2/24", "hosts-own-address-closes-every-subnet", Closed)]
)
def test_sealed_subnets_stay_open(hv1, hv2, own):
    plain.wire(hv1)
    if "br-back" not in hv1.run("ip", "link"):
        hv1.run("ip", "link", "add", "br-back", "up", "type", "bridge")
    hv1.run("ip", "address", "flush", "dev", "br-front")
    hv1.run("ip", "address", "add", own, "dev", "br-front")
    backup, networks = {"subnets": [plain.subnet("public"), ELSEWHERE]}, {"br-front": "front", "br-back": "back"}
    with plain.sealed(hv1, backup, others={hv2: OTHER}, networks=networks) as site:
        hv2.stop("agent")
        wait_for("a silent host", lambda: site.ask("status")["hosts"].get("silent"))
        answers = [plain.provision(site, subnet) for subnet in ("public", "private")]
        site.start_agent(hv2)
    if problems := [each.problem for each in answers if each.outcome != "created"]:
        raise Closed(problems)
