"""`Desk` and the simulator check the invariants after every entry. Each must notice a state that breaks it."""

import pytest
from msgspec.structs import replace

from rollcall.model import views
from rollcall.model.signed import Signed
from rollcall.replica.facts import check
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.facts.history.state import Suspension
from rollcall.replica.facts.plans import Run
from rollcall.replica.facts.requests.state import Phase
from tests.ledger.desk import Desk, host_row, rows


@pytest.fixture
def state():
    """Has one host, and one create under way there."""
    desk = Desk(rows(hosts=[host_row("a")], subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    desk.join("a")
    desk.settle()
    desk.ask("new")
    desk.run(1, obey=False)
    assert job(desk.state).phase is Phase.ORDERED and not check.broken(desk.state)
    return desk.state


def job(state):
    return next(iter(state.requests.jobs.values()))


def source(state):
    return state.fleet.sources[1]


def count_a_suspended_word(state):
    state.history.suspension = Suspension({}, 1, attested={"b"})
    state.operator.attested["b"] = True


def end_a_request_twice(state):
    state.requests.created_terms["r"] = b""
    state.requests.refused["r"] = views.Problem(code="no-room", message="")


def forget_a_plan(state):
    state.plans.runs["p"] = Run(views.Progress(plan="p", state="running", done=0, steps=1), [])


def release_while_open(state):
    state.handback.release = Release(Signed(b"", b""), 0, [], 0, batches={"": Batch(["a"], 1, 0)})


FLAWS = {
    check.no_position_is_ahead_of_the_log: lambda state: state.history.returned.update(a=state.index + 1),
    check.a_generation_is_signed_and_not_above_the_highest: lambda state: setattr(state.epoch, "signed", None),
    check.a_source_and_its_connection_name_each_other: lambda state: setattr(source(state), "connection", 9),
    check.an_expired_gateway_stays_out: lambda state: state.fleet.expired.update(g=1),
    check.a_reachable_agent_has_reported_in_this_era: lambda state: setattr(source(state), "baseline", 1),
    check.a_retired_source_is_not_connected: lambda state: setattr(source(state), "retired", True),
    check.each_source_with_pending_steps_is_listed: lambda state: source(state).pending.append(object()),
    check.no_job_of_an_earlier_era_goes_on: lambda state: setattr(job(state), "asked", 0),
    check.a_suspended_attestation_does_not_count: count_a_suspended_word,
    check.a_doubted_retirement_puts_the_list_in_doubt: lambda state: setattr(state.history, "retired_in_doubt", True),
    check.a_job_has_orders_only_with_a_host: lambda state: setattr(job(state), "host", ""),
    check.this_era_holds_no_address_for_two_requests: lambda state: state.requests.jobs.update(b=replace(job(state))),
    check.a_request_has_at_most_one_outcome: end_a_request_twice,
    check.the_running_plans_are_listed: forget_a_plan,
    check.no_host_is_released_while_provisioning_is_open: release_while_open,
}


@pytest.mark.parametrize("invariant", check.INVARIANTS, ids=lambda invariant: invariant.__name__)
def test_it_alone_objects_to_its_flaw(state, invariant):
    FLAWS[invariant](state)
    assert {line.partition(":")[0] for line in check.broken(state)} == {invariant.__name__}
