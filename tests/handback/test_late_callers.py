"""A hand-back beside a caller that goes on asking."""

from rollcall.model import requests
from rollcall.model.views import Decided
from tests.handback.incident import Incident


def test_a_request_that_comes_after_the_drain_does_not_stop_the_release():
    desk = Incident(hypervisors=1)
    desk.decide(requests.Close())
    assert desk.progress.stage == "closed"
    desk.ask("late")
    assert isinstance(desk.release(), Decided)
