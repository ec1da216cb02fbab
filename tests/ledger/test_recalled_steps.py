"""Which requests make the store take back a step that it has sent, at the cost of that host's session."""

import pytest

from rollcall.model.request_ids import port_for
from tests.ledger.desk import ERA, wanted
from tests.ledger.test_grounds import LEFTOVERS, answer, approved, binding, sent, start
from tests.ledger.test_second_thoughts import EXPORT, cloud

TOO_LARGE = {"request": f"{ERA}-r", "volume": "d", "ram_mb": 10**9}


def removing(host, record):
    desk = cloud(**{host: record})
    start(desk, approved(desk, LEFTOVERS))
    answer(desk)
    assert sent(desk)
    return desk


@pytest.mark.parametrize(("host", "record"), [("st", EXPORT), ("sw", binding(port_for(wanted("web", **TOO_LARGE))))])
def test_a_request_that_is_refused_takes_back_no_step(host, record):
    desk = removing(host, record)
    desk.ask("web", **TOO_LARGE)
    desk.restart()
    desk.run(2, obey=False)
    assert desk.world.state.requests.refused and sent(desk) and desk.source(host).reachable


def test_one_that_is_granted_does():
    desk = removing("sw", binding(port_for(wanted("web", request=f"{ERA}-r"))))
    request = desk.ask("web", request=f"{ERA}-r")
    assert sent(desk)
    desk.roll_call()
    job = desk.world.state.requests.jobs[request.vm]
    desk.plan()
    assert job.host and not sent(desk)
