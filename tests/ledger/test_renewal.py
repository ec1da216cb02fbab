"""Which hosts `epoch renew` shows the new signature to."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.model.signed import Generation, sign
from tests.ledger.desk import KEY, Desk


@pytest.mark.parametrize("host", ["obeys", "waits", "has yet to report"])
def test_only_a_host_that_obeys_in_this_session_keeps_it(host):
    desk = Desk()
    desk.join("a", unfit=AWAITS_SIGNATURE * (host == "waits"))
    if host == "has yet to report":
        desk.connect("a")
    assert (before := desk.source("a").session)
    desk.decide(requests.Epoch(generation=sign(Generation(desk.state.epoch.generation, desk.state.store, 1), KEY)))
    assert (desk.source("a").session > before) == (host != "obeys")
