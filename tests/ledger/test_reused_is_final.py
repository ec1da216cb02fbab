"""Terms that were told `request-reused` never run. See journal/bugs/reused-was-not-final.md."""

import pytest

from rollcall.model.errors import BadInput
from rollcall.replica.queries import provisions
from tests.ledger.test_eras import cloud, ending, entry_for, made, ordered, returns, through, wish

each_difference = pytest.mark.parametrize("terms", [{"name": "other"}, {"vm": ""}], ids=["the same VM id", "another"])


def told(desk, request):
    """Without waiting for the planner."""
    desk.commit(entry_for(desk, request))
    try:
        return provisions.answer(desk.world, request).outcome
    except BadInput as error:
        return error.code


@each_difference
@pytest.mark.parametrize("was_served", [False, True], ids=["a power cut", "a history that served them"])
def test_other_terms_wait_while_the_first_may_still_be_dropped(terms, was_served):
    ordered(desk := cloud(), "", "chosen")
    other = wish(desk, "chosen", **terms)
    assert told(desk, other) == "uncertain"
    returns(through(desk, "cold"), made(other) if was_served else None)
    assert ending(desk, other) == "created" and desk.world.claims.count("vms") == 1


@each_difference
@pytest.mark.parametrize(("id", "steps"), [("chosen", "bind"), ("chosen", "bind leave"), ("ERA-1", "")])
def test_they_are_an_error_for_good_once_the_first_must_get_an_outcome(terms, id, steps):
    first = ordered(desk := cloud(), steps, id)
    other = wish(desk, first.request, **terms)
    assert told(desk, other) == "request-reused"
    returns(through(desk, "cold"))
    assert (told(desk, first), told(desk, other)) == ("lapsed", "request-reused")
