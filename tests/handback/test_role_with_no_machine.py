"""An agent of 0.5.0 did not say which machine it is on, and is silent until it is upgraded."""

import pytest

from rollcall.model.machine import MACHINE
from tests.handback.incident import DAEMON, Incident


@pytest.mark.parametrize("about", [{MACHINE: "hv00"}, {}])
def test_a_hypervisor_stays_held_with_its_network_role(about):
    desk = Incident(1, {"sw1": DAEMON})
    for host, told in (("hv00", {MACHINE: "hv00"}), ("sw1", about)):
        desk.about[host] = told
        desk.tell(host)
    desk.cut("sw1")
    desk.hand_back()
    desk.finish()
    assert "hv00" in desk.held
