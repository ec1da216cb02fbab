"""How the store shows that a cold start lost no use of a caller's own VM id. See journal/witnesses.md.

The *guarantors* are the hosts that have lately been in service. No history uses such an id unless one of them has
synced a position that shows it. A host that creates a VM syncs one anyway. If it is no guarantor, one must have synced
since that host came back.

So nothing of the kind is lost if each of them, and each host that was connected, *vouches*: it remembers a position
from before the cold start, and accepts the store.

A copy asks only the guarantors that it has. So one joins only through another, and the last never leaves, whatever the
operator says: that word can be lost too. A copy from before the rebuild has none, and asks a `majority`.
"""

from collections.abc import Iterator

from rollcall.model.protocol.agent import Hello, Position
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history import majority
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch

_HAS_SPOKEN = 1 << 62


def connected_hosts(state: State) -> set[str]:
    """Returns the hosts that are in service. These need not come back before they get a VM."""
    sources = state.fleet.sources.values()
    return {each.host for each in sources if each.baseline and not each.quiet and (each.obeys or each.unfit)}


def back_at(source: Source) -> int:
    """Returns the log position at which the source last came back, with a baseline or from a silence."""
    return max(source.baseline, source.resumed)


def agents(facts: Facts) -> Iterator[Source]:
    """Yields the guarantors' sources that can sync. Until the rebuild first settles, every host is one."""
    hosts = facts.state.history.guarantors
    return (each for each in facts.state.fleet.sources.values() if each.obeys and (each.host in hosts or not hosts))


def has_synced(facts: Facts, after: int) -> bool:
    """Returns whether some guarantor has answered a call later than `after`."""
    return any(each.round > after for each in agents(facts))


def appoint(facts: Facts) -> None:
    """Chooses an incident's first guarantors, if it has none yet."""
    state = facts.state
    if state.epoch.signed and not state.history.guarantors:
        reports = ((each.host, each.last_report) for each in state.fleet.sources.values() if not each.retired)
        state.history.guarantors = {
            host for host, last in reports if last and last.generation > state.epoch.last_generation
        }
        _drop_the_absent(facts, connected_hosts(state))


def _drop_the_absent(facts: Facts, connected: set[str]) -> None:
    """The only way out. Silent ones leave only while most remain, since the last few might never come back."""
    history, attested = facts.state.history, facts.state.operator.attested
    if present := history.guarantors & connected:
        silent = {h for h in history.guarantors - present if facts.topology.sources.get(h) and not attested.get(h)}
        history.guarantors = present if len(present) > len(silent) else present | silent


def note_write_off(facts: Facts) -> None:
    """Drops absent guarantors at once, when hosts are attested or retired.

    A host cannot vouch for the word that it is off or gone. A power cut may precede the next tick.
    """
    appoint(facts)
    _drop_the_absent(facts, connected_hosts(facts.state))


def tick(facts: Facts) -> None:
    """Adds the hosts whose return a guarantor has synced, and drops absent guarantors."""
    history, sources = facts.state.history, facts.topology.sources
    majority.tick(facts.tally)
    if facts.state.epoch.has_settled:
        appoint(facts)
    if history.guarantors and (connected := connected_hosts(facts.state)) != history.guarantors:
        synced = max((each.round for each in agents(facts)), default=0)
        history.guarantors |= {
            host for host in connected - history.guarantors if synced > max(map(back_at, sources[host]))
        }
        _drop_the_absent(facts, connected)


def note_return(facts: Facts, source: Source) -> None:
    """Has agents sync a position if a host that is no guarantor has come back."""
    history = facts.state.history
    if history.guarantors and source.host not in history.guarantors:
        history.sync_from = facts.state.index
        # 0.5.0 put it into service with no guarantor.
        if source.obeys and not facts.since(Switch.SERVICE_NEEDS_GUARANTOR):
            history.guarantors.add(source.host)


def begin_era(facts: Facts) -> None:
    """Lists the hosts that must vouch for this cold start.

    Whoever has yet to vouch for the last cold start must vouch for both.
    """
    state, history = facts.state, facts.state.history
    appoint(facts)
    asked = history.guarantors | connected_hosts(state) if state.epoch.signed else set()
    history.to_vouch = {
        host: min(history.to_vouch.get(host, history.cold), history.cold)
        for host in sorted({*asked, *history.to_vouch})
    }


def note_hello(facts: Facts, hello: Hello, own: Position) -> None:
    """Checks that a host which must vouch remembers this history from before the cold start, or else assumes a loss.

    An agent whose disk is empty, or from an earlier generation, would accept any history.

    `own` is this history's position at its index. Only within one generation does an agent compare that itself.
    """
    history = facts.state.history
    if not (before := history.to_vouch.get(hello.host)) or before == _HAS_SPOKEN:
        return
    reports = (each.last_report for each in facts.topology.sources.get(hello.host, ()))
    is_ours = hello.mark == own.mark if hello.mark else hello.generation == facts.state.epoch.generation
    if is_ours and 0 < hello.index < before and all(last.generation <= hello.generation for last in reports if last):
        history.to_vouch[hello.host] = _HAS_SPOKEN
    else:
        history.assume_a_loss()


def note_baseline(facts: Facts, source: Source) -> None:
    """Records that this host has vouched, since its agent has accepted this history."""
    facts.state.history.to_vouch.pop(source.host, None)
    note_return(facts, source)
