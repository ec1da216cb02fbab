"""`link-down` and `link-up` of a card whose libvirt network would place a new card elsewhere, or nowhere."""

import re

import pytest

from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_link_down_rewires_its_card import CARD

NETWORKS = {
    "one-uplink": "<forward mode='bridge'><interface dev='uplink0'/></forward>",
    "two-uplinks": "<forward mode='bridge'><interface dev='uplink0'/><interface dev='uplink1'/></forward>",
    "passthrough": "<forward mode='passthrough'><interface dev='uplink0'/></forward>",
    "redefined": "<forward mode='bridge'/><bridge name='br-front'/>",
}


def place(node, vm):
    return re.search("<source [^>]*(?:dev|bridge)='(.*?)'", virsh(node, "dumpxml", vm))[1]


@pytest.mark.parametrize("kind", NETWORKS)
def test_the_link_goes_down_and_up_and_the_card_stays_where_it_is(hv1, kind):
    plain.wire(hv1)
    if "uplink0" not in hv1.run("ip", "link"):
        for command in ("add uplink0 up type veth peer name uplink1", "set uplink1 up", "add br-new up type bridge"):
            hv1.run("ip", "link", *command.split())
    with plain.network(hv1, "front", NETWORKS[kind]):
        vm, failure = plain.boot(hv1, 1, CARD), ""
        if kind == "redefined":  # Running guests stay on the first bridge.
            xml = virsh(hv1, "net-dumpxml", "front").replace("br-front", "br-new")
            virsh(hv1, "net-destroy", "front")
            virsh(hv1, "net-create", "/dev/stdin", input=xml)
        before = place(hv1, vm)
        with plain.sealed(hv1, {}, "front") as site:
            (port,) = site.ask("list", "port")["readings"]
            try:
                for action in ("link-down", "link-up"):
                    site.carry_out("plan", action, port["id"])
            except CommandFailed as error:
                failure = str(error)
        assert (failure, place(hv1, vm)) == ("", before)
