"""Starts on an entry's rows as soon as it is known to be committed, so that applying it need not wait for them.

None of this changes an answer. An entry that was never expected is applied just the same, only more slowly.
"""

from rollcall_v04.ledger import entries
from rollcall_v04.ledger.world import World
from rollcall_v04.model.protocol import log


def written(entry: entries.Entry) -> entries.Entry:
    return entry.entry if isinstance(entry, entries.ByClient) else entry


def take(world: World, entry: log.Entry) -> tuple[float, entries.Entry] | None:
    """The next entry decoded, if it holds data."""
    if world.expected and (expected := world.expected.popleft()):
        return expected.at, expected.entry
    return entries.decode(entry.data) if entry.kind == "data" else None
