"""What an operator's restore of a snapshot carries over from the history that it gives up."""

from rollcall.model.views import AuditRecord
from rollcall.replica.facts import entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.history import losses
from rollcall.replica.facts.history.state import BY_AN_OPERATOR
from rollcall.replica.ledger import order


def carry_over(facts: Facts, entry: entries.Restored) -> None:
    """Takes over the revocations and the highest generation, and notes that a history was given up.

    Other replicas' entries may come at any later time. They only add what the first one lacked.
    """
    state, epoch = facts.state, facts.state.epoch
    order.revoke(facts, entry.revoked, entry.revocations)
    epoch.hear_of(entry.highest_generation)
    if state.index == entry.snapshot + 1:
        if epoch.signed:
            state.history.note_later_history(BY_AN_OPERATOR)
        else:
            losses.note_loss(facts)
        what = f"Restored the snapshot of log position {entry.snapshot}"
        facts.audit(AuditRecord(index=state.index, at=state.at, kind="decision", who=entry.who, what=what))
