"""In an incident, the store is restored from a copy that was made while it stood by."""

import pytest

from rollcall.replica.queries import provisions
from tests.ledger.desk import ERA
from tests.ledger.test_grants import come_back, new_term
from tests.standby.test_ageing import cloud


@pytest.mark.parametrize("copy", ["of the incident", "of the standby"])
def test_a_lost_request_is_not_refused_while_its_vm_runs_on_a_silent_host(copy):
    lost, desk = cloud(), cloud()
    lost.rebuild()
    assert lost.provision("web", request=f"{ERA}-74", host="b").outcome == "created"
    if copy == "of the incident":
        desk.rebuild()
    new_term(desk, "cold")
    come_back(desk, "a")
    if copy == "of the standby":
        desk.rebuild()
    request = desk.ask("web", request=f"{ERA}-74", host="b")
    desk.run(15)
    assert provisions.answer(desk.world, request).outcome == "uncertain"
