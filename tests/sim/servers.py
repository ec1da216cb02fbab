"""The production log, store, front and gateway, driven as their processes drive them."""

import io
from collections import deque

from rollcall.gateway.core import effects
from rollcall.gateway.core.core import GatewayCore
from rollcall.model.protocol import log
from rollcall.model.protocol.agent import Welcome
from rollcall.model.protocol.gateway import Renew
from rollcall.replica.control.inbox import Inbox
from rollcall.replica.control.node import Node
from rollcall.replica.facts.rows.compaction import Compaction
from rollcall.replica.formats import snapshot
from rollcall.replica.front.core import Front
from tests.log.fakes import LogMachine
from tests.sim.agents import KEY
from tests.sim.wires import Process, answers, join

TICK_S = 0.1


class Replica(LogMachine):
    def __init__(self, sim, number, size, tuning):
        super().__init__(number, size, sim.replicas, sim.network, tuning, self._new_store)
        self.sim, self.name = sim, number
        self.spoiled = ""  # How its disk was, until it has rejoined.
        self.copies = []
        self._last_store = None
        self.store_stalled_until = self.bulk_stalled_until = 0.0  # The rules thread alone, or the path of batches.

    def kill(self, power_loss=False, reset=True):
        self.store.stop(silently=not reset)
        super().kill(power_loss, reset)

    def restart_store(self):
        self.node.store_lost()
        self.store = self._new_store(self)

    def to_client(self, client, message):
        self.store.from_lane(client, message)

    def _new_store(self, _):
        if self._last_store:
            self._last_store.stop()
        self._last_store = Store(self)
        return self._last_store

    def _tick(self):
        if self.spoiled and self.node.member.current:
            self.spoiled = ""
        self.node.tick(self.clock.now)
        self.store.tick()
        self._later(TICK_S, self._tick)


class Store(Process):
    """With its front, which hangs up on its gateways whenever the store ends."""

    def __init__(self, replica):
        self.replica = replica
        paused_until = replica.paused_until
        super().__init__(replica.sim, replica.number)
        self.paused_until = paused_until
        self.node = Node(replica.number, self.random)
        self.life, self.history = object(), self.sim.promises.history
        self._ends = {}
        self._due = False
        self._snapshot_at = self.random.randint(1, self.sim.snapshot_every)
        self._inbox, self._bulk = Inbox(), deque()
        self.front, self._lane = Front(), next(self.sim.ids)
        replica.from_store(log.Subscribe(0))
        replica._later(0, replica.node.from_client, self._lane, log.Join())

    @property
    def paused_until(self):
        return self.replica.paused_until

    @paused_until.setter
    def paused_until(self, when):
        self.replica.paused_until = when

    def stop(self, silently=False):
        self.life = None
        for end in self._ends.values():
            end.close(silently)

    def accept(self, end):
        end.tag = next(self.sim.ids)
        self._ends[end.tag] = end

    def hear(self, end, message):
        if message is None:
            del self._ends[end.tag]
            self.node.on_gateway_closed(end.tag)
            self.front.on_gateway_closed(end.tag)
        else:
            self.front.on_gateway(end.tag, message, self.wall)

    def from_lane(self, client, message):
        if client == self._lane:
            self.front.on_log(message, self.wall)
            self.flush()

    def receive(self, message):
        """From its log."""
        if isinstance(message, log.IndexIs | log.LogStatus):
            self.node.on_log(message)
        else:
            self._inbox.put(message)
        self.flush()

    def _take_in(self, message):
        if isinstance(message, log.Restore):
            self.sim.counts["restores"] += 1
            padded = self.replica.folder.read(message.path, 0, 1 << 30)
            self.node.restore(snapshot.read(io.BytesIO(padded[: padded.rindex(b"scratch-")])))
            self.sim.promises.answers.compare(self.node.world, always=True)
        else:
            self.node.on_log(message)
            self.sim.promises.applied(self.node.world, message.entries)

    def flush(self):
        if not self._due:
            self._due = True
            self.replica._later(0, self._advance)

    @property
    def _stalled(self):
        return self.clock.now < self.replica.store_stalled_until

    def tick(self):
        if self._stalled:
            return self._advance()
        world = self.node.world
        if 0.03 <= (draw := self.random.random()) < 0.1:
            world.judge(3)
        if draw < 0.03:
            world.judge()
            self.node.compacting = self.node.compacting or (world.claims.notes.forgotten and Compaction(world.claims))
        if self.node.compacting and not all(self.node.compact() for _ in range(8)):
            self.sim.counts["compactions"] += 1
        if world.state.index >= self._snapshot_at and not self.replica.folder.full:
            self._take_snapshot(world)
        self._advance()

    def _take_snapshot(self, world):
        self.sim.counts["snapshots"] += 1
        self._snapshot_at = world.state.index + self.random.randint(1, self.sim.snapshot_every)
        file, path = io.BytesIO(), f"scratch-{next(self.sim.ids)}.part"
        snapshot.write(world, file)
        # Sets of text come out in the order of the process's hashes, so pad: the size must depend on the seed alone.
        self.replica.folder.put(path, (file.getvalue() + path.encode()).ljust(self.sim.snapshot_bytes, b"\0"))
        self.replica.from_store(log.Compact(world.state.index, path))

    def _advance(self):
        self._due, node = False, self.node
        if not self.life:
            return
        if not self._stalled:
            self._run_rules()
        front = self.front
        self._bulk += _taken(front.to_log)
        proposals = _taken(self._bulk) if self.clock.now >= self.replica.bulk_stalled_until else []
        for message in _taken(front.to_leader) + proposals:
            self.replica.node.from_client(self._lane, message)
        for link, message in _taken(front.to_gateways) + _taken(node.to_gateways):
            if end := self._ends.get(link):
                end.send(message)

    def _run_rules(self):
        """A turn takes only some of what waits, so reads and feeds see the ledger between any two entries."""
        node = self.node
        for link, message in _taken(self.front.to_store):
            if link in self._ends:
                node.on_gateway(link, message)
        room = self.random.choice([1, 3, 1000])
        while self._inbox.due and (room := room - 1) >= 0:
            self._take_in(self._inbox.take())
        node.advance(self.steady, self.wall)
        for message in _taken(node.to_log):
            self.replica.node.from_store(message)
        if self._inbox.due:
            self.flush()


def _taken(items):
    taken = list(items)
    items.clear()
    return taken


class Gateway(Process):
    def __init__(self, sim, number):
        super().__init__(sim, f"g{number}")
        size = len(sim.replicas)
        self.stores = [str((number + n) % size) for n in range(size)]
        self.core, self.uplinks, self.peers = None, [], {}  # Uplinks: for batches, and for renewals.

    def start(self):
        self.life, self.paused_until, self._dial, self._working = object(), 0.0, None, False
        self.core = GatewayCore(self.stores, KEY.public_key(), self.random, self.steady)
        self.later(0, self._tick)

    def kill(self, silently=False):
        for end in (*self.uplinks, *self.peers.values()):
            end.close(silently)
        self.life, self.core, self.uplinks, self.peers, self.paused_until = None, None, [], {}, 0.0

    def accept(self, end, host):
        end.tag = next(self.sim.ids)
        self.peers[end.tag] = end
        self.core.agent_connected(end.tag, "agent", host, "1f", self.steady)
        self.flush()

    def hear(self, end, message):
        if end in self.uplinks and message is None:
            self._leave()
            self.core.store_lost(self.steady)
        elif end in self.uplinks:
            self._history = end.other.owner.history
            self.core.from_store(message, self.steady)
        elif message is None:
            del self.peers[end.tag]
            self.core.agent_lost(end.tag)
        else:
            self.core.from_agent(end.tag, message, self.steady)
        self._perform()

    def flush(self):
        self._perform()
        if self.core.has_work and not self._working:
            self._working = True
            self.later(self.sim.batch_s * self.random.random(), self._work)

    def _work(self):
        self._working = False
        self.core.work(self.steady)

    def _tick(self):
        self.core.tick(self.steady)
        self.later(2 * TICK_S, self._tick)

    def _perform(self):
        for effect in self.core.take_effects():
            match effect:
                case effects.Tell(peer, message) if peer in self.peers:
                    if isinstance(message, Welcome):
                        self.peers[peer].other.gateway_id = self.core.uplink.id
                        self.peers[peer].other.history = self._history
                    self.peers[peer].send(message)
                case effects.Submit(message) if self.uplinks:
                    self.uplinks[isinstance(message, Renew)].send(message)
                case effects.Drop(peer) if peer in self.peers:
                    self.peers.pop(peer).close()
                case effects.DialStore(address):
                    self._leave()
                    self._dial = effect
                    self.later(0.003, self._connect, effect, self.sim.replicas[int(address)])
                case effects.ProbeStore(address):
                    self.later(0.003, self._probe, self.sim.replicas[int(address)])
                case effects.Knock(address):
                    self.later(0.003, self._knock, address)

    def _leave(self):
        for end in _taken(self.uplinks):
            end.close()

    def _connect(self, dial, replica):
        if dial is not self._dial:
            return
        if not answers(self, replica):
            self.later(0.3, self._connect, dial, replica)
        elif not replica.store:
            self.core.store_lost(self.steady)
        else:
            for near, far in (join(self, replica.store) for _ in range(2)):
                self.uplinks.append(near)
                replica.store.accept(far)
            self.core.store_connected(self.steady)

    def _probe(self, replica):
        leader = self.sim.leader()
        sound = replica.store and leader and replica.number not in leader.node.raft.leading.pace.slow
        if sound and replica.node.status().serving and answers(self, replica):
            self.core.probed(self.steady)

    def _knock(self, address):
        if not self.sim.network.cut & {(self.name, int(address)), (int(address), self.name)}:
            self.core.knock_answered(address)
