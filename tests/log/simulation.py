"""The log alone under seeded faults. `python -m tests.log.simulation FIRST COUNT` runs many seeds."""

import hashlib
import itertools
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

from rollcall.model.protocol.log import (
    HEAD_BYTES,
    Applied,
    AskIndex,
    Committed,
    Compact,
    IndexIs,
    Propose,
    Released,
    Restore,
    Subscribe,
)
from rollcall.replica.control.inbox import Inbox
from rollcall.replica.log.core.messages import Have, Payload, Served, Standing, Want
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.core.waiting import OVERRIDE
from tests.log.fakes import Clock, FakeFolder, LogMachine, Network

# Tiny sizes, so that every window fills and every cache misses.
TUNING = Tuning(
    batch_bytes=400,
    read_bytes=1000,
    payload_bytes=100,
    pull_bytes=700,
    pool_bytes=3000,
    kept_bytes=1500,
    spare_bytes=300,
    known_payloads=60,
    ordering_bytes=1200,
    window_bytes=1500,
    unsynced_bytes=4000,
    kept_for=1.0,
    known_for=8.0,
    store_window_bytes=1500,
    backlog_bytes=8000,
    cache_bytes=1500,
    idle_cache_bytes=300,
    trailing_bytes=600,
    catch_up_bytes=5000,
    segment_bytes=900,
)


class Violation(Exception):
    pass


class Store:
    """Its state is a hash of all entries so far. It checks what it is told against what any store was ever told."""

    def __init__(self, cluster, machine):
        self.cluster, self.machine = cluster, machine
        self.index, self.state = 0, bytes(16)
        self.reads, self._inbox = {}, Inbox()
        self.answered = 0
        self.status = None
        self.compact_at = cluster.compact_every
        machine.from_store(Subscribe(0))

    def read(self):
        read = next(self.cluster.ids)
        self.reads[read] = len(self.cluster.entries)
        self.machine.from_store(AskIndex(read))

    def receive(self, message):
        if isinstance(message, Committed | Restore | Released):
            self._inbox.put(message)
        else:
            self.take(message)
        while self._inbox.due:
            self.take(self._inbox.take())

    def take(self, message):
        if isinstance(message, Committed):
            for entry in message.entries:
                self._apply(entry)
            self.machine.from_store(Applied(self.index))
        elif isinstance(message, Restore):
            data = self.machine.folder.read(message.path, 0, 1 << 20)
            self.index, self.state = message.index, data[:16]
            if data != self.cluster.states[self.index] * 70:
                raise Violation(f"the snapshot at {self.index} is wrong")
            self.cluster.counts["restores"] += 1
            self.machine.from_store(Applied(self.index))
        elif isinstance(message, IndexIs):
            self.answered += 1
            if message.index < (known := self.reads.pop(message.id)):
                raise Violation(f"a read got index {message.index} after {known} was acknowledged")
        else:
            self.status = message

    def _apply(self, entry):
        cluster = self.cluster
        if entry.index != self.index + 1:
            raise Violation(f"entry {entry.index} followed {self.index}")
        self.index, self.state = entry.index, hashlib.md5(self.state + repr(entry).encode()).digest()
        if entry.index > len(cluster.entries):
            cluster.entries.append(entry)
            cluster.states.append(self.state)
            cluster.data.add(entry.data)
            cluster.check_proposed(entry)
        if self.state != cluster.states[entry.index]:
            raise Violation(f"{entry} replaced {cluster.entries[entry.index - 1]}")
        if self.index >= self.compact_at:
            self.compact_at = self.index + cluster.random.randint(1, cluster.compact_every)
            path = f"scratch-{next(cluster.ids)}.part"
            self.machine.folder.put(path, self.state * 70)
            self.machine.from_store(Compact(self.index, path))


class Cluster:
    def __init__(self, size, seed=0, compact_every=10**9, tuning=TUNING):
        self.random, self.clock = Random(seed), Clock()
        self.network = Network(self.clock, self.random)
        self.size, self.compact_every = size, compact_every
        self.ids = itertools.count()
        self.counts = Counter()
        self.entries, self.states, self.data = [], [bytes(16)], set()
        self.proposed = {}  # Each proposal's stream, and its place in time.
        self.knows_every_proposal = False
        self._tails = [b""]
        self._ordered = {}  # By stream: the place of its last entry.
        self.bad = {}  # Replicas whose disk was spoiled, and how, until they rejoin.
        self._leaders = {}
        self._commits = [(0, 0)]  # By index: its stamp, and a term by which it was committed.
        self.machines = []
        for number in range(size):
            self.machines.append(LogMachine(number, size, self.machines, self.network, tuning, self._new_store))
        for machine in self.machines:
            machine.start()
        self.clock.after_each_step = self._check

    def _new_store(self, machine):
        return Store(self, machine)

    def up(self):
        return [machine for machine in self.machines if machine.node]

    def members(self):
        return self.machines

    def leader(self):
        leaders = [machine for machine in self.up() if machine.node.raft.leading]
        return max(leaders, key=lambda machine: machine.node.member.term, default=None)

    def serving(self):
        return all(machine.store.status and machine.store.status.serving for machine in self.up())

    def propose(self, machine, stream=""):
        """Some proposals repeat an earlier one's payload under another head, as retries do."""
        random, number = self.random, next(self.ids)
        size = random.choice([0, 0, 20, 150, 600, 600, None])
        self._tails.append(random.choice(self._tails[-20:]) if size is None else random.randbytes(size))
        data = b"%*d" % (HEAD_BYTES, number) + self._tails[-1]
        self.proposed[data] = (machine.number, stream), number
        machine.from_store(Propose(data, len(data) == HEAD_BYTES, stream))
        return data

    def check_proposed(self, entry):
        if entry.kind != "data" or not self.knows_every_proposal:
            return
        if entry.data not in self.proposed:
            raise Violation(f"nobody proposed {entry}")
        stream, number = self.proposed[entry.data]
        if number < self._ordered.get(stream, 0) and not self.network.has_reordered:
            raise Violation(f"{entry} came after a later proposal of its stream")
        self._ordered[stream] = number

    def commit(self, machine, seconds=1):
        data = self.propose(machine)
        return data if self.clock.run(seconds, lambda: data in self.data) else None

    def forget_after(self, index):
        """Accepts the loss that an override may cause."""
        del self.entries[index:], self.states[index + 1 :], self._commits[index + 1 :]
        self._leaders.clear()
        self.clock.after_each_step = lambda: None

    def _check(self):
        for machine in self.machines:
            if machine.node is None:
                continue
            member = machine.node.member
            if self.bad and member.current:
                self.bad.pop(machine.number, None)
            for index in range(len(self._commits), member.commit + 1):
                self._commits.append((member.log.stamp_at(index), member.term))
            if member.log.stamp_at(member.commit) != self._commits[member.commit][0]:
                raise Violation(f"replica {machine.number} committed another entry {member.commit}")
            if machine.node.raft.leading and self._leaders.get(member.term) != member.boot:
                self._check_new_leader(member)

    def _check_new_leader(self, member):
        if self._leaders.setdefault(member.term, member.boot) != member.boot:
            raise Violation(f"term {member.term} has two leaders")
        for index, (stamp, term) in enumerate(self._commits):
            if term < member.term and index >= member.log.base and member.log.stamp_at(index) != stamp:
                raise Violation(f"the leader of term {member.term} lacks committed entry {index}")


class Chaos:
    """Stays within the fault model: a minority of disks is bad at once, and at most one of them silently so."""

    sizes, cluster_type, rounds = (1, 3, 3, 3, 5, 5), Cluster, 25

    def __init__(self, seed):
        random = Random(f"shape {seed}")
        self.cluster = self.cluster_type(random.choice(self.sizes), seed, random.choice([5, 30, 10**9]))
        self.random, self.clock, self.network = self.cluster.random, self.cluster.clock, self.cluster.network
        self.copies = {machine.number: [machine.folder.copy()] for machine in self.cluster.machines}
        self.gap = random.choice([0.15, 0.5, 1.2])
        faults = [self.kill, self.kill_leader, self.black_out, self.isolate, self.cut_one_way, self.garble]
        faults += [self.pause, self.fill_disk, self.slow_disk, self.copy_disk, self.outrun]
        faults += [self.evict, self.withhold, self.throttle, self.kill_proposer]
        self.faults = [self.kill, self.network.heal, *random.sample(faults, random.randint(3, len(faults)))]
        self.calm = False
        self.cluster.knows_every_proposal = True

    def run(self):
        self.load()
        for _ in range(self.rounds):
            self.clock.run(self.random.expovariate(1 / self.gap))
            self.random.choice(self.faults)()
        self.calm = True
        self.recover()
        cluster = self.cluster
        return cluster.counts + Counter(entry.kind for entry in cluster.entries)

    def load(self):
        if up := self.cluster.up():
            for _ in range(self.random.choice([1, 1, 1, 6])):
                self.cluster.propose(self.random.choice(up), self.random.choice("ab"))
            self.random.choice(up).store.read()
        if not self.calm:
            self.clock.after(self.random.expovariate(12), self.load)

    def recover(self):
        cluster = self.cluster
        self.network.heal()
        for machine in cluster.machines:
            machine.folder.full, machine.disk_seconds = False, 0.003
            if machine.node is None:
                machine.start()
        self.clock.run(5)  # Late messages and pauses end.
        if not self.clock.run(15, cluster.serving):
            self.override_if_due()
        self.finish()

    def finish(self):
        cluster = self.cluster
        if not cluster.commit(self.random.choice(cluster.members()), 5):
            raise Violation("nothing commits although the faults have stopped")
        for machine in cluster.members():
            machine.store.answered = 0
            machine.store.read()
        stores = [machine.store for machine in cluster.members()]
        if not self.clock.run(5, lambda: all(s.index == len(cluster.entries) and s.answered for s in stores)):
            raise Violation("a store lags, or cannot read, although the faults have stopped")

    def may_need_an_override(self):
        """The voters, if nobody stayed up and too few disks are left for a cold start. Only that needs an operator."""
        cluster = self.cluster
        standings = [machine.node.member.standing for machine in cluster.machines]
        due = Standing.CURRENT not in standings and standings.count(Standing.EMPTY) == cluster.size // 2 > 0
        return cluster.machines if due else []

    def override_if_due(self):
        cluster, voters = self.cluster, self.may_need_an_override()
        if not voters or not all(OVERRIDE in machine.store.status.waiting_for for machine in voters):
            raise Violation(f"no recovery: {[machine.store.status for machine in cluster.machines]}")
        cluster.counts["overrides"] += 1
        self.random.choice(voters).node.override()
        if not self.clock.run(15, cluster.serving):
            raise Violation("the override did nothing")

    def anyone(self):
        leader = self.cluster.leader()
        return leader if leader and self.random.random() < 0.3 else self.random.choice(self.cluster.members())

    def kill(self, machine=None, power_loss=None):
        machine = machine or self.anyone()
        if machine.node:
            power_loss = power_loss or self.random.random() < 0.5
            machine.kill(power_loss, reset=not power_loss or self.random.random() < 0.3)
            self.clock.after(self.random.choice([0.002, 0.1, 1, 4]) * self.random.random(), self.restart, machine)

    def kill_leader(self):
        self.kill(self.cluster.leader())

    def black_out(self):
        for machine in self.cluster.machines:
            self.kill(machine, power_loss=True)

    def restart(self, machine):
        if machine.node or self.calm:
            return
        how = self.random.choice(["kept", "kept", "old", "old", "empty", "corrupt"])
        if how != "kept" and self.may_spoil(machine, how):
            self.spoil(machine, how)
        machine.start()

    def may_spoil(self, machine, how):
        return self._is_within_the_promise(set(range(self.cluster.size)) - {machine.number}, how)

    def _is_within_the_promise(self, other_voters, how):
        others = [way for number, way in self.cluster.bad.items() if number in other_voters]
        return len(others) < len(other_voters) // 2 and (how == "empty" or set(others) <= {"empty"})

    def spoil(self, machine, how):
        self.cluster.bad[machine.number] = how
        self.cluster.counts[how] += 1
        if how == "corrupt":
            machine.folder.flip_a_bit(self.random)
        else:
            machine.folder = self.random.choice(self.copies[machine.number]).copy() if how == "old" else FakeFolder()

    def copy_disk(self):
        machine = self.anyone()
        self.copies[machine.number].append(machine.folder.copy())

    def isolate(self):
        self.network.isolate(self.anyone().number, range(len(self.cluster.machines)))

    def outrun(self):
        """Lets a bare majority get ahead, then takes its leader and one more away."""
        if (leader := self.cluster.leader()) and self.cluster.size > 1:
            others = [machine for machine in self.cluster.members() if machine is not leader]
            others = self.random.sample(others, len(others))
            self.network.cut = {(leader.number, other.number) for other in others[: len(others) // 2]}
            self.cluster.commit(leader, 0.1)
            self.kill(leader)
            self.kill(others[-1])

    def cut_one_way(self):
        self.network.cut.add((self.anyone().number, self.anyone().number))

    def garble(self):
        network = self.network
        network.loss, network.duplication, network.late = (self.random.choice([0, 0.03, 0.25]) for _ in range(3))

    def pause(self):
        self.anyone().paused_until = self.clock.now + self.random.uniform(0, 4)

    def fill_disk(self):
        folder = self.anyone().folder
        folder.full = True
        self.clock.after(self.random.uniform(0, 3), setattr, folder, "full", False)

    def evict(self):
        for machine in self.cluster.up():
            pool, share = machine.node.member.pool, self.random.choice([0, 0.5, 1])
            for known in pool.known.values():
                if self.random.random() < share:
                    pool.drop(known)

    def withhold(self):
        """One kind of the messages that spread payloads stops arriving, at one replica or at all."""
        kind = self.random.choice([Have, Want, Payload, Served])
        self.network.withheld |= {
            (m.number, kind) for m in self.random.choice([[self.anyone()], self.cluster.machines])
        }

    def throttle(self):
        self.network.bytes_per_s[self.anyone().number] = self.random.choice([500, 5000])

    def kill_proposer(self):
        """Just as its payloads are on their way."""
        if (machine := self.anyone()).node:
            for _ in range(6):
                self.cluster.propose(machine)
            self.clock.run(self.random.uniform(0, 0.015))
            self.kill(machine)

    def slow_disk(self):
        self.anyone().disk_seconds = self.random.choice([0.003, 0.05, 0.5])


def run(seed, chaos=Chaos):
    try:
        return chaos(seed).run()
    except Exception as error:
        error.add_note(f"seed {seed}")
        raise


def _outcome(chaos, seed):
    try:
        return run(seed, chaos)
    except Exception as error:
        print(f"seed {seed}: {error!r}"[:600], flush=True)
        return Counter(failed=1)


def main(chaos):
    first, count = map(int, sys.argv[1:3])
    with ProcessPoolExecutor(int(sys.argv[3]) if sys.argv[3:] else None) as pool:
        totals = sum(pool.map(partial(_outcome, chaos), range(first, first + count), chunksize=5), Counter())
    print(f"{count} seeds: {dict(totals)}")
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main(Chaos)
