"""One replica's store. The driver passes in messages and the time, calls `advance`, and sends what collects in
`to_log` and `to_gateways`. Callers get their answers through callbacks."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain
from random import Random

from msgspec.structs import replace

from rollcall.model.protocol import gateway, log
from rollcall.model.protocol.agent import Held
from rollcall.model.requests import Provision
from rollcall.model.views import Expiry
from rollcall.replica.control.admission import Admission
from rollcall.replica.control.follow import follow
from rollcall.replica.decide.planner import Planner
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.facts import Effects
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.compaction import Compaction
from rollcall.replica.ledger import prefetch
from rollcall.replica.rules.grants import made
from rollcall.replica.rules.world import World

ASK_AGAIN_S = 0.3
ASK_BESIDE_S = 0.003  # A new read waits no longer for the answer to an earlier question, which is of no use to it.
NO_QUORUM_S = 1.5  # A read waits this long for a quorum: enough for an election.
READ_S = 10.0  # And this long for the ledger to catch up.
PROPOSE_AGAIN_S = 1.0
PROGRESS_EVERY_S = 0.5  # A store says how far it has applied, even if none of that was a gateway's business.

Done = Callable[[bool], None]  # False: no answer in time.


@dataclass(slots=True)
class _Read:
    done: Done
    since: float
    ask: int  # The first `AskIndex` sent after it began.
    index: int | None = None


@dataclass(slots=True)
class _Write:
    data: bytes
    done: list[Done]
    deadline: float
    taken: Callable[[], bool]  # Whether the ledger has it in hand, though not finished.
    again_at: float = 0


@dataclass(slots=True)
class _Attached:
    gateway: str
    after: int
    whole: bool = True
    index: int = 0
    fed_at: float = 0


class Node:
    def __init__(self, replica: int, random: Random) -> None:
        self.world = World()
        self.status = log.LogStatus(replica, "rejoining", 0, None, False, "its log process to start")
        self.to_log: list[log.FromStore] = []
        self.to_gateways: list[tuple[int, gateway.ToGateway]] = []
        self.applied_bytes = 0  # The driver resets this when it takes a snapshot.
        self.compacting: Compaction | None = None  # The driver begins it.
        self.expiring: tuple[Expiry, ...] = ()  # The first certificate of each role.
        self.lacks_revocations = False  # After a restore. It serves nobody until the ledger has them again.
        self._random = random
        self._planner: Planner | None = None
        self._links: dict[int, _Attached] = {}
        self._expiries: dict[int, list[Expiry]] = {}  # By link.
        self._reads: list[_Read] = []
        self._asked, self._answered, self._asked_at = 0, 0, 0.0
        self._writes: dict[str, _Write] = {}
        self.admission = Admission(self._writes)
        self._swept_at, self._last_part_at = 0.0, -PROPOSE_AGAIN_S

    def on_log(self, message: log.Committed | log.IndexIs | log.LogStatus) -> None:
        if isinstance(message, log.Committed):
            for entry in message.entries:
                prefetch.expect(self.world, entry)
            for entry in message.entries:
                if entry.index == self.world.state.index + 1:
                    follow(self.world, entry)
                    self.applied_bytes += len(entry.data) + 64
            if self.to_log and isinstance(self.to_log[-1], log.Applied):
                self.to_log.pop()
            self.to_log.append(log.Applied(self.world.state.index))
        elif isinstance(message, log.IndexIs):
            self._answered = max(self._answered, message.id)
            for read in self._reads:
                if read.index is None and read.ask <= message.id:
                    read.index = message.index
        elif message != self.status and replace(message, presence=self.status.presence) == self.status:
            self.status = message  # A follower came or went, which loses no proposal.
        else:
            self.status, self._planner, self._asked_at, self._swept_at = message, None, 0.0, 0.0
            for write in self._writes.values():
                write.again_at = 0

    def restore(self, world: World) -> None:
        """Answers `Restore`, with the snapshot loaded."""
        self.world, self._planner, self.applied_bytes = world, None, 0
        self.compacting = None
        for link in self._links.values():
            link.whole = True
        self.to_log.append(log.Applied(world.state.index))

    def on_gateway(self, link: int, message: gateway.ToStore) -> None:
        if isinstance(message, gateway.Attach):
            self._links[link] = _Attached(message.gateway, message.after)
        elif isinstance(message, gateway.Expiring):
            self._note_expiries(link, message.certificates)
        elif isinstance(message, gateway.Fetch):
            self._fetch(link, message)

    def on_gateway_closed(self, link: int) -> None:
        self._links.pop(link, None)
        self._note_expiries(link, [])

    def _note_expiries(self, link: int, certificates: list[Expiry]) -> None:
        before = self._expiries.pop(link, [])
        if certificates:
            self._expiries[link] = certificates
        if certificates != before:
            latest_first = sorted(chain(*self._expiries.values()), key=lambda each: (each.at, each.name), reverse=True)
            self.expiring = tuple({each.role: each for each in latest_first}.values())

    def compact(self) -> bool:
        """One step of `compacting`. Returns whether it goes on."""
        if self.compacting and not self.compacting.step() and not self.world.expected:
            self.world.claims.adopt(self.compacting)
            self.compacting = None
        return bool(self.compacting)

    def propose(self, entry: entries.Entry, wall: float, urgent: bool = False) -> None:
        self.to_log.append(log.Propose(entries.encode(entry, wall), urgent))

    def ask(self, request: Provision, who: str) -> entries.Ask:
        """The entry to `write` for a provision."""
        choice = Placement(self._random, self.admission.is_busy).choose(self.world, request)
        found = made.unsaved(self.world, request)
        return entries.Ask(request, who, choice, max(self.world.state.index, 1), found=found)

    def read(self, done: Done, now: float) -> None:
        """Calls back once `world` holds everything that was committed before now."""
        self._reads.append(_Read(done, now, self._asked + 1))

    def write(
        self,
        id: str,
        entry: entries.Entry,
        done: Done,
        *,
        now: float,
        wall: float,
        deadline: float,
        taken: Callable[[], bool] = lambda: False,
    ) -> None:
        """Proposes the entry until the ledger has finished with `id`, and then calls back."""
        if write := self._writes.get(id):
            write.done.append(done)
            write.deadline = deadline
        else:
            write = self._writes[id] = _Write(entries.encode(entry, wall), [done], deadline, taken)
            self._send(write, now)

    def watch(self, id: str, done: Done, deadline: float) -> None:
        """Like `write`, for an entry that another process proposes."""
        write = self._writes.setdefault(id, _Write(b"", [], deadline, taken=lambda: True))
        write.done.append(done)
        write.deadline = deadline

    @property
    def reads_due(self) -> bool:
        """Whether a read has all the entries that it needs."""
        index = self._reads[0].index if self._reads else None  # The oldest needs the fewest.
        return index is not None and index <= self.world.state.index

    def advance(self, now: float, wall: float) -> None:
        """Call after each lot of input, and every 20 ms or so."""
        effects, self.world.effects = self.world.effects, Effects()
        self._feed(effects, now)
        for id in effects.finished:
            for done in write.done if (write := self._writes.pop(id, None)) else ():
                done(True)
        if now >= self._swept_at + 0.1:
            self._sweep_writes(now)
        if self.world.cover.behind:  # Any question would do all of this in one step.
            self.world.cover.prepare()
        if self.world.cover.behind:
            return
        if self._reads:
            self._serve_reads(now)
        self.admission.watch(self.world, now)
        status, last_part = self.status, parts.last_part(self.world.state)
        is_indexed = last_part and self.world.backup.can_finish()  # Asking also starts the last step.
        if status.role == "leader" and status.serving and self.world.state.term == status.term:
            if last_part and is_indexed and now > self._last_part_at + PROPOSE_AGAIN_S:
                self._last_part_at = now
                self.propose(last_part, wall, urgent=True)
            self._planner = self._planner or Planner(self._random, now, self.admission.is_busy)
            for entry in self._planner.plan(self.world, now):
                self.propose(entry, wall, urgent=True)

    @property
    def _serves(self) -> bool:
        return self.status.serving and not self.lacks_revocations

    def _send(self, write: _Write, now: float) -> None:
        if self.lacks_revocations:
            return
        write.again_at = now + PROPOSE_AGAIN_S * (1 if len(write.data) < 10_000 else 8)
        self.to_log.append(log.Propose(write.data))

    def _sweep_writes(self, now: float) -> None:
        self._swept_at = now
        for id, write in list(self._writes.items()):
            if now > write.deadline:
                del self._writes[id]
                for done in write.done:
                    done(False)
            elif now >= write.again_at and self.status.serving and not write.taken():
                self._send(write, now)

    def _serve_reads(self, now: float) -> None:
        reads, self._reads = self._reads, []
        for read in reads:
            if read.index is not None and read.index <= self.world.state.index:
                read.done(True)
            elif now > read.since + (NO_QUORUM_S if read.index is None else READ_S):
                read.done(False)
            else:
                self._reads.append(read)
        if not self._serves or not any(read.index is None for read in self._reads):
            return
        pause_s = ASK_BESIDE_S if self._reads[-1].ask > self._asked else ASK_AGAIN_S
        if self._answered == self._asked or now > self._asked_at + pause_s:
            self._asked, self._asked_at = self._asked + 1, now
            self.to_log.append(log.AskIndex(self._asked))

    def _feed(self, effects: Effects, now: float) -> None:
        state = self.world.state
        for link, attached in self._links.items():
            changes = effects.gateways.get(attached.gateway)
            idle = state.index == attached.index or now < attached.fed_at + PROGRESS_EVERY_S
            if changes is None and not effects.everyone and not attached.whole and idle:
                continue
            known, expired = state.fleet.gateways.get(attached.gateway), attached.gateway in state.fleet.expired
            if not expired and (not known or state.index < attached.after or not self._serves):
                attached.whole = True
                continue
            standings = {number: notice for number, notice in (changes or {}).items() if notice}
            connections = known.connections if known else {}
            for number in connections if attached.whole else changes or ():
                if connection := connections.get(number):
                    standings[number] = sessions.standing(state, connection)
            probed, sequence = (known.probed, known.sequence) if known else (0, 0)
            position = sessions.position(state)
            feed = gateway.Feed(
                attached.gateway, position, state.term, state.epoch.signed, probed, sequence, state.fleet.round,
                list(standings.values()), attached.whole, expired, len(state.fleet.gateways), state.epoch.secret,
                sync_from=state.history.sync_from, reread=state.fleet.reread,
            )  # fmt: skip
            self.to_gateways.append((link, feed))
            attached.whole, attached.index, attached.fed_at = False, state.index, now

    def _fetch(self, link: int, fetch: gateway.Fetch) -> None:
        state = self.world.state
        known = state.fleet.gateways.get(self._links[link].gateway) if link in self._links else None
        connection = known.connections.get(fetch.connection) if known else None
        if connection and (source := state.fleet.sources.get(connection.source)) and source.session == fetch.session:
            held = Held(source.session, source.digest, renaming.as_agent_has_them(self.world, source))
            self.to_gateways.append((link, gateway.Fetched(fetch.connection, held)))
