"""Gateways, connections and sessions: who is there, and whether it is one process or two."""

from bisect import bisect_right

from rollcall_v04.model.signed import MAX_HEARD_GENERATION
from rollcall_v04.v03.ledger.state import Connection, Gateway, Source, State, remember
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.protocol.agent import Blinded, Declined
from rollcall_v04.v03.protocol.gateway import Opened, Renew, Standing

MAX_EXPIRED = 10_000
MAX_CLONES = 8


def nonce_at(state: State, index: int) -> bytes:
    if not 0 < index <= state.index:
        return b""
    return state.terms[bisect_right(state.terms, index, key=lambda term: term[0]) - 1][2]


def renew(world: World, renewal: Renew) -> None:
    state = world.state
    world.effects.gateways.setdefault(renewal.gateway, {})
    known = renewal.gateway in state.gateways or not renewal.seen.index
    if renewal.gateway in state.expired or not known or nonce_at(state, renewal.seen.index) != renewal.seen.nonce:
        expire(world, renewal.gateway)
    else:
        gateway = state.gateways.setdefault(renewal.gateway, Gateway())
        gateway.renewed = max(gateway.renewed, renewal.number)


def expire(world: World, name: str) -> None:
    if gateway := world.state.gateways.get(name):
        # Newcomers first, so that none takes over a source only to be dropped in turn.
        for connection in sorted(gateway.connections.values(), key=lambda connection: connection.source):
            close(world, connection)
        del world.state.gateways[name]
    remember(world.state.expired, name, world.state.index, MAX_EXPIRED)
    world.effects.gateways[name] = {}


def open_connection(world: World, gateway: str, opened: Opened) -> None:
    state, hello = world.state, opened.hello
    connection = Connection(gateway, opened.connection, hello, opened.serial)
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
    """A new process inherits a silent one's rows. Otherwise both are challenged: if both answer, they are clones."""
    state = world.state
    for newcomer in sorted(world.newcomers.get(host, ()), key=lambda c: (c.challenge, c.gateway, c.number)):
        sources = world.topology.sources.get(host, [])
        vacant = next((source for source in sources if not source.gateway or source.quiet), None)
        rivals = [rival for source in sources if (rival := connection_of(state, source))]
        alike = newcomer.challenge > 0 and all(rival.challenge == newcomer.challenge for rival in rivals)
        proved = alike and newcomer.proved == newcomer.challenge and any(r.proved == r.challenge for r in rivals)
        if newcomer.quiet:
            continue
        if vacant:
            _seat(world, newcomer, vacant)
        elif not sources or (proved and len(sources) < MAX_CLONES):
            state.last_source += 1
            source = state.sources[state.last_source] = Source(state.last_source, host)
            world.topology.sources.setdefault(host, []).append(source)
            _seat(world, newcomer, source)
        elif not alike:  # Only answers to one challenge show that two processes ran at one time.
            for connection in (*world.newcomers[host], *rivals):
                connection.challenge = state.index
                world.notify(connection.gateway, connection.number)


def connection_of(state: State, source: Source) -> Connection | None:
    return state.gateways[source.gateway].connections[source.connection] if source.gateway else None


def _seat(world: World, connection: Connection, source: Source) -> None:
    state, host = world.state, source.host
    _stop_waiting(world, connection)
    if old := connection_of(state, source):
        _forget(world, old, Standing(old.number, ended="a newer connection has replaced it"))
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
    note_process(state, source)
    source.sees_again = bool(connection) and not state.ordered
    if connection and state.ordered:
        source.session, source.proof = state.index, nonce_at(state, connection.hello.index)
        source.trouble, source.trouble_kind = "", ""
    world.changed(source)


def note_process(state: State, source: Source) -> None:
    if not state.first_rules and (not source.remembers or source.remembers[:2] != (source.boot, state.generation)):
        source.remembers = source.boot, state.generation, state.index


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
        source.trouble, source.trouble_kind = message.reason[:300] or "its scan failed", "blind"
        source.sees_again = False
    elif message.session == source.session:
        source.trouble, source.trouble_kind = f"{message.code[:40]} (it remembers {message.generation})", "declined"
        _hear_of(state, message.generation)
        if message.code == "continuity" and message.generation == state.generation:
            state.rolled_back = source.host
    else:
        return
    source.session = source.sequence = source.baseline = 0
    world.changed(source)


def answer(world: World, source: Source, called: int) -> None:
    """The source has scanned since this call, and the ledger holds all that it saw."""
    if source.baseline and source.session < called <= max(world.state.round, source.called):
        source.round = max(source.round, called)
        source.counted |= source.covered
        world.topology.touch(source.host)


def call(world: World, hosts: list[str] | None) -> None:
    """Call a round, numbered by the current index, of these hosts or of everyone."""
    if hosts is None:
        world.state.round, world.effects.everyone = world.state.index, True
    for host in hosts or ():
        for source in world.topology.sources.get(host, ()):
            source.called = world.state.index
            world.notify(source.gateway, source.connection)
