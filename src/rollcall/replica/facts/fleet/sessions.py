"""Gateways, connections and sessions: who is there, and whether it is one process or two."""

from bisect import bisect_right
from collections.abc import Iterable

from rollcall.model.places import Place
from rollcall.model.protocol.agent import Blinded, Declined, Position
from rollcall.model.protocol.gateway import EVERY_CONNECTION, Opened, Renew, Standing
from rollcall.model.protocol.leases import RUN_OUT_S, UNNAMED, Holders
from rollcall.model.signed import FRESH_FOR_S, MAX_HEARD_GENERATION, is_agent_revoked
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Connection, Gateway, Lapse, Source, Window
from rollcall.replica.facts.history import guarantors, suspension
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch

MAX_EXPIRED = 10_000
KEPT_WINDOWS = 8
MAX_CLONES = 8


def nonce_at(state: State, index: int) -> bytes:
    """Returns the nonce of the term that wrote this index, or no bytes if this history lacks the index."""
    if not 0 < index <= state.index:
        return b""
    if index >= state.terms[-1][0]:
        return state.terms[-1][2]
    return state.terms[bisect_right(state.terms, index, key=lambda term: term[0]) - 1][2]


def position(state: State) -> Position:
    """Returns the present index with its term's nonce, which together name this history."""
    return Position(state.index, nonce_at(state, state.index))


def renew(facts: Facts, renewal: Renew) -> None:
    """Admits a gateway, or expires it if it has lost its lease or has seen another history."""
    state = facts.state
    facts.effects.gateways.setdefault(renewal.gateway, {})
    known = renewal.gateway in state.fleet.gateways or not renewal.seen.index
    if renewal.gateway in state.fleet.expired or not known or nonce_at(state, renewal.seen.index) != renewal.seen.nonce:
        expire(facts, renewal.gateway)
        return
    state.fleet.gateways.setdefault(renewal.gateway, Gateway())


def keep_leases(facts: Facts, holders: Holders) -> None:
    """Applies the leader's list of leases: it expires the silent gateways, and makes stale connections quiet."""
    state = facts.state
    state.at = holders.at or state.at
    for name, gateway in sorted(state.fleet.gateways.items()):
        more_s = holders.elapsed_s + (holders.leaderless_s if gateway.silent_s else 0)
        gateway.silent_s = holders.silent_s.get(name, gateway.silent_s + more_s)
        if gateway.silent_s > RUN_OUT_S or (holders.names is not None and name not in holders.names):
            expire(facts, name)
        elif stale := holders.stale.get(name if name in holders.dates else UNNAMED):
            _silence(facts, gateway, list(gateway.connections) if EVERY_CONNECTION in stale else stale)
    suspension.ask_the_majority(state)
    guarantors.tick(facts)


def _silence(facts: Facts, gateway: Gateway, numbers: list[int]) -> None:
    """Also one whose baseline is not saved yet, since that may be on its way."""
    for connection in filter(None, map(gateway.connections.get, numbers)):
        source = facts.state.fleet.sources.get(connection.source)
        if source and source.session and not connection.quiet:
            set_quiet(facts, connection, True)


def expire(facts: Facts, name: str) -> None:
    """Ends a gateway's lease for good, and with it the connections and sessions of its agents."""
    if gateway := facts.state.fleet.gateways.get(name):
        # Newcomers first, so that none takes over a source only to be dropped in turn.
        for connection in [connection for connection in gateway.connections.values() if not connection.source]:
            close(facts, connection)
        sources, contested, touch = facts.state.fleet.sources, [], facts.topology.touch_source
        for connection in gateway.connections.values():
            source = sources[connection.source]
            source.gateway, source.quiet = "", False
            if source.lapse:
                source.lapse.past = False
            source.session = source.sequence = source.baseline = 0
            touch(source)
            if source.host in facts.newcomers:
                contested.append(source.host)
        for host in contested:
            _admit(facts, host)
        del facts.state.fleet.gateways[name]
    remember(facts.state.fleet.expired, name, facts.state.index, MAX_EXPIRED)
    facts.effects.gateways[name] = {}


def open_connection(facts: Facts, gateway: str, opened: Opened) -> None:
    """Takes an agent's hello. Its connection gets a source, waits to be told from a clone, or is dropped."""
    state, hello = facts.state, opened.hello
    connection = Connection(gateway, opened.connection, hello, opened.serial)
    state.fleet.wrong_clocks.pop(hello.host, None)
    if hello.unix and not hello.generation and abs(hello.unix - state.at) > FRESH_FOR_S:
        state.fleet.wrong_clocks[hello.host] = None
    state.fleet.gateways[gateway].connections[opened.connection] = connection
    if is_agent_revoked(hello.host, opened.serial, state.epoch.revoked):
        facts.effects.barred.append(hello.host)  # The gateway misses the notice if it is changing stores.
        return drop(facts, connection, "its certificate is revoked", barred=True)
    state.fleet.other_versions.pop(hello.host, None)
    _hear_of(state, hello.generation)
    suspension.note_hello(state, hello)
    for earlier in [c for c in facts.newcomers.get(hello.host, ()) if c.hello.boot == hello.boot]:
        if earlier.hello.attempt >= hello.attempt:
            return drop(facts, connection, "it has a newer connection")
        drop(facts, earlier, "it has a newer connection")
    for source in facts.topology.sources.get(hello.host, ()):
        if source.boot == hello.boot:
            if source.attempt >= hello.attempt:
                return drop(facts, connection, "it has a newer connection")
            _seat(facts, connection, source)
            break
    else:
        facts.newcomers.setdefault(hello.host, []).append(connection)
    return _admit(facts, hello.host)


def _hear_of(state: State, generation: int) -> None:
    state.epoch.hear_of(min(generation, MAX_HEARD_GENERATION))


def _admit(facts: Facts, host: str) -> None:
    """A new process inherits the rows of a silent one on its machine, and stands beside those on other machines.
    It and any that are not silent are challenged: if both answer, they are clones."""
    state = facts.state
    for newcomer in sorted(facts.newcomers.get(host, ()), key=lambda c: (c.challenge, c.gateway, c.number)):
        sources = facts.topology.sources.get(host, [])
        silent = [source for source in sources if source.stage == "silent"]
        vacant = _vacancy(newcomer, silent, has_room=len(sources) < MAX_CLONES)
        rivals = [rival for source in sources if (rival := connection_of(state, source))]
        alike = newcomer.challenge > 0 and all(rival.challenge == newcomer.challenge for rival in rivals)
        proved = alike and newcomer.proved == newcomer.challenge and any(r.proved == r.challenge for r in rivals)
        if newcomer.quiet:
            continue
        if vacant:
            _seat(facts, newcomer, vacant)
        elif len(silent) == len(sources) or (proved and len(sources) < MAX_CLONES):
            _seat(facts, newcomer, _stand_in(facts, silent[-1]) if silent else _new_source(facts, host))
        elif not alike:  # Only answers to one challenge show that two processes ran at one time.
            for connection in (*facts.newcomers[host], *rivals):
                connection.challenge = state.index
                facts.notify(connection.gateway, connection.number)


def _vacancy(newcomer: Connection, silent: list[Source], has_room: bool) -> Source | None:
    """The source that it takes over. If that may be another machine's, see `displaced`."""
    if not silent:
        return None
    place = Place.parse(newcomer.hello.place)
    own = [source for source in silent if place.is_same_machine(Place.parse(source.place))]
    unplaced = [source for source in silent if not (place.kernel and Place.parse(source.place).kernel)]
    return next(iter(own + unplaced), None if has_room else silent[-1])


def _stand_in(facts: Facts, silent: Source) -> Source:
    source = _new_source(facts, silent.host)
    facts.state.map.stand_ins[source.id] = None
    return source


def _new_source(facts: Facts, host: str) -> Source:
    state = facts.state
    state.fleet.last_source += 1
    source = Source(state.fleet.last_source, host)
    state.fleet.sources[source.id] = source
    facts.topology.add_source(source)
    return source


def connection_of(state: State, source: Source) -> Connection | None:
    return state.fleet.gateways[source.gateway].connections[source.connection] if source.gateway else None


def _seat(facts: Facts, connection: Connection, source: Source) -> None:
    state, host = facts.state, source.host
    _stop_waiting(facts, connection)
    if old := connection_of(state, source):
        hello = connection.hello
        if old.hello.boot != hello.boot and (old.hello.place != hello.place or not (hello.place or hello.generation)):
            source.usurped = state.index
        _forget(facts, old, Standing(old.number, ended="a newer connection has replaced it"))
    if not source.last_report:
        source.place = connection.hello.place
        if state.operator.written_off or (state.operator.roster and state.epoch.has_settled):
            suspension.note_return(state, host)
    connection.source = source.id
    source.boot, source.attempt = connection.hello.boot, connection.hello.attempt
    source.gateway, source.connection, source.quiet = connection.gateway, connection.number, False
    if host in state.operator.attested:
        state.operator.attested[host] = False
    if state.map.retired.pop(host, None) or host not in facts.topology.hosts:
        facts.topology.locate(host)
    grant(facts, source)


def grant(facts: Facts, source: Source) -> None:
    """Ends the source's session, and starts another if it is connected and the rebuild has been ordered."""
    state = facts.state
    connection = connection_of(state, source)
    source.session = source.sequence = source.baseline = 0
    if source.lapse:
        source.lapse.past = bool(connection) and not state.epoch.ordered
    if connection and state.epoch.ordered:
        _begin_session(state, source, connection)
    facts.changed(source)


def regrant(facts: Facts, sources: Iterable[Source]) -> None:
    """Ends these sources' sessions at once. The next ones are granted in slices."""
    facts.effects.everyone, waiting = True, []
    for source in sources:
        if source.gateway and not source.blind:
            if source.baseline:
                facts.topology.touch_source(source)
            source.session = source.sequence = source.baseline = 0
            waiting.append(str(source.id))
    facts.state.operator.chores.append(Chore("grant", waiting))


def grant_waiting(facts: Facts, ids: list[str]) -> None:
    """Begins the sessions of these sources, which `regrant` left waiting.

    One that has connected again meanwhile has its session already.
    """
    state = facts.state
    for source in map(state.fleet.sources.__getitem__, map(int, ids)):
        if not source.gateway or source.session or source.blind:
            continue
        if source.lapse:
            facts.topology.touch_source(source)
        _begin_session(state, source, state.fleet.gateways[source.gateway].connections[source.connection])
        facts.notify(source.gateway, source.connection)


def _begin_session(state: State, source: Source, connection: Connection) -> None:
    source.session, source.nonce = state.index, nonce_at(state, connection.hello.index)
    source.lapse = None
    if not source.record and _has_kept_its_credentials(source, connection):
        state.history.note_kept_credentials(source.id, source.session)


def _has_kept_its_credentials(source: Source, connection: Connection) -> bool:
    """For a host that last reported under 0.6.0 or earlier. They have a copy of its steps, whenever it lost its state.

    A generation does not show that it has the same credentials, since the kernel's memory has a copy too.
    Nor does their folder alone: a new one may get the inode of the old."""
    if not source.place:  # Its last report is from before 0.4.0, when no agent kept its steps.
        return True
    hello = connection.hello
    is_same_folder = Place.parse(hello.place).folder == Place.parse(source.place).folder
    is_same_key = not source.serial or (source.serial, source.keyed_at) == (connection.serial, hello.keyed_at)
    return bool(hello.generation) and is_same_folder and is_same_key


def _stop_waiting(facts: Facts, connection: Connection) -> None:
    host = connection.hello.host
    if others := [other for other in facts.newcomers.pop(host, ()) if other is not connection]:
        facts.newcomers[host] = others


def _forget(facts: Facts, connection: Connection, notice: Standing | None) -> None:
    del facts.state.fleet.gateways[connection.gateway].connections[connection.number]
    if notice:
        facts.effects.gateways.setdefault(connection.gateway, {})[connection.number] = notice


def close(facts: Facts, connection: Connection, notice: Standing | None = None) -> None:
    """Forgets the connection, and ends its source's session. `notice` goes to its gateway."""
    if connection.number not in facts.state.fleet.gateways[connection.gateway].connections:
        return
    _forget(facts, connection, notice)
    _stop_waiting(facts, connection)
    if source := facts.state.fleet.sources.get(connection.source):
        source.gateway, source.quiet = "", False
        grant(facts, source)
        _admit(facts, source.host)


def drop(facts: Facts, connection: Connection, why: str, barred: bool = False) -> None:
    """Closes the connection, and tells its gateway why."""
    close(facts, connection, Standing(connection.number, ended=why, barred=barred))


def set_quiet(facts: Facts, connection: Connection, quiet: bool) -> None:
    """Notes that the connection has fallen silent, or is heard again.

    After a silence, its source counts as reachable only once it has answered a call or sent a new baseline.
    """
    state = facts.state
    connection.quiet = quiet
    if source := state.fleet.sources.get(connection.source):
        source.quiet = quiet
        if not quiet:
            source.resumed = source.called = state.index
            guarantors.note_return(facts, source)
            if source.host in state.operator.attested:
                state.operator.attested[source.host] = False
            state.fleet.round_wanted = state.index
        facts.changed(source)
    _admit(facts, connection.hello.host)


def prove(facts: Facts, connection: Connection, challenge: int) -> None:
    """Records the connection's answer to a challenge, which may show that it is a clone."""
    connection.proved = max(connection.proved, min(challenge, connection.challenge))
    _admit(facts, connection.hello.host)


def end_session(facts: Facts, source: Source, message: Blinded | Declined) -> None:
    """Ends the session of an agent that is blind or has declined it.

    One that remembers a later history marks the store as rolled back.
    """
    state = facts.state
    if isinstance(message, Blinded):
        source.lapse = Lapse("blind", message.reason[:300] or "its scan failed")
    elif message.session == source.session:
        source.lapse = Lapse("declined", f"{message.code[:40]} (it remembers {message.generation})")
        _hear_of(state, message.generation)
        if not message.unproven and _knows_better(facts, source, message):
            if not state.history.rolled_back:
                state.raise_barrier()
            state.history.note_later_history(source.host)
    else:
        return
    source.session = source.sequence = source.baseline = 0
    facts.changed(source)


def begin_receipts(facts: Facts, secret: bytes) -> None:
    state = facts.state
    if state.epoch.signed and not state.epoch.secret:
        state.epoch.secret = secret
        call(facts, None)


def _knows_better(facts: Facts, source: Source, declined: Declined) -> bool:
    """It remembers more of this store than the store does, or has gone on from this generation to a later one."""
    state = facts.state
    if declined.code == "continuity" and declined.generation == state.epoch.generation:
        return True
    # An unfit host has saved the generation too. But 0.5.0 went on, and what it then saved must stay.
    last = source.last_report if source.obeys or (source.unfit and facts.since(Switch.UNFIT_HAS_OBEYED)) else None
    obeyed = last is not None and last.generation == state.epoch.generation
    return (
        bool(state.epoch.signed)
        and declined.generation > state.epoch.generation
        and (declined.code == "continuity" or obeyed)
    )


def mark_overdue(facts: Facts, ids: list[int]) -> None:
    """Has these sources count as silent, since they lag behind the roll calls.

    One that has caught up since the leader looked is called again, and is back with its answer.
    """
    state = facts.state
    for source in filter(None, map(state.fleet.sources.get, ids)):
        if source.gateway:
            source.overdue, source.called = True, state.index
            facts.changed(source)


def answer(facts: Facts, sources: Iterable[Source], called: int) -> None:
    """Records that these sources have answered this call.

    They have scanned since, and the ledger holds all that they saw.
    """
    state, answered, host_of = facts.state, facts.topology.answered, facts.topology.host_of
    facts.answered_at = state.index
    of_everyone, counts = called <= state.fleet.round, state.reports_count
    for source in sources:
        if source.baseline and source.session < called and (of_everyone or called <= source.called):
            if called > source.round:
                source.round = called
                source.overdue &= called <= source.baseline
                if counts and not source.legacy:
                    _widen_window(state, source)
            if not source.counted:
                source.counted = source.covered
            answered[host_of[source.id]] = None


def _widen_window(state: State, source: Source) -> None:
    if source.windows and (last := source.windows[-1]).baseline == source.baseline:
        last.round, last.index, last.at = source.round, state.index, state.at
    else:
        window = Window(source.baseline, source.round, state.index, state.at)
        source.windows.append(window)
        del source.windows[:-KEPT_WINDOWS]


def standing(state: State, connection: Connection) -> Standing:
    """Returns what the gateway must know of this connection: its session, saved reports, call and orders."""
    challenge = connection.challenge if connection.challenge > connection.proved else 0
    source, warrant = state.fleet.sources.get(connection.source), state.handback.warrants.get(connection.hello.host)
    if not source or not source.session:
        return Standing(connection.number, challenge=challenge, quiet=connection.quiet, warrant=warrant)
    tasks = source.tasks
    orders = (
        [task.order for task in tasks if task.session == source.session]
        if tasks and not state.history.rolled_back
        else []
    )
    return Standing(
        connection.number,
        source.session,
        source.nonce,
        source.digest,
        source.sequence - (bool(tasks) and any(task.asks and task.session == source.session for task in tasks)),
        source.called,
        challenge,
        orders,
        heard=source.heard_version,
        quiet=connection.quiet,
        notes=state.requests.to_note.get(source.id, {}) if source.baseline else {},  # That report renews them.
        warrant=warrant,
    )


def call(facts: Facts, hosts: list[str] | None) -> None:
    """Calls a round, numbered by the current index, of these hosts or of everyone."""
    if hosts is None:
        facts.state.fleet.round, facts.effects.everyone = facts.state.index, True
        suspension.ask_the_majority(facts.state)  # No proof that this round gives need wait for the next tick.
    for host in hosts or ():
        for source in facts.topology.sources.get(host, ()):
            source.called = facts.state.index
            facts.notify(source.gateway, source.connection)
