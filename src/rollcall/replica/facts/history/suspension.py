"""The operator's word that a host is off, gone or does not exist is suspended at a cold start.

A lost history may have taken that host back and given it an address, which nobody else knows of. So a host that comes
back gets no VM until every reachable agent has synced a later position, and one of the `guarantors` is among them. No
such history is lost, then, if each guarantor and half of all agents remember a position from before the cold start and
accept the store. Otherwise the operator must speak again.

A copy from before the rebuild has no guarantors. Its words are suspended at the order, and its retirements count again
once a `majority` has obeyed and remembers no other rebuild.
"""

from rollcall.model.protocol.agent import Hello
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history import guarantors, majority
from rollcall.replica.facts.history.state import Suspension
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch

_ANY_POSITION = 1 << 62
_A_MAJORITY = 1 << 62  # As `needed`: no number of guarantors will do.


def begin(facts: Facts) -> None:
    """Suspends the operator's words at a cold start.

    A suspension that is still undecided goes on, and each guarantor must vouch anew.
    """
    state, history = facts.state, facts.state.history
    if (old := history.suspension) and (_awaits_a_majority(state) or _is_superseded(state, old)):
        history.suspension = None
    heard = {each.host for each in state.fleet.sources.values() if _may_vouch(state, each)}
    pending = history.suspension or Suspension(dict.fromkeys(sorted(heard), _ANY_POSITION), (len(heard) + 1) // 2)
    if not (pending.guarantors or state.epoch.signed):  # See `note_advance`.
        history.suspension = (
            Suspension({}, _A_MAJORITY) if state.operator.roster or _has_old_retirements(state) else None
        )
        return
    known = {*pending.guarantors, *pending.awaited}
    pending.guarantors = {host: min(index, state.index) for host, index in pending.guarantors.items()}
    pending.awaited |= (history.guarantors or heard) | (guarantors.connected_hosts(state) & heard)
    guarantors.appoint(facts)  # A history that went on from here had these, and may have told no other.
    pending.awaited |= history.guarantors
    pending.guarantors |= dict.fromkeys(sorted((pending.awaited & heard) - known), state.index)
    pending.vouched, pending.of_the_list = set(), pending.of_the_list or not history.list_in_doubt
    pending.attested |= _suspend(facts)
    history.suspension = pending if pending.attested or history.list_in_doubt else None


def _awaits_a_majority(state: State) -> bool:
    return state.history.suspension is not None and state.history.suspension.needed == _A_MAJORITY


def _has_old_retirements(state: State) -> bool:
    return any(at < state.history.cold for each in (state.map.retired, state.map.retired_racks) for at in each.values())


def note_entry(facts: Facts) -> None:
    """Ends a suspension for which nobody could vouch, so that the operator must speak again.

    But 0.5.0's later entries rest on what it believed.
    """
    if (pending := facts.state.history.suspension) and not pending.needed:
        facts.state.history.suspension = None
        if not facts.since(Switch.UNVOUCHED_WORDS_END):
            _lift(facts, pending)


def _is_superseded(state: State, pending: Suspension) -> bool:
    """The operator has spoken since. Those words need not wait for a host that fell silent before them."""
    has_confirmed = state.operator.roster and pending.of_the_list and not state.history.list_in_doubt
    has_spoken = has_confirmed or any(state.operator.attested.values())
    return has_spoken and len(pending.vouched) >= pending.needed


def note_word(state: State) -> None:
    """Ends the suspension once the operator has said it all again, since nothing is left to wait for."""
    pending, attested = state.history.suspension, state.operator.attested
    if not pending or (pending.of_the_list and state.history.list_in_doubt):
        return
    if _is_superseded(state, pending) and all(attested.get(host, True) for host in pending.attested):
        state.history.suspension = None


def _may_vouch(state: State, source: Source) -> bool:
    has_obeyed = source.last_report is not None and source.last_report.generation > 0
    return has_obeyed and not (source.retired or state.operator.attested.get(source.host))


def _suspend(facts: Facts) -> set[str]:
    """Returns the hosts that were attested."""
    state = facts.state
    state.history.retired_in_doubt |= bool(state.map.retired or state.map.retired_racks)
    state.history.list_in_doubt |= state.operator.roster or state.history.retired_in_doubt
    return _undo_attestations(facts, _ANY_POSITION)


def _undo_attestations(facts: Facts, before: int) -> set[str]:
    attested, said_at = facts.state.operator.attested, facts.state.map.excused
    hosts = [host for host, is_off in attested.items() if is_off and said_at.get(host, 0) < before]
    for host in hosts:
        attested[host] = False
        facts.topology.touch(host)
    return set(hosts)


def has_words(state: State) -> bool:
    """Returns whether the operator has attested or retired anything, or has confirmed a roster."""
    return bool(state.operator.attested or state.operator.roster or state.map.retired or state.map.retired_racks)


def make_final(facts: Facts) -> None:
    """Suspends the operator's words for good. A history is known to be lost, so the operator must speak again."""
    _suspend(facts)
    facts.state.history.suspension = None


def note_advance(facts: Facts) -> None:
    """Ends the wait for guarantors as a new generation begins, and suspends the words that are in doubt.

    Agents accept a new generation whatever they remember, so none can vouch any more.

    Nor can any vouch for a cold start that came before the rebuild, since none had a position.
    """
    state = facts.state
    if state.history.rolled_back or any(
        each.lapse and not each.blind for each in state.fleet.sources.values() if _may_vouch(state, each)
    ):
        _suspend(facts)
    if not state.epoch.signed and facts.since(Switch.STANDBY_SUSPENDS_WORDS):
        _undo_attestations(facts, state.history.cold)
        if _awaits_a_majority(state) and _suspend_at_the_order(state):
            return
    state.history.suspension = None


def _suspend_at_the_order(state: State) -> bool:
    """Returns whether a majority can end that. It cannot for a roster, since a new host does not wait for one."""
    history, is_final = state.history, state.history.list_in_doubt or state.operator.roster
    history.retired_in_doubt |= _has_old_retirements(state)
    history.list_in_doubt |= state.operator.roster or history.retired_in_doubt
    return history.list_in_doubt and not is_final


def ask_the_majority(state: State) -> None:
    """Believes the list of hosts again once a majority has obeyed.

    A host that remembered a lost rebuild has made the doubt final before it obeyed.
    """
    if _awaits_a_majority(state) and majority.has_answered(state):
        believe_the_list(state)


def note_hello(state: State, hello: Hello) -> None:
    """Notes whether this agent can vouch, and gives up the suspension if too few are left who can.

    An agent that has lost its memory accepts any history, and so does one whose first position was of this era.
    """
    if not (pending := state.history.suspension) or _awaits_a_majority(state):
        return
    pending.attested.discard(hello.host)
    if (
        hello.index < pending.guarantors.pop(hello.host, 0)
        and hello.index
        and hello.generation <= state.epoch.generation
    ):
        pending.guarantors[hello.host] = _ANY_POSITION
    elif len(pending.guarantors) < pending.needed:
        state.history.suspension = None


def note_baseline(facts: Facts, source: Source) -> None:
    """Counts a guarantor that has accepted this history, and restores the operator's words once enough have."""
    state, pending = facts.state, facts.state.history.suspension
    if not pending or state.history.rolled_back or source.host not in pending.guarantors:
        return
    pending.vouched.add(source.host)
    pending.awaited.discard(source.host)
    if len(pending.vouched) < pending.needed:
        return
    if pending.awaited and facts.since(Switch.EVERY_VOUCHER_AWAITED):  # 0.5.0's later entries rest on what it believed.
        if not pending.awaited <= pending.guarantors.keys():
            state.history.suspension = None
        return
    state.history.suspension = None
    _lift(facts, pending)


def _lift(facts: Facts, pending: Suspension) -> None:
    state = facts.state
    if pending.of_the_list:
        believe_the_list(state)
    for host in sorted(pending.attested & state.operator.attested.keys()):
        state.operator.attested[host] = True
        facts.topology.touch(host)


def believe_the_list(state: State) -> None:
    """Ends the doubt of the roster and the retirements."""
    state.history.list_in_doubt = state.history.retired_in_doubt = False
    if _awaits_a_majority(state):
        state.history.suspension = None


def note_return(state: State, host: str) -> None:
    """Notes that a host is back which was said to be off, gone or not to exist. All agents must sync that."""
    state.history.returned[host] = state.history.sync_from = state.fleet.round_wanted = state.index
