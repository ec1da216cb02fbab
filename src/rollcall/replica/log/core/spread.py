"""Moving payloads between replicas. Each says what it holds, and asks for what it lacks; nothing is sent unasked.

So the receiver sets the pace, and takes a payload once however many offer it. While a proposer's link keeps up,
everyone takes its payloads from it. When it does not, or when it proposes most of the bulk, each takes a different
one first, and they swap the rest.
"""

from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice
from statistics import median_high

from rollcall.replica.log.core.member import NEVER, Member
from rollcall.replica.log.core.messages import Have, Payload, Ref, Served, Want
from rollcall.replica.log.core.pool import Known

_LOOK_AHEAD = 256  # Payloads considered at once, which bounds the work of a replica that is far behind.
_FIRST_GUESS = 0.01  # Seconds for an eighth of the most credit.
_HALF_LIFE = 1.0  # Seconds, of what is remembered of a source's speed.


@dataclass(slots=True)
class _Source:
    asked: dict[bytes, tuple[Known, int]] = field(default_factory=dict)  # Each with the number of its `Want`.
    asked_bytes: int = 0
    wants: int = 0
    new: list[bytes] = field(default_factory=list)
    got_bytes: float = 0.0
    waited: float = 0.0
    answered_at: float = 0.0  # Or when it last owed nothing.
    failed_at: float = NEVER  # When it was last given up on.


class Spread:
    def __init__(self, member: Member) -> None:
        self._member, self._pool = member, member.pool
        self._sources = {number: _Source() for number in member.peers}
        self.round_trips = dict.fromkeys(member.peers, 0.0)  # In seconds, with nothing queued. The driver sets them.
        self._ticked_at = member.now

    def coming(self, ref: Ref) -> bool:
        """Whether a payload that the log waits for can still be had. If so it is fetched first."""
        self._pool.need(ref)
        return any(map(self._member.hears, self._pool.holders(ref)))

    def coming_to_follow(self, ref: Ref, leader: int) -> bool:
        """A follower has another way: if it refuses the entry, a leader that let go of the payload sends it whole."""
        return self.coming(ref) and any(n == leader or self._delivers(n) for n in self._pool.holders(ref))

    def tick(self) -> None:
        now = self._member.now
        passed, self._ticked_at = now - self._ticked_at, now
        self._pool.let_go(self._member.store.applied, len(self._sources))
        fading = 0.5 ** (passed / _HALF_LIFE)
        for source in self._sources.values():
            source.got_bytes *= fading
            source.waited = source.waited * fading + passed * bool(source.asked)
            if not source.asked:
                source.answered_at = now

    def heartbeat(self) -> None:
        """An empty `Want` is answered behind all the others, which shows what was lost and repeats nothing else."""
        member, sources = self._member, self._sources.values()
        together = sum(s.got_bytes for s in sources) / max([_FIRST_GUESS, *(s.waited for s in sources)])
        member.pull_rate = max([together, *(s.got_bytes / max(s.waited, _FIRST_GUESS) for s in sources)])
        self._pool.expire(member.now)
        self._pool.changed = True
        for number, source in self._sources.items():
            if not member.hears(number):
                self._release(source, list(source.asked))
            elif not self._is_lively(number):
                others = (digest for digest, (known, _) in source.asked.items() if known.holders - {number})
                self._release(source, list(others))
            elif source.asked:
                if self._is_overdue(source):
                    source.failed_at = member.now
                    elsewhere = [d for d, (known, _) in source.asked.items() if any(map(self._delivers, known.holders))]
                    self._release(source, elsewhere)
                member.send(number, Want(source.wants, []))

    def part_with(self, number: int) -> None:
        """That replica has restarted."""
        self._release(self._sources[number], list(self._sources[number].asked))
        self._pool.part_with(number)

    def follow_peers(self) -> None:
        """The members have changed."""
        peers = self._member.peers
        for number in self._sources.keys() - peers.keys():
            self.part_with(number)
        self._sources = {number: self._sources.get(number) or _Source() for number in peers}
        self.round_trips = {number: self.round_trips.get(number, 0.0) for number in peers}

    def receive(self, sender: int, body: Have | Want | Payload | Served) -> None:
        pool, source, now = self._pool, self._sources[sender], self._member.now
        match body:
            case Have():
                for holding in body.holdings:
                    pool.hear(sender, holding, now)
            case Want():
                self._serve(sender, body)
            case Payload():
                source.answered_at = now
                source.got_bytes += len(body.data)
                self._release(source, [body.digest])
                pool.receive(body.digest, body.data, now)
            case Served():
                source.answered_at = now
                for digest in body.lacking:
                    pool.lacks(sender, digest)
                self._release(source, [digest for digest, (_, want) in source.asked.items() if want <= body.number])

    def flush(self) -> None:
        member, pool = self._member, self._pool
        if pool.news:
            member.broadcast(Have(pool.news))
            pool.news = []
        if pool.changed and (pool.wanted or pool.needed):
            self._choose()
            for number, source in self._sources.items():
                if source.new:
                    source.wants += 1
                    member.send(number, Want(source.wants, source.new))
                    source.new = []
        pool.changed = False

    def _serve(self, asker: int, want: Want) -> None:
        lacking = []
        for digest in want.digests:
            self._pool.lacks(asker, digest)
            if (known := self._pool.known.get(digest)) and known.data is not None:
                self._member.send(asker, Payload(digest, known.data))
            else:
                lacking.append(digest)
        if lacking or not want.digests:
            self._member.send(asker, Served(want.number, lacking))

    def _release(self, source: _Source, digests: list[bytes]) -> None:
        for digest in digests:
            if digest in source.asked:
                known, _ = source.asked.pop(digest)
                known.asked = False
                source.asked_bytes -= known.size
                self._pool.changed = True

    def _choose(self) -> None:
        sources = self._sources
        rates = {number: self._rate(source) for number, source in sources.items() if self._is_lively(number)}
        usual = median_high([rate for number, rate in rates.items() if sources[number].waited > _FIRST_GUESS] or [0])
        credit = {number: self._credit(number, rate, usual) for number, rate in rates.items()}
        free = {number for number in rates if sources[number].asked_bytes < credit[number]}
        sound = {number for number in rates if self._delivers(number)}
        for known in self._choices(free):
            able = known.holders & sound or known.holders & rates.keys()
            if not (holders := sorted(able - {self._spared(known, sound)})):
                continue
            number = min(holders, key=lambda n: (sources[n].asked_bytes + known.size) / rates[n])
            if number in free:  # Otherwise waiting for the busy one is quicker.
                source = sources[number]
                source.asked[known.digest], known.asked = (known, source.wants + 1), True
                source.asked_bytes += known.size
                source.new.append(known.digest)
                if source.asked_bytes >= credit[number]:
                    free.remove(number)

    def _choices(self, free: set[int]) -> Iterator[Known]:
        """Those that a source with credit left holds. The ones that are another replica's turn come last."""
        pool, later = self._pool, []
        for known in chain(islice(pool.needed, _LOOK_AHEAD), islice(pool.wanted, _LOOK_AHEAD * pool.has_room)):
            if not free:
                return
            if not known.asked and not free.isdisjoint(known.holders):
                if len(known.holders) > 1 or known.turn in (None, self._member.id):
                    yield known
                else:
                    later.append(known)
        yield from (known for known in later if not known.asked and not free.isdisjoint(known.holders))

    def _spared(self, known: Known, lively: Container[int]) -> int | None:
        passed_on = len(known.holders) > 1 if known.turn is None else known.turn in lively
        return known.spared if passed_on and self._member.now < known.spared_until else None

    def _is_lively(self, number: int) -> bool:
        """A replica that misses a few heartbeats is not waited for if another will do."""
        return self._member.hears(number, self._member.tuning.quiet)

    def _is_overdue(self, source: _Source) -> bool:
        """Its heartbeats show neither that it hears requests, nor that anything large gets through."""
        tuning = self._member.tuning
        allowed_s = tuning.silence + source.asked_bytes / tuning.least_bytes_per_s
        return self._member.now > source.answered_at + allowed_s

    def _delivers(self, number: int) -> bool:
        """One that does not is asked only for what no other holds."""
        member, hello = self._member, self._member.peers[number].hello
        deaf = hello is not None and member.id in hello.unheard
        failed = member.now < self._sources[number].failed_at + member.tuning.slow_lasts
        return self._is_lively(number) and not deaf and not failed

    def _credit(self, number: int, rate: float, usual: float) -> float:
        """What the path holds, and a queue that lasts through pauses. Only a source far slower than most gets less.

        If all are slow, the cause is a queue that others fill, and asking for less would only give way to them.
        """
        tuning = self._member.tuning
        queue = tuning.pull_bytes / 4
        if rate * tuning.slower < usual:
            queue = min(queue, rate * tuning.pull_for)
        return min(tuning.pull_bytes, 1.5 * rate * self.round_trips[number] + queue)

    def _rate(self, source: _Source) -> float:
        """Bytes a second. One that has not been tried lately is taken to be quick."""
        tuning = self._member.tuning
        return (source.got_bytes + tuning.pull_bytes / 8) / (source.waited + _FIRST_GUESS)
