"""Starts on an entry's rows as soon as it is known to be committed, so that applying it need not wait for them.

None of this changes an answer. An entry that was never expected is applied just the same, only more slowly.
"""

from rollcall_v04.ledger import entries, parts
from rollcall_v04.ledger.world import Expected, World
from rollcall_v04.model.protocol import gateway, log
from rollcall_v04.model.protocol.agent import Report


def expect(world: World, entry: log.Entry) -> None:
    """Entries count only in the log's order, with none left out, since rows take their numbers here."""
    if entry.index != world.state.index + len(world.expected) + 1:
        return
    if entry.kind != "data":
        world.expected.append(None)
    elif entry.data[:1] == entries.FORMAT:
        world.expected.append(expected := Expected(*entries.decode(entry.data)))
        if isinstance(expected.entry, gateway.Batch):
            _expect_batch(world, expected, expected.entry)
        else:
            _expect_part(world, written(expected.entry))


def _expect_batch(world: World, expected: Expected, batch: gateway.Batch) -> None:
    if (sender := world.state.gateways.get(batch.gateway)) and batch.sequence <= sender.sequence:
        return
    for item in batch.items:
        if isinstance(item, gateway.Said) and isinstance(report := item.message, Report):
            if report.added:
                expected.last = world.claims.expect(report.added)
            for departure in report.departures:
                if departure.blocks and departure.blocks != report.removed:  # Or else it adds nothing to history.
                    expected.last = world.claims.expect(departure.blocks)


def written(entry: entries.Entry) -> entries.Entry:
    return entry.entry if isinstance(entry, entries.ByClient) else entry


def _expect_part(world: World, part: entries.Entry) -> None:
    if isinstance(part, entries.BackupPart) and parts.wanted(world.state, part.backup, part.number):
        world.backup.expect(part.number, part.block)


def pump(world: World) -> None:
    """Keeps the threads busy."""
    world.claims.pump()
    world.backup.pump()


def is_ready(world: World) -> bool:
    """Whether the next entry can be applied without waiting for them."""
    pump(world)
    if not (world.expected and (expected := world.expected[0])):
        return True
    _expect_part(world, entry := written(expected.entry))  # Its order may not have been applied when it came.
    if parts.would_finish(world.state, entry):
        return world.backup.can_finish()
    return not expected.last or bool(expected.last.lot)


def take(world: World, entry: log.Entry) -> tuple[float, entries.Entry] | None:
    """The next entry decoded, if it holds data."""
    if world.expected and (expected := world.expected.popleft()):
        return expected.at, expected.entry
    return entries.decode(entry.data) if entry.kind == "data" else None
