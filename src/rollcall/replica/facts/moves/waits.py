"""A silent host tells of no departure. So once it is written off, the store itself waits for its `gap_s`."""

from msgspec.structs import replace

from rollcall.replica.facts import clock
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.moves.state import Wait
from rollcall.replica.facts.state import State


def begin(facts: Facts, waits: dict[str, Wait]) -> None:
    facts.state.moves.waits |= waits
    facts.topology.reach_changes += 1


def declared_gaps_s(state: State) -> set[float]:
    """Returns the `gap_s` values that hypervisors have reported.

    A hypervisor that was never heard has the largest of these.
    """
    rows, sources = state.map.reported_hosts, state.fleet.sources
    return {sources[id].holding.gap_s for id, row in rows.items() if row.kind == "hypervisor"}


def tick(state: State) -> None:
    """Starts the clock of each new wait, and ends those that have run out."""
    waits, now = state.moves.waits, clock.now(state)
    known = state.epoch.has_settled and any(wait.is_default for wait in waits.values()) and declared_gaps_s(state)
    for host, wait in list(waits.items()):
        if wait.since is None:
            waits[host] = replace(wait, since=now)
        elif wait.since + (max(known) if known and wait.is_default else wait.gap_s) <= now:
            del waits[host]
            note_end(state)


def note_end(state: State) -> None:
    """Notes that a wait or a doubt has ended. What it hid may have arrived only just now, so all must answer again."""
    state.moves.waited = state.fleet.round_wanted = state.index
