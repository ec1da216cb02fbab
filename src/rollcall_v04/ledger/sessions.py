"""Gateways, connections and sessions: who is there, and whether it is one process or two."""

from bisect import bisect_right
from collections.abc import Iterable

from rollcall_v04.ledger.state import Chore, Connection, Gateway, Lapse, Source, State, Window, remember
from rollcall_v04.ledger.stays import has_reported
from rollcall_v04.ledger.world import World
from rollcall_v04.model.places import Place
from rollcall_v04.model.protocol.agent import Blinded, Declined
from rollcall_v04.model.protocol.gateway import Opened, Renew, Standing
from rollcall_v04.model.protocol.leases import RUN_OUT_S, Holders
from rollcall_v04.model.signed import MAX_HEARD_GENERATION

MAX_EXPIRED = 10_000
KEPT_WINDOWS = 8
MAX_CLONES = 8


def nonce_at(state: State, index: int) -> bytes:
    if not 0 < index <= state.index:
        return b""
    if index >= state.terms[-1][0]:
        return state.terms[-1][2]
    return state.terms[bisect_right(state.terms, index, key=lambda term: term[0]) - 1][2]


def renew(world: World, renewal: Renew) -> None:
    state = world.state
    world.effects.gateways.setdefault(renewal.gateway, {})
    known = renewal.gateway in state.gateways or not renewal.seen.index
    if renewal.gateway in state.expired or not known or nonce_at(state, renewal.seen.index) != renewal.seen.nonce:
        expire(world, renewal.gateway)
        return
    gateway = state.gateways.setdefault(renewal.gateway, Gateway())
    for number, item in renewal.behind:
        if item > gateway.items and (connection := gateway.connections.get(number)):
            set_quiet(world, connection, True)


def keep_leases(world: World, holders: Holders) -> None:
    state = world.state
    state.at = holders.at or state.at
    for name, gateway in sorted(state.gateways.items()):
        more_s = holders.elapsed_s + (holders.gap_s if gateway.silent_s else 0)
        gateway.silent_s = holders.silent_s.get(name, gateway.silent_s + more_s)
        if gateway.silent_s > RUN_OUT_S or (holders.names is not None and name not in holders.names):
            expire(world, name)


def expire(world: World, name: str) -> None:
    if gateway := world.state.gateways.get(name):
        # Newcomers first, so that none takes over a source only to be dropped in turn.
        for connection in [connection for connection in gateway.connections.values() if not connection.source]:
            close(world, connection)
        sources, contested, touch = world.state.sources, [], world.topology.touch_source
        for connection in gateway.connections.values():
            source = sources[connection.source]
            source.gateway, source.quiet = "", False
            if source.lapse:
                source.lapse.past = False
            source.session = source.sequence = source.baseline = 0
            touch(source)
            if source.host in world.newcomers:
                contested.append(source.host)
        for host in contested:
            _admit(world, host)
        del world.state.gateways[name]
    remember(world.state.expired, name, world.state.index, MAX_EXPIRED)
    world.effects.gateways[name] = {}


def open_connection(world: World, gateway: str, opened: Opened) -> None:
    state, hello = world.state, opened.hello
    connection = Connection(
        gateway, opened.connection, hello, opened.serial, by_machine=opened.by_machine, timed=opened.timed
    )
    connection.wary = opened.wary
    state.gateways[gateway].connections[opened.connection] = connection
    if opened.serial in state.revoked:
        world.effects.barred.append(hello.host)  # The gateway misses the notice if it is changing stores.
        return drop(world, connection, "its certificate is revoked", barred=True)
    _hear_of(state, hello.generation)
    for earlier in [c for c in world.newcomers.get(hello.host, ()) if c.hello.boot == hello.boot]:
        if earlier.hello.attempt >= hello.attempt:
            return drop(world, connection, "it has a newer connection")
        drop(world, earlier, "it has a newer connection")
    for source in world.topology.sources.get(hello.host, ()):
        if source.boot == hello.boot:
            if source.attempt >= hello.attempt:
                return drop(world, connection, "it has a newer connection")
            _seat(world, connection, source)
            break
    else:
        world.newcomers.setdefault(hello.host, []).append(connection)
    return _admit(world, hello.host)


def _hear_of(state: State, generation: int) -> None:
    state.highest_generation = max(state.highest_generation, min(generation, MAX_HEARD_GENERATION))


def _admit(world: World, host: str) -> None:
    """A new process inherits the rows of a silent one on its machine, and stands beside those on other machines.
    It and any that are not silent are challenged: if both answer, they are clones."""
    state = world.state
    for newcomer in sorted(world.newcomers.get(host, ()), key=lambda c: (c.challenge, c.gateway, c.number)):
        sources = world.topology.sources.get(host, [])
        silent = [source for source in sources if source.stage == "silent"]
        vacant = _vacancy(newcomer, silent, has_room=len(sources) < MAX_CLONES)
        rivals = [rival for source in sources if (rival := connection_of(state, source))]
        alike = newcomer.challenge > 0 and all(rival.challenge == newcomer.challenge for rival in rivals)
        proved = alike and newcomer.proved == newcomer.challenge and any(r.proved == r.challenge for r in rivals)
        if newcomer.quiet:
            continue
        if vacant:
            _seat(world, newcomer, vacant)
        elif len(silent) == len(sources) or (proved and len(sources) < MAX_CLONES):
            _seat(world, newcomer, _stand_in(world, silent[-1]) if silent else _new_source(world, host))
        elif not alike:  # Only answers to one challenge show that two processes ran at one time.
            for connection in (*world.newcomers[host], *rivals):
                connection.challenge = state.index
                world.notify(connection.gateway, connection.number)


def _vacancy(newcomer: Connection, silent: list[Source], has_room: bool) -> Source | None:
    """The source that it takes over. If that may be another machine's, see `displaced`."""
    if not (silent and newcomer.by_machine):
        return next(iter(silent), None)
    place = Place.parse(newcomer.hello.place)
    own = [source for source in silent if place.is_same_machine(Place.parse(source.place))]
    unplaced = [source for source in silent if not (place.kernel and Place.parse(source.place).kernel)]
    return next(iter(own + unplaced), None if has_room else silent[-1])


def _stand_in(world: World, silent: Source) -> Source:
    """It may have that one's disk, and so repeat its journal."""
    source = _new_source(world, silent.host)
    source.last_passage, source.last_numbered = silent.last_passage, silent.last_numbered
    world.state.map.stand_ins[source.id] = None
    return source


def _new_source(world: World, host: str) -> Source:
    """An agent that comes back from retirement repeats its journal, and what it had told before is no news."""
    state, peers = world.state, world.topology.sources.get(host)
    state.last_source += 1
    source = Source(state.last_source, host)
    for earlier in state.sources.values() if peers or has_reported(world, host) else ():
        if earlier.retired and earlier.host == host:
            source.last_passage = earlier.last_passage or source.last_passage
            source.last_numbered = earlier.last_numbered or source.last_numbered
    state.sources[source.id] = source
    world.topology.add_source(source)
    return source


def connection_of(state: State, source: Source) -> Connection | None:
    return state.gateways[source.gateway].connections[source.connection] if source.gateway else None


def _seat(world: World, connection: Connection, source: Source) -> None:
    state, host = world.state, source.host
    _stop_waiting(world, connection)
    if old := connection_of(state, source):
        hello = connection.hello
        if old.hello.boot != hello.boot and (old.hello.place != hello.place or not (hello.place or hello.generation)):
            source.usurped = state.index
        _forget(world, old, Standing(old.number, ended="a newer connection has replaced it"))
    if connection.by_machine and not source.last_report:
        source.place = connection.hello.place
    connection.source = source.id
    source.boot, source.attempt = connection.hello.boot, connection.hello.attempt
    source.gateway, source.connection, source.quiet = connection.gateway, connection.number, False
    if host in state.attested:
        state.attested[host] = False
    if state.map.retired.pop(host, None) or host not in world.topology.hosts:
        world.topology.locate(host)
    grant(world, source)


def grant(world: World, source: Source) -> None:
    """End the source's session, and start another if it is connected and the rebuild has been ordered."""
    state = world.state
    connection = connection_of(state, source)
    source.session = source.sequence = source.baseline = 0
    if source.lapse:
        source.lapse.past = bool(connection) and not state.ordered
    if connection and state.ordered:
        _begin_session(state, source, connection)
    world.changed(source)


def regrant(world: World, sources: Iterable[Source]) -> None:
    """End these sources' sessions at once. The next ones are granted in slices."""
    world.effects.everyone, waiting = True, []
    for source in sources:
        if source.gateway and not source.blind:
            if source.baseline:
                world.topology.touch_source(source)
            source.session = source.sequence = source.baseline = 0
            waiting.append(str(source.id))
    world.state.chores.append(Chore("grant", waiting))


def grant_waiting(world: World, ids: list[str]) -> list[str]:
    """One that has connected again meanwhile has its session already."""
    state = world.state
    for source in map(state.sources.__getitem__, map(int, ids)):
        if not source.gateway or source.session or source.blind:
            continue
        if source.lapse:
            world.topology.touch_source(source)
        _begin_session(state, source, state.gateways[source.gateway].connections[source.connection])
        world.notify(source.gateway, source.connection)
    return []


def _begin_session(state: State, source: Source, connection: Connection) -> None:
    source.session, source.proof = state.index, nonce_at(state, connection.hello.index)
    source.lapse = None


def _stop_waiting(world: World, connection: Connection) -> None:
    host = connection.hello.host
    if others := [other for other in world.newcomers.pop(host, ()) if other is not connection]:
        world.newcomers[host] = others


def _forget(world: World, connection: Connection, notice: Standing | None) -> None:
    del world.state.gateways[connection.gateway].connections[connection.number]
    if notice:
        world.effects.gateways.setdefault(connection.gateway, {})[connection.number] = notice


def close(world: World, connection: Connection, notice: Standing | None = None) -> None:
    if connection.number not in world.state.gateways[connection.gateway].connections:
        return
    _forget(world, connection, notice)
    _stop_waiting(world, connection)
    if source := world.state.sources.get(connection.source):
        source.gateway, source.quiet = "", False
        grant(world, source)
        _admit(world, source.host)


def drop(world: World, connection: Connection, why: str, barred: bool = False) -> None:
    close(world, connection, Standing(connection.number, ended=why, barred=barred))


def set_quiet(world: World, connection: Connection, quiet: bool) -> None:
    state = world.state
    connection.quiet = quiet
    if source := state.sources.get(connection.source):
        source.quiet = quiet
        if not quiet:
            source.resumed = source.called = state.index
            if source.host in state.attested:
                state.attested[source.host] = False
            state.round_wanted = state.index
        world.changed(source)
    _admit(world, connection.hello.host)


def prove(world: World, connection: Connection, challenge: int) -> None:
    connection.proved = max(connection.proved, min(challenge, connection.challenge))
    _admit(world, connection.hello.host)


def end_session(world: World, source: Source, message: Blinded | Declined) -> None:
    state = world.state
    if isinstance(message, Blinded):
        source.lapse = Lapse("blind", message.reason[:300] or "its scan failed")
    elif message.session == source.session:
        source.lapse = Lapse("declined", f"{message.code[:40]} (it remembers {message.generation})")
        _hear_of(state, message.generation)
        if (not message.unproven or _may_lack_a_receipt(world, source.host)) and _knows_better(state, source, message):
            state.rolled_back = source.host
    else:
        return
    source.session = source.sequence = source.baseline = 0
    world.changed(source)


def begin_receipts(world: World, secret: bytes) -> None:
    state = world.state
    if state.signed and not state.secret:
        state.secret, state.receipts_from = secret, state.index
        call(world, None)


def _may_lack_a_receipt(world: World, host: str) -> bool:
    """It has not answered since the secret began. The store may be a copy from before that, with another secret."""
    since = world.state.receipts_from
    return since > 0 and all(source.round < since for source in world.topology.sources.get(host, ()))


def _knows_better(state: State, source: Source, declined: Declined) -> bool:
    """It remembers more of this store than the store does, or has gone on from this generation to a later one."""
    if declined.code == "continuity" and declined.generation == state.generation:
        return True
    obeyed = source.obeys and source.last_report is not None and source.last_report.generation == state.generation
    return bool(state.signed) and declined.generation > state.generation and (declined.code == "continuity" or obeyed)


def mark_overdue(world: World, ids: list[int]) -> None:
    """One that has caught up since the leader looked is called again, and is back with its answer."""
    state = world.state
    for source in filter(None, map(state.sources.get, ids)):
        if source.gateway:
            source.overdue, source.called = True, state.index
            world.changed(source)


def answer(world: World, sources: Iterable[Source], called: int) -> None:
    """They have scanned since this call, and the ledger holds all that they saw."""
    state, answered, host_of = world.state, world.topology.answered, world.topology.host_of
    of_everyone, counts = called <= state.round, state.reports_count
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


def call(world: World, hosts: list[str] | None) -> None:
    """Call a round, numbered by the current index, of these hosts or of everyone."""
    if hosts is None:
        world.state.round, world.effects.everyone = world.state.index, True
    for host in hosts or ():
        for source in world.topology.sources.get(host, ()):
            source.called = world.state.index
            world.notify(source.gateway, source.connection)
