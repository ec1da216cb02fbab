"""A host that was silent during the hand-back answers again."""

import pytest

from rollcall.replica.queries.queue import queue
from tests.handback.incident import Incident
from tests.handback.test_compare import findings
from tests.ledger.plain import PLACES, guest, listed
from tests.sim.truth import merged
from tests.standby.nights import Nights

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/left-host-stays-held.md")


def test_the_queue_names_an_option_that_releases_it():
    desk = Incident(2)
    desk.cut("hv01")
    desk.hand_back()
    desk.finish()
    desk.connect("hv01")
    desk.work(10)
    (item,) = (item for item in queue(desk.world) if item.id == "not-handed-back")
    told = " ".join([*item.evidence, *item.commands])
    assert any(option in told for option in ("--backup", "--repair", "--no-compare"))


def test_a_right_database_with_an_unseen_address_matches_in_standby():
    database = merged({"subnets": PLACES["subnets"]}, listed(1))
    desk = Nights(database)
    desk.join("a", guest(1, "a"), made_up=True)
    desk.join("b")
    desk.settle()
    desk.run(3)
    assert findings(desk, desk.base, database) == {}
