"""The beginning of an era."""

from rollcall.model.actions import has_run
from rollcall.model.protocol.log import OVERRIDDEN
from rollcall.model.request_ids import era_name
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import pending, sessions
from rollcall.replica.facts.history import guarantors, suspension
from rollcall.replica.facts.history.state import BY_AN_OVERRIDE, Inquiry
from rollcall.replica.facts.requests import unreported
from rollcall.replica.facts.requests.state import ERA_ENDED, Phase
from rollcall.replica.facts.state import State


def begin(facts: Facts, nonce: bytes) -> None:
    """Begins an era at a cold start.

    The state may be an old copy. So no agent is reachable until it reports again, and no open job goes on.
    """
    state, history = facts.state, facts.state.history
    may_have_served = state.epoch.signed is not None or state.stands_by  # A lost history may have had the rebuild.
    if may_have_served:
        history.ended[history.era] = state.index
        history.ended.setdefault("", state.index if history.is_first_to_serve else 0)
    history.may_hide_grants |= may_have_served
    history.inquiry = _inquiry(state) if history.era and not state.epoch.signed else history.inquiry
    if nonce.startswith(OVERRIDDEN) and state.epoch.signed:  # Those left out may serve under this generation too.
        history.rolled_back = BY_AN_OVERRIDE
    history.era, history.cold = era_name(nonce), state.index
    history.unvouched |= {source.id for source in state.fleet.sources.values() if source.reachable}
    end_jobs(facts, ERA_ENDED)
    suspension.begin(facts)
    guarantors.begin_era(facts)
    for name in list(state.fleet.gateways):
        sessions.expire(facts, name)


def _inquiry(state: State) -> Inquiry:
    """Half must speak, as in `suspension`. Those that spoke before the last cold start must speak again."""
    hosts = {source.host for source in state.fleet.sources.values() if source.last_report and not source.retired}
    return Inquiry([state.epoch.last_generation], hosts, len(hosts) // 2, suspension.has_words(state))


def _keep_doubts(facts: Facts) -> None:
    """A create that was uncertain stays so, even if its agent has lost its record."""
    for job in facts.state.requests.jobs.values():
        if job.phase is not Phase.UNCERTAIN:
            continue
        if job.shows_by is not None or pending.is_deleted(facts, job.request.vm):
            unreported.note_broken(facts, unreported.ordered(job))
        else:
            ran = any(has_run(each.row) for each in facts.claims.find("vms", (job.request.vm,)))
            lacking = [
                each
                for each in unreported.ordered(job)
                if not (ran if each.table == "vms" else unreported.is_named(facts, each))
            ]
            for source in facts.topology.sources.get(job.host, ()):
                pending.note(facts, source, lacking)


def end_jobs(facts: Facts, why: str) -> None:
    """Puts every open job in the phase `ENDED`, in which only the reports decide it."""
    state = facts.state
    _keep_doubts(facts)
    state.requests.due.clear()
    for job in state.requests.jobs.values():
        job.enter(Phase.ENDED, why)
    for source in state.fleet.sources.values():
        source.unheard += (task for task in source.tasks if task.vm)
        source.tasks = [task for task in source.tasks if not task.vm]
