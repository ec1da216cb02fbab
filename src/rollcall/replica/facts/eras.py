"""The beginning of an era. See `gaps`."""

from rollcall.model.request_ids import era_name
from rollcall.replica.facts import suspension
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.requests.state import ERA_ENDED, Phase
from rollcall.replica.facts.state import State


def begin(facts: Facts, nonce: bytes) -> None:
    """The state may be an old copy. So no agent is reachable until it reports again, and no open job goes on."""
    state, gaps = facts.state, facts.state.gaps
    may_have_served = state.epoch.signed is not None or state.stands_by  # A lost history may have had the rebuild.
    if may_have_served:
        gaps.ended[gaps.era] = state.index
        gaps.ended.setdefault("", 0 if gaps.may_hide_grants else state.index)
    gaps.era, gaps.cold, gaps.may_hide_grants = era_name(nonce), state.index, may_have_served
    gaps.unvouched |= {source.id for source in state.fleet.sources.values() if source.reachable}
    _end_jobs(state)
    suspension.begin(facts)
    for name in list(state.fleet.gateways):
        sessions.expire(facts, name)


def _end_jobs(state: State) -> None:
    state.requests.due.clear()
    for job in state.requests.jobs.values():
        job.enter(Phase.ENDED, ERA_ENDED)
    for source in state.fleet.sources.values():
        source.tasks = [task for task in source.tasks if not task.vm]
