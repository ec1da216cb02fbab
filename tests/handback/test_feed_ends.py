"""A reader of the feed that is a little behind when the cloud is handed back."""

import pytest

from rollcall.model.errors import Refused
from tests.handback.incident import Incident
from tests.ledger.billing import Billing


def test_it_still_gets_the_incidents_last_changes():
    desk, billing = Incident(hypervisors=1), Billing()
    billing.read(desk.world)
    request = desk.ask("web")
    desk.work(3)
    assert request.vm in [change.vm for change in Billing().read(desk.world)]
    desk.hand_back()
    assert not desk.finish().in_incident
    assert request.vm in [change.vm for change in billing.step(desk.world).changes]
    with pytest.raises(Refused, match="you have had every change"):
        billing.step(desk.world)
