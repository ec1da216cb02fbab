"""See journal/bugs/subnet-made-again-loses-its-addresses.md."""

import json

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines import plain
from tests.real.machines.test_address_misses_its_subnet import FIRST, IP, SECOND, state_and_exported_subnets


@pytest.mark.parametrize("former_range", ["10.2.0.0/25", "10.3.0.0/24"])
def test_an_address_is_live_in_the_subnet_that_is_there_now(hv1, bare, former_range):
    def describe(subnet):
        bare.run("sh", "-c", "cat >/run/new; mv /run/new /run/subnets", input=json.dumps({"subnets": [subnet]}))

    plain.wire(hv1)
    describe(plain.subnet("former", former_range))
    switch = {"kind": "switch", "sources": [{"type": "exec", "command": ["cat", "/run/subnets"]}]}
    with plain.sealed(hv1, {"subnets": [FIRST]}, others={bare: switch}) as site, setting_up():
        describe(SECOND)
        wait_for("the new subnet", lambda: site.ask("get", "subnet", "second")["state"] == "live")
        vm = plain.boot(hv1, 1, plain.card(1, IP))
        wait_for("the guest", lambda: site.ask("get", "vm", vm)["state"] == "live")
        site.seal()
        found = state_and_exported_subnets(site)
    assert found == ("live", ["second"])
