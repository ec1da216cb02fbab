"""`status` counts a host that takes no commands until the epoch is renewed."""

import pytest

from rollcall.model.protocol import agent
from rollcall.model.views import ReplicaView
from rollcall.replica.queries import status
from tests.handback.incident import Incident
from tests.open_bugs import bug

LEADER = ReplicaView(replica=0, role="leader", term=1, leader=0, serving=True)


@pytest.mark.parametrize("is_releasing", [False, bug(True, "status-hides-renewal-in-a-release")])
def test_a_rebooted_host_awaits_renewal(is_releasing):
    incident = Incident()
    if is_releasing:
        incident.hand_back()
    incident.tell("hv05", unfit=agent.AWAITS_SIGNATURE)
    assert status.status(incident.world, LEADER, False, {}).awaiting_renewal == 1
