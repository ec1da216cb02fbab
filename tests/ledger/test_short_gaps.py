"""A request waits out an agent's doubt if that ends before its caller gives up. See journal/needless-refusals.md."""

import pytest

from rollcall.model.protocol.agent import Holding
from rollcall.replica.facts.requests import outcomes
from tests.ledger.test_eras import cloud, entry_for, wish

each_need = pytest.mark.parametrize("terms", [{"subnet": "flat"}, {"vm": "web"}], ids=["an address", "a VM id"])


def asked(gap_s, terms):
    (desk := cloud()).report("a", holding=Holding(gap_s, is_unsure=True))
    desk.commit(entry_for(desk, request := wish(desk, **terms)))

    def outcome_after(seconds):
        desk.run(seconds)
        return (saved := outcomes.outcome(desk.state, request)) and saved.outcome

    return desk, outcome_after


@each_need
def test_it_is_granted_once_a_short_gap_has_passed_and_no_sooner(terms):
    desk, outcome_after = asked(12, terms)
    assert not outcome_after(12) and not desk.world.reserved.addresses
    desk.report("a", holding=Holding(12))
    assert outcome_after(5) == "created"


@each_need
def test_it_is_refused_at_once_in_a_long_one(terms):
    assert asked(300, terms)[1](1) == "refused"


def test_or_in_the_end_if_the_doubt_is_always_renewed():
    assert asked(12, {"vm": "web"})[1](125) == "refused"
