"""A card gets another MAC, and its VM is restarted."""

import re

import pytest

from tests.real.machines import plain
from tests.real.machines.guests import virsh

MAC = "52:54:00:00:00:99"


@pytest.mark.parametrize("builder", ["site", "rollcall"])
def test_a_live_port_has_its_cards_mac(hv1, builder):
    plain.wire(hv1)
    with plain.sealed(hv1, {}) as site:
        vm = plain.provision(site).vm if builder == "rollcall" else plain.boot(hv1, 1, plain.card(1, "10.1.0.11"))
        virsh(hv1, "destroy", vm)
        xml = re.sub("<mac address='.*?'", f"<mac address='{MAC}'", virsh(hv1, "dumpxml", vm))
        virsh(hv1, "define", "/dev/stdin", input=xml)
        virsh(hv1, "start", vm)
        plain.wait_until_complete(site)
        assert [port["fields"]["mac"] for port in site.ask("list", "port", "--state", "live")["readings"]] == [MAC]
