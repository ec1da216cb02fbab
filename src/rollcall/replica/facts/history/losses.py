"""What the store learns after a cold start of a history that is lost.

Only a history with a generation serves requests. A state that has none may be an earlier copy of one that did.
Each agent that such a history reached remembers a generation which this one never signed.
"""

from rollcall.model.protocol.agent import Hello, Position, Report
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.sessions import nonce_at
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history import guarantors, majority, suspension
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch


def note_advance(facts: Facts, generation: int) -> None:
    """Settles the doubts of lost history as a new generation begins.

    In a new generation no agent can object to the last cold start, so any doubt of it becomes final.
    """
    suspension.note_advance(facts)
    history = facts.state.history
    if not facts.state.epoch.signed:
        majority.begin(facts.state)
    if history.rolled_back:
        history.assume_a_loss()
        facts.state.evidence.proved, facts.state.evidence.lost = 0, facts.state.index
        for source in facts.state.fleet.sources.values():
            source.windows = []
    history.rolled_back = ""
    if history.inquiry:
        history.inquiry.generations.append(generation)


def note_hello(facts: Facts, hello: Hello) -> None:
    """Notes what an agent's hello shows of a lost history, or of another store."""
    state, history, inquiry = facts.state, facts.state.history, facts.state.history.inquiry
    guarantors.note_hello(facts, hello, Position(hello.index, nonce_at(state, hello.index)))
    if inquiry:
        inquiry.unheard.discard(hello.host)
        is_own = hello.generation < inquiry.generations[0] or hello.generation in inquiry.generations
        if hello.store == state.store and not is_own:
            note_loss(facts, inquiry.has_old_words)
    if hello.store not in ("", state.store) and history.unsearched != history.cold:
        history.may_hide_grants = True
        history.assume_a_loss()
        state.raise_barrier()


def note_baseline(facts: Facts, source: Source, hello: Hello, report: Report, *, is_another_machine: bool) -> None:
    """Notes a host that may not know what a lost history had it do. Call it before the report is saved."""
    state, last = facts.state, source.last_report
    recovered_in = state.history.recovered.pop(source.id, 0)
    if not (state.in_incident and last and last.generation and last.log_index < state.history.cold):
        return
    if not (report.obeys or source.obeys or source.unfit):  # It had no memory then either, so it has yet to obey.
        return
    if source.record:
        is_whole = hello.record == source.record
    else:  # Its last report is from 0.6.0 or earlier, when only the age of its memory and of its key could tell.
        is_whole = report.creates_from <= max(recovered_in, last.log_index) or not facts.since(Switch.FORGETFUL_HOSTS)
    # One that has other sources than before may have been installed afresh without the one that has the queue.
    is_listed = report.queue_listed_by == source.queue_listed_by != "" and not is_another_machine
    if not (is_whole or is_listed):
        state.history.forgetful.add(source.host)


def note_acceptance(facts: Facts, source: Source) -> None:
    """Notes that its agent has accepted this history. Call it once the baseline is saved."""
    facts.state.history.unvouched.discard(source.id)
    suspension.note_baseline(facts, source)
    guarantors.note_baseline(facts, source)


def end_incident(facts: Facts) -> None:
    """Forgets the incident's guarantors, and keeps only the doubt of a loss that it has not searched.

    No agent syncs a position until the next.
    """
    history, evidence = facts.state.history, facts.state.evidence
    history.guarantors, history.obeyed, history.forgetful, history.suspension = set(), None, set(), None
    if evidence.proved > history.unsearched:
        history.unsearched = 0
    elif evidence.lost > evidence.given_up:  # Only this shows a loss under 0.5.0.
        history.assume_a_loss()


def note_loss(facts: Facts, has_old_words: bool = True) -> None:
    """Records that a history is lost which went on from a state with no generation.

    No proof is older than the era, so they all stay.
    """
    state, history = facts.state, facts.state.history
    if has_old_words:
        suspension.make_final(facts)
    history.may_hide_grants, history.inquiry, state.evidence.lost = True, None, history.cold
    history.assume_a_loss()
    state.raise_barrier()


def note_upgrade(state: State, entry_format: int) -> None:
    """Records that the state comes from the release which wrote entries of this format."""
    state.history.is_upgraded |= entry_format < Switch.IDS_NEED_AN_ERA.first_format
