"""Recording what the leader has decided, unless it is void."""

from rollcall.model.views import AuditRecord
from rollcall.replica.facts import effects, entries, news
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.requests import reservations, unreported
from rollcall.replica.ledger import backup, decisions, handback, hosts, jobs, order, plans, resources, standby, trimming


def take(facts: Facts, judged: entries.Judged) -> None:
    """Records the effects of the rulings that still stand, and raises the barrier.

    All are void if they were judged before the barrier, or in another history.
    """
    state, at = facts.state, judged.at
    if at.index < state.news.barrier or sessions.nonce_at(state, at.index) != at.nonce:
        return
    for ruling in news.standing(facts, at.index, judged.rulings):
        for effect in ruling.effects:
            _record(facts, effect)
    state.raise_barrier()


def _record(facts: Facts, effect: effects.Effect) -> None:
    state = facts.state
    if isinstance(effect, effects.Granted | effects.ReservationMade):
        handback.note_action(facts)
    if isinstance(effect, effects.OfJobs):
        jobs.record(facts, effect)
    elif isinstance(effect, effects.OfReservations):
        reservations.record(facts, effect)
    elif isinstance(effect, effects.LeaveGiven):
        jobs.give_leave(facts, effect)
    elif isinstance(effect, effects.OfPlans):
        plans.record(facts, effect)
    elif isinstance(effect, effects.OfDecisions):
        decisions.record(facts, effect)
    elif isinstance(effect, effects.OfTheOrder):
        order.record(facts, effect)
    elif isinstance(effect, effects.OfTheBackup):
        backup.record(facts, effect)
    elif isinstance(effect, effects.OfStandby):
        standby.record(facts, effect)
    elif isinstance(effect, effects.OfHosts):
        hosts.record(facts, effect)
    elif isinstance(effect, effects.OfResources):
        resources.record(facts, effect)
    elif isinstance(effect, effects.OfHandBacks):
        handback.record(facts, effect)
    elif isinstance(effect, effects.OfSweeps):
        trimming.record(facts, effect)
    elif isinstance(effect, effects.Proved):
        state.evidence.proved = effect.round
        unreported.note_proof(state, effect.round)
    elif isinstance(effect, effects.Called):
        sessions.call(facts, effect.hosts)
        state.fleet.reread = state.index if effect.rereads else state.fleet.reread
    elif isinstance(effect, effects.Audited):
        kind, who, what, why = effect.kind, effect.who, effect.what, effect.why
        facts.audit(AuditRecord(index=state.index, at=state.at, kind=kind, who=who, what=what, why=why))
    elif (source := state.fleet.sources[effect.source]).session == effect.session:
        sessions.grant(facts, source)
