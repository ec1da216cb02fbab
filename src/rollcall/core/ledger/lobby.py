"""Bulk that is saved but not yet admitted to the ledger: backup parts, first reports, and reports behind those.

A rebuild logs its rows faster than they can be merged, and a read must wait for all that the log has put in the
ledger. So they wait here, and the leader admits them a lot at a time, as fast as it merges them. Until then an agent
counts as not having reported, and a part as missing. An agent can already answer a roll call, since its window began
with its scan.
"""

from collections.abc import Iterable
from itertools import takewhile

from rollcall.core.ledger.changes import change_rows
from rollcall.core.ledger.state import SavedPart, SavedReport, Source, State
from rollcall.core.ledger.world import World

MOST_TICKETS = 4  # Of one source. So the lobby is bounded, and a host that never rests does not stay in it.


def take_report(world: World, source: Source, saved: SavedReport) -> None:
    state = world.state
    if saved.first:
        state.newcomer_index = state.index
    if len(source.tickets) >= MOST_TICKETS:
        _admit(world, source.tickets[:])
    if state.paced and (saved.first or source.tickets):
        source.tickets.append(_hold(state, saved))
    else:
        change_rows(world, saved)


def take_part(world: World, part: SavedPart) -> None:
    world.state.waiting_parts.add(part.number)
    ticket = _hold(world.state, part)
    if not world.state.paced:
        _admit(world, [ticket])


def _hold(state: State, saved: SavedPart | SavedReport) -> int:
    state.last_ticket += 1
    state.lobby[state.last_ticket] = saved
    return state.last_ticket


def admit_through(world: World, last: int) -> None:
    lobby = world.state.lobby
    tickets = takewhile(lambda ticket: ticket <= last, lobby)
    # A later report looks up its source's rows, which takes a merge. One then serves them all.
    _admit(world, sorted(tickets, key=lambda ticket: _is_later(lobby[ticket])))


def _is_later(saved: SavedPart | SavedReport) -> bool:
    return isinstance(saved, SavedReport) and not saved.first


def admit_all(world: World) -> None:
    admit_through(world, world.state.last_ticket)


def _admit(world: World, tickets: Iterable[int]) -> None:
    state = world.state
    for ticket in tickets:
        if isinstance(saved := state.lobby.pop(ticket), SavedReport):
            source = state.sources[saved.origin.source]
            source.tickets.remove(ticket)
            change_rows(world, saved)
            source.counted |= source.covered
            world.topology.touch(source.host)
        else:
            state.waiting_parts.remove(saved.number)
            state.backup_missing.remove(saved.number)
            world.backup.add(saved.block)
            if not state.backup_missing:
                world.troubles.backup_changed()
        world.catch_up_if_full()
