"""The course of an operator's decision: it waits for the leader, may become a chore, and gets one outcome."""

from rollcall.model.views import Decided
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.operator import Noted, Pending
from rollcall.replica.facts.requests import terms

MAX_DECIDED = 10_000
MAX_SUBJECTS = 100_000
MAX_ASSIGNMENTS = 100_000


def ask(facts: Facts, entry: entries.Begin | entries.Decide, serial: str) -> None:
    """Queues an operator's decision or order for the leader, unless its id is in hand or has had its outcome."""
    state, operator = facts.state, facts.state.operator
    if isinstance(entry, entries.Begin):
        id, pending = entry.id, Pending(entry.who, serial, entry.secret, order=entry.order)
    else:
        id, pending = entry.decision.id, Pending(entry.who, serial, entry.secret, decision=entry.decision)
    if id in operator.decided or (pending.decision and terms.is_forgotten(state, pending.decision)):
        facts.effects.finished.append(id)
    elif not operator.has_in_hand(id):
        facts.decisions_at.append((state.index, state.at))
        operator.pending[id], pending.index = pending, state.index
        if pending.decision:
            terms.keep(state, operator.decided_terms, id, terms.digest(pending.decision), MAX_DECIDED)


def _drop_revoked(facts: Facts) -> None:
    operator = facts.state.operator
    for id in [id for id, pending in operator.pending.items() if pending.serial in facts.state.epoch.revoked]:
        del operator.pending[id]
        operator.decided_terms.pop(id, None)
        facts.effects.finished.append(id)


def record(facts: Facts, effect: effects.OfDecisions) -> None:
    """Records a step in the course of an operator's decision."""
    operator, index = facts.state.operator, facts.state.index
    match effect:
        case effects.Spoke(subjects):
            for subject in subjects:
                operator.spoken.pop(subject, None)
                if remember(operator.spoken, subject, index, MAX_SUBJECTS):
                    operator.spoken_floor = next(iter(operator.spoken.values()))
        case effects.ChoreBegan(chore):
            _take_off(facts, chore.id)
            operator.chores.append(chore)
        case effects.Sliced(place, count, done):
            chore = operator.chores[place]
            chore.next += count
            chore.done += done
            if chore.is_over and not chore.id:
                del operator.chores[place]
        case effects.Assigned(items):
            for item, assignee, note in items:
                operator.assigned.pop(item, None)
                remember(operator.assigned, item, (assignee, note), MAX_ASSIGNMENTS)
        case effects.Leapt(reached):
            operator.leaps |= {name: max(last, operator.leaps.get(name, 0)) for name, last in reached.items()}
        case effects.RecoveryNoted(note):
            generation, last = facts.state.epoch.generation, operator.noted
            repair = last.repair if last and last.generation == generation else {}
            operator.noted = Noted(generation, index, facts.state.at, note, repair)
        case effects.RepairKept(files) if operator.noted:
            operator.noted.repair = files
        case effects.Concluded(id, summary, count, problem):
            _take_off(facts, id)
            decided = None if problem else Decided(index=index, summary=summary, count=count)
            remember(operator.decided, id, (decided, problem), MAX_DECIDED)
            facts.effects.finished.append(id)
            _drop_revoked(facts)


def _take_off(facts: Facts, id: str) -> None:
    operator = facts.state.operator
    operator.pending.pop(id, None)
    operator.chores = [chore for chore in operator.chores if not id or chore.id != id]
