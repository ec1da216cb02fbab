"""A seeded clock, network and disk, and a machine that runs the production log node and storage on them."""

import errno
import heapq
import itertools
from collections import Counter, defaultdict, deque
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field

from rollcall.replica.log import members_file, storage
from rollcall.replica.log.core.member import Diverged
from rollcall.replica.log.core.messages import lane_of
from rollcall.replica.log.core.node import Node
from rollcall.replica.log.frames import HEADER_BYTES, Damaged

_SHARE_SECONDS = 0.002


class Clock:
    def __init__(self):
        self.now = 0.0
        self.after_each_step = lambda: None
        self._events = []
        self._order = itertools.count()

    def after(self, seconds, action, *arguments):
        self.at(self.now + seconds, action, *arguments)

    def at(self, time, action, *arguments):
        heapq.heappush(self._events, (time, next(self._order), action, arguments))

    def run(self, seconds, until=lambda: False):
        """Returns whether `until` came true in time."""
        end = self.now + seconds
        while self._events and self._events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
            self.after_each_step()
            if until():
                return True
        self.now = end
        return False


class Network:
    """Carries calls between named ends. Each lane keeps its order, but for the share `late` of its messages."""

    def __init__(self, clock, random):
        self.clock, self.random = clock, random
        self.cut = set()  # (from, to)
        self.loss = self.duplication = self.late = 0.0
        self.withheld = set()  # (to, a kind of the log's messages)
        self.bytes_per_s = {}  # By end, each way. Only entries and payloads weigh anything.
        self.sent_bytes = Counter()  # By end.
        self.has_reordered = False
        self._free_at = {}
        self._carrying = defaultdict(deque)  # By lane: the weight that is left of each message, and how it goes on.

    def send(self, source, target, deliver, message, lane=0, weight=0):
        self.sent_bytes[source] += weight
        key = source, target, lane
        if key in self._carrying or (weight and self.bytes_per_s.keys() & {source, target}):
            if not self._carrying:
                self.clock.after(_SHARE_SECONDS, self._share_links)
            self._carrying[key].append([weight, (source, target, deliver, message, lane)])
        else:
            self._carry(source, target, deliver, message, lane)

    def _share_links(self):
        """The lanes that are busy at one end share its rate equally, as TCP's connections do."""
        busy = [Counter(key[side] for key in self._carrying) for side in (0, 1)]
        for key, queue in list(self._carrying.items()):
            shares = [self.bytes_per_s.get(end, 1e12) / users[end] for end, users in zip(key[:2], busy, strict=True)]
            allowance = min(shares) * _SHARE_SECONDS
            while queue and queue[0][0] <= allowance:
                allowance -= queue[0][0]
                self._carry(*queue.popleft()[1])
            if queue:
                queue[0][0] -= allowance
            else:
                del self._carrying[key]
        if self._carrying:
            self.clock.after(_SHARE_SECONDS, self._share_links)

    def _carry(self, source, target, deliver, message, lane):
        random = self.random
        if (source, target) in self.cut or random.random() < self.loss:
            return
        for _ in range(1 + (random.random() < self.duplication)):
            delay = random.uniform(0.0002, 0.004)
            if random.random() < self.late:
                self.has_reordered = True
                delay += random.choice([0.02, 0.3, 4]) * random.random()
            else:
                delay = max(delay, self._free_at.get((source, target, lane), 0) - self.clock.now + 1e-6)
                self._free_at[source, target, lane] = self.clock.now + delay
            self.clock.after(delay, deliver, message)

    def isolate(self, end, others):
        self.cut |= {pair for other in others if other != end for pair in [(end, other), (other, end)]}

    def heal(self):
        self.cut, self.withheld, self.bytes_per_s = set(), set(), {}
        self.loss = self.duplication = self.late = 0.0


class PowerCut(Exception):
    pass


@dataclass
class File:
    data: bytearray = field(default_factory=bytearray)
    synced: bytes = b""


class FakeFolder:
    """A `rollcall.replica.log.folder.Folder` in memory. A path is just a name."""

    def __init__(self):
        self.files = {}
        self.full = False
        self.fuse = None  # The number of changes left before the power fails.
        self.times_set_aside = 0
        self._synced_names = {}
        self._renames = []  # Unsynced (old name, new name, file); either name may be None.

    def check(self):
        pass

    def names(self):
        return sorted(self.files)

    def path(self, name):
        return name

    def size(self, name):
        return len(self._file(name).data)

    def read(self, name, offset, size):
        return bytes(self._file(name).data[offset : offset + size])

    def warm(self, name):
        pass

    def write(self, name, offset, parts):
        self._burn()
        if name not in self.files:
            self._rename(None, name, File())
        data, new = self.files[name].data, b"".join(parts)
        if self.full:
            new = new[: len(new) * 2 // 3]
        data.extend(bytes(max(0, offset - len(data))))
        data[offset : offset + len(new)] = new
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")

    def truncate(self, name, size):
        self._burn()
        del self._file(name).data[size:]

    def sync(self, name):
        self._burn()
        self._file(name).synced = bytes(self.files[name].data)

    def sync_names(self):
        self._burn()
        self._synced_names, self._renames = dict(self.files), []

    def take(self, path, name):
        self._burn()
        self._rename(path, name, self._file(path))

    def remove(self, name):
        self._burn()
        self._rename(name, None, None)

    def set_aside(self):
        self.files, self._synced_names, self._renames = {}, {}, []
        self.times_set_aside += 1
        return "aside"

    def put(self, name, data):
        """A synced file, as the store writes one."""
        self._rename(None, name, File(bytearray(data), bytes(data)))

    def lose_power(self, random):
        """Each unsynced change of a name may or may not last. Unsynced bytes are kept, lost, cut short or holed."""
        renames, self.files = self._renames, self._synced_names
        self._renames = []
        for old, new, file in renames:
            if random.random() < 0.5:
                self._rename(old, new, file)
        for file in self.files.values():
            file.synced = _torn(file.synced, bytes(file.data), random)
            file.data = bytearray(file.synced)
        self.fuse = None
        self.sync_names()

    def flip_a_bit(self, random):
        if files := [file for file in self.files.values() if file.data]:
            file = random.choice(files)
            file.data[random.randrange(len(file.data))] ^= 1 << random.randrange(8)
            file.synced = bytes(file.data)

    def copy(self):
        twin = type(self)()
        for name, file in deepcopy(self.files).items():
            twin.put(name, file.data)
        twin.sync_names()
        return twin

    def _file(self, name):
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, name)
        return self.files[name]

    def _rename(self, old, new, file):
        self.files.pop(old, None)
        if new:
            self.files[new] = file
        self._renames.append((old, new, file))

    def _burn(self):
        if self.fuse is not None:
            self.fuse -= 1
            if self.fuse < 0:
                raise PowerCut


def _torn(synced, written, random):
    head = synced[:HEADER_BYTES]
    if len(head) == HEADER_BYTES <= len(written) and not written.startswith(head):  # A mark lies within one sector.
        marks = head, written[:HEADER_BYTES]
        return random.choice(marks) + _torn(synced[HEADER_BYTES:], written[HEADER_BYTES:], random)
    if synced == written or not written.startswith(synced):
        return random.choice([synced, written])
    start, end = sorted(random.randint(len(synced), len(written)) for _ in range(2))
    return random.choice([synced, written, written[:end], written[:start] + bytes(end - start) + written[end:]])


class LogMachine:
    """Does what `replica.log.process` does. `machines` is the shared list of all replicas, this one among them.
    `size` is how many the cluster began with.

    `new_store(machine)` is called at each start, and returns an object with `receive(message)`. It answers through
    `from_store`, beginning with `Subscribe`, and writes its snapshots with `folder.put`.
    """

    def __init__(self, number, size, machines, network, tuning, new_store):
        self.number, self.size, self.machines = number, size, machines
        self.network, self.clock, self.random = network, network.clock, network.random
        self.tuning, self.new_store = tuning, new_store
        self.folder = FakeFolder()
        self.outside = FakeFolder()  # As the credentials' folder.
        if number < size:
            storage.create(self.folder, number, size, "simulated")
        self.node = self.store = None
        self.disk_seconds, self.outside_hangs = 0.003, False
        self.paused_until, self._held = 0.0, deque()
        # Without `has_marker`, every kill stands for a reboot.
        self.has_marker, self.marker = False, b""

    def open(self):
        return storage.Storage(self.folder, self.number, self.size, self.tuning, self.outside)

    def start(self):
        self.storage = self.open()
        self._boot()

    def kill(self, power_loss=False, reset=True):
        """With `reset`, peers see its connections close."""
        self.folder.fuse = self.outside.fuse = self.random.randrange(6)
        with suppress(PowerCut, OSError, Damaged):
            while self._jobs:
                self.storage.perform(self._jobs)
        with suppress(PowerCut, OSError):
            while self._outside_jobs and not self.outside_hangs:
                members_file.perform(self.outside, self._outside_jobs)
        self.folder.fuse = self.outside.fuse = None
        if power_loss:
            self.folder.lose_power(self.random)
            self.outside.lose_power(self.random)
            self.marker = b""
        self.node = self.store = None
        self.paused_until, self._held = 0.0, deque()
        for other in self.machines if reset else ():
            if other is not self:
                self.network.send(self.number, other.number, other.peer_lost, self.number)

    def from_store(self, message):
        self._later(0, self.node.from_store, message)

    def from_client(self, client, message):
        self._later(0, self.node.from_client, client, message)

    def from_peer(self, envelope):
        if self.node:
            self._step(self.node, self.node.from_peer, envelope)

    def peer_lost(self, number):
        if self.node:
            self._step(self.node, self.node.peer_lost, number)

    def _boot(self):
        self.node = Node(self.storage.open(), self.random, self.storage.snapshots.path_of, self.tuning)
        self.node.member.is_intact, self.marker = self.has_marker and self.marker == self.node.member.promises, b""
        self._jobs, self._outside_jobs = deque(), deque()
        self._disk_busy = self._flush_due = False
        self.store = self.new_store(self)
        self._later(0, self._tick)

    def _later(self, seconds, action, *arguments):
        self.clock.after(seconds, self._step, self.node, action, *arguments)

    def _step(self, node, action, *arguments):
        if node is not self.node:
            return
        if self.clock.now < self.paused_until or self._held:
            self._held.append((node, action, arguments))
            return self.clock.at(max(self.paused_until, self.clock.now), self._release)
        self._run(action, *arguments)

    def _release(self):
        """In the order of arrival, even if pauses overlap."""
        if self.clock.now < self.paused_until:
            return self.clock.at(self.paused_until, self._release)
        if self._held:
            node, action, arguments = self._held.popleft()
            if node is self.node:
                self._run(action, *arguments)

    def _run(self, action, *arguments):
        try:
            action(*arguments)
        except (Damaged, Diverged) as error:
            self.storage.set_aside(str(error))
            return self._boot()
        if not self._flush_due and action != self._flush:
            self._flush_due = True
            self._later(self.random.choice([0, 0, 0.001]), self._flush)

    def _tick(self):
        self.node.tick(self.clock.now)
        self._later(0.04, self._tick)

    def _flush(self):
        self._flush_due = False
        ready = self.node.ready()
        self.marker = ready.promises
        for envelope in ready.to_peers:
            deliver, body = self.machines[envelope.to].from_peer, envelope.body
            if (envelope.to, type(body)) not in self.network.withheld:
                weight = sum(len(getattr(part, "data", b"")) for part in getattr(body, "records", [body]))
                self.network.send(self.number, envelope.to, deliver, envelope, lane_of(body), weight)
        for message in ready.to_store:
            self.store.receive(message)
        for client, message in ready.to_clients:
            self.to_client(client, message)
        for adoption in ready.adoptions:
            self._later(self.random.uniform(0, 0.1), self._adopt, adoption)
        if ready.outside_jobs and not self._outside_jobs:
            self._later(self.disk_seconds * self.random.uniform(0.2, 1.8), self._work_outside)
        self._outside_jobs.extend(ready.outside_jobs)
        self._jobs.extend(ready.jobs)
        if self._jobs and not self._disk_busy:
            self._disk_busy = True
            self._later(0.2 if self.folder.full else self.disk_seconds * self.random.uniform(0.2, 1.8), self._work)

    def _work(self):
        self._disk_busy = False
        try:
            results = self.storage.perform(self._jobs)
        except OSError as error:
            if not storage.can_wait(error):
                raise
            self.node.disk_failed(error.strerror)
        else:
            self.node.disk_finished(results)

    def _work_outside(self):
        outside = self.node.member.outside
        try:
            if not self.outside_hangs:
                outside.finish(members_file.perform(self.outside, self._outside_jobs))
        except members_file.Unwritable as error:
            outside.fail(error.strerror)
        if self._outside_jobs:
            self._later(0.2 if self.outside_hangs or outside.trouble else self.disk_seconds, self._work_outside)

    def _adopt(self, adoption):
        self.node.adopted(self.storage.snapshots.adopt(adoption))
