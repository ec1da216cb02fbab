"""Dropping the history that the leader has found no verdict to need."""

from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.rows import dropped


def record(facts: Facts, effect: effects.OfSweeps) -> None:
    """Records the beginning or the end of a sweep of history."""
    state, notes = facts.state, facts.claims.notes
    match effect:
        case effects.SweepBegan(since, before):
            notes.sweeps_from, notes.horizon = since, before
            if not since:
                notes.forgot_at, notes.kept_checked = state.index, notes.kept
        case effects.SweepEnded():
            notes.sweeps_from = None
            notes.kept = sum(end.log_index < notes.horizon for ends in notes.endings.values() for end in ends.values())
            notes.kept_checked = min(notes.kept_checked, notes.kept)
            notes.dropped_floor = effect.dropped_floor
            notes.dropped = {name: ended for name, ended in notes.dropped.items() if ended > notes.dropped_floor}
            for table, name in effect.abandoned:
                del (state.operator.abandoned if table == "vms" else state.operator.abandoned_ports)[name]
            notes.sweeps += 1


def trim(facts: Facts, entry: entries.Trimmed) -> None:
    """Forgets the ended rows that the entry names, unless it is from another term or from before a renaming."""
    state, index = facts.state, entry.at.index
    facts.claims.notes.sweeps += 1
    if sessions.nonce_at(state, index) == entry.at.nonce and index >= max(state.terms[-1][0], state.backup.renamed):
        for each in entry.trims:
            _trim(facts, each)


def _trim(facts: Facts, trim: entries.Trim) -> None:
    """As if the rows had gone when they were judged, so later ones are no obstacle. But a resource's last claims stay
    if it has had another since, which `dropped` has not screened."""
    claims, table = facts.claims, trim.table
    rows, marks = claims.exactly(table, trim.key), set(trim.marks)
    spent = [claim for claim in rows if claim.ending and dropped.mark(claims, table, claim) in marks]
    if trim.is_last and (told := [claim for claim in spent if claim.role == "claim"]):
        if len(told) < sum(claim.role == "claim" for claim in rows):
            return
        dropped.remember(claims, table, told)
    for claim in spent:
        claims.forget(table, claim)
