"""Makes a standby's facts what they would be after a rebuild in which nothing changed.

No entry does this. It is for a copy that is then thrown away, such as a forked child's.
"""

from collections.abc import Collection, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from rollcall.model.machine import UNHOLDABLE
from rollcall.model.made_up import attribute
from rollcall.model.signed import Signed
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.fleet.state import Connection
from rollcall.replica.facts.history import majority
from rollcall.replica.ledger import order


def with_another_key(facts: Facts, key: str) -> list[str]:
    """Returns the hosts whose agents would decline a generation that is signed with the key of this mark."""
    return sorted({each.hello.host for each in _connections(facts) if key and each.hello.key not in ("", key)})


def with_a_wrong_clock(facts: Facts) -> list[str]:
    """Returns the hosts whose agents remember no generation, and would take a fresh signature for an old one."""
    return sorted(facts.state.fleet.wrong_clocks.keys() & {each.hello.host for each in _connections(facts)})


def _connections(facts: Facts) -> Iterator[Connection]:
    return (each for gateway in facts.state.fleet.gateways.values() for each in gateway.connections.values())


@contextmanager
def counting_reports(facts: Facts) -> Iterator[None]:
    """Has a standby's reports count as an incident's do, for a while. Nobody is taken to have answered or obeyed."""
    facts.state.epoch.signed = Signed(b"", b"")
    try:
        yield
    finally:
        facts.state.epoch.signed = None


def rebuild(facts: Facts, declining: Collection[str]) -> None:
    """Changes the facts as if a rebuild had been ordered and had settled.

    Each reachable agent that is not `declining` obeys, holds the old daemons that it can, reports the same rows and
    answers a call.
    """
    state, unproven = facts.state, set(with_a_wrong_clock(facts))
    answering = [source for source in state.fleet.sources.values() if source.reachable and source.host not in declining]
    state.index, facts.entry_format = state.index + 1, entries.FORMAT[0]
    standby = replace(state.standby)
    order.record(facts, effects.Advanced(0, Signed(b"", b""), b""))
    state.standby = replace(standby, since=0)  # Drift still goes by its cut.
    state.operator.chores.clear()
    state.index += 1
    for source in answering:
        row = state.map.reported_hosts.get(source.id)
        source.session, source.baseline = state.index - 1, state.index
        source.obeys = not source.unfit and source.host not in unproven
        source.legacy = attribute(row, UNHOLDABLE).split() if row else []
        majority.note_report(facts.tally, source)
        facts.changed(source)
    state.index += 1
    sessions.call(facts, None)
    state.index += 1
    sessions.answer(facts, answering, state.fleet.round)
    state.epoch.has_settled = facts.claims.changed = True
