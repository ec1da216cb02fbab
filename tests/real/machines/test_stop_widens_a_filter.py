"""See journal/bugs/stop-widens-a-filter.md."""

import contextlib
import re

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh

SSH, MAIL = (f"<parameter name='PORTS' value='{port}'/>" for port in (22, 25))


@pytest.mark.parametrize("how", ["--live", "--persistent"])
def test_a_port_that_was_taken_off_a_filters_list_stays_off(hv1, how):
    with setting_up():
        plain.wire(hv1)
        vm = plain.boot(hv1, 1, plain.card(1, "10.1.0.11").replace("</filterref>", f"{SSH}{MAIL}</filterref>"))
        card = re.search("<interface.*</interface>", virsh(hv1, "dumpxml", vm), re.DOTALL)[0]
        virsh(hv1, "update-device", vm, "/dev/stdin", how, input=card.replace(MAIL, ""))
        assert MAIL not in virsh(hv1, "dumpxml", vm)
    with plain.sealed(hv1, {}) as site, contextlib.suppress(CommandFailed):  # To refuse the stop is right as well.
        site.carry_out("plan", "stop", vm)
        plain.wait_until_complete(site)
        site.carry_out("plan", "start", vm)
    assert (virsh(hv1, "domstate", vm).strip(), MAIL in virsh(hv1, "dumpxml", vm)) == ("running", False)
