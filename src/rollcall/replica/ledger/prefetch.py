"""Starts on an entry's rows as soon as it is known to be committed, so that applying it need not wait for them.

None of this changes an answer. An entry that was never expected is applied just the same, only more slowly.
"""

from rollcall.model.protocol import gateway, log
from rollcall.model.protocol.agent import Report
from rollcall.replica.facts import entries
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.facts import Expected, Facts
from rollcall.replica.facts.rows import renaming


def expect(facts: Facts, entry: log.Entry) -> None:
    """Decodes a committed entry, and starts the indexing of its rows.

    Entries count only in the log's order, with none left out, since rows take their numbers here.
    """
    if entry.index != facts.state.index + len(facts.expected) + 1:
        return
    if entry.kind != "data":
        facts.expected.append(None)
    elif entry.data[:1] in entries.READABLE:
        facts.expected.append(expected := Expected(*entries.decode(entry.data)))
        if isinstance(expected.entry, gateway.Batch):
            _expect_batch(facts, expected, expected.entry)
        else:
            _expect_part(facts, written(expected.entry))


def _expect_batch(facts: Facts, expected: Expected, batch: gateway.Batch) -> None:
    if (sender := facts.state.fleet.gateways.get(batch.gateway)) and batch.sequence <= sender.sequence:
        return
    for item in batch.items:
        if isinstance(item, gateway.Said) and isinstance(item.message, Report):
            report = renaming.rows_renamed(facts, item.message)
            if report.added:
                expected.last = facts.claims.expect(report.added)
            for departure in report.departures:
                if departure.blocks and departure.blocks != report.removed:  # Or else it adds nothing to history.
                    expected.last = facts.claims.expect(departure.blocks)


def written(entry: entries.Entry) -> entries.Entry:
    """Returns the entry without the `ByClient` around it, if it has one."""
    return entry.entry if isinstance(entry, entries.ByClient) else entry


def _expect_part(facts: Facts, part: entries.Entry) -> None:
    if not isinstance(part, entries.BackupPart) or parts.is_of_the_next(facts.state, part.backup):
        return
    if parts.wanted(facts.state, part.backup, part.number):
        facts.backup.expect(part.number, part.block)


def pump(facts: Facts) -> None:
    """Gives the indexing threads their next work."""
    facts.claims.pump()
    facts.backup.pump()


def is_ready(facts: Facts) -> bool:
    """Returns whether the next entry can be applied without waiting for the indexing threads."""
    pump(facts)
    if not (facts.expected and (expected := facts.expected[0])):
        return True
    _expect_part(facts, entry := written(expected.entry))  # Its order may not have been applied when it came.
    if parts.would_finish(facts.state, entry):
        return facts.backup.can_finish()
    return not expected.last or bool(expected.last.lot)


def take(facts: Facts, entry: log.Entry) -> tuple[float, entries.Entry] | None:
    """Returns the next entry's time and decoded content, or None if it is no proposal."""
    if not facts.expected:
        facts.renamed_reports.clear()  # What is left was of reports that turned out to be void.
    if facts.expected and (expected := facts.expected.popleft()):
        return expected.at, expected.entry
    return entries.decode(entry.data) if entry.kind == "data" else None
