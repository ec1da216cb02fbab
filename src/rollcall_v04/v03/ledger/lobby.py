"""Bulk that is saved but not yet admitted to the ledger: the backup's parts, first reports, and reports behind those.

A rebuild logs its rows faster than they can be merged, and a read must wait for all that the log has put in the
ledger. So they wait here. The leader admits reports a lot at a time, as fast as it merges them, and the backup once it
is whole. Until then an agent counts as not having reported, and a part as missing. An agent can already answer a roll
call, since its window began with its scan.
"""

from collections.abc import Iterable
from itertools import takewhile

from rollcall_v04.v03.ledger.changes import change_rows
from rollcall_v04.v03.ledger.state import SavedReport, Source
from rollcall_v04.v03.ledger.world import World

MOST_TICKETS = 4  # Of one source. So the lobby is bounded, and a host that never rests does not stay in it.


def take_report(world: World, source: Source, saved: SavedReport) -> None:
    state = world.state
    if saved.first:
        state.newcomer_index = state.index
    if len(source.tickets) >= MOST_TICKETS:
        _admit(world, source.tickets[:])
    if state.paced and (saved.first or source.tickets):
        state.last_ticket += 1
        state.lobby[state.last_ticket] = saved
        source.tickets.append(state.last_ticket)
    else:
        change_rows(world, saved)


def admit_reports(world: World, through: int) -> None:
    lobby = world.state.lobby
    tickets = takewhile(lambda ticket: ticket <= through, lobby)
    # A later report looks up its source's rows, which takes a merge. One then serves them all.
    _admit(world, sorted(tickets, key=lambda ticket: not lobby[ticket].first))


def admit_parts(world: World) -> None:
    state = world.state
    if parts := state.waiting_parts:
        state.waiting_parts = {}
        state.backup_missing -= parts.keys()
        world.backup.add(list(parts.values()))
        if not state.backup_missing:
            world.troubles.backup_changed()


def admit_all(world: World) -> None:
    admit_parts(world)
    admit_reports(world, world.state.last_ticket)


def _admit(world: World, tickets: Iterable[int]) -> None:
    for ticket in tickets:
        saved = world.state.lobby.pop(ticket)
        source = world.state.sources[saved.origin.source]
        source.tickets.remove(ticket)
        change_rows(world, saved)
        source.counted |= source.covered
        world.topology.touch(source.host)
        world.catch_up_if_full()
