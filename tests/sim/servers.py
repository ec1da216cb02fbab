"""The production log, store and gateway, driven as their processes drive them."""

import io

from rollcall.core.gateway import effects
from rollcall.core.gateway.core import GatewayCore
from rollcall.core.ledger import snapshot
from rollcall.core.store.node import Node
from rollcall.protocol import log
from rollcall.protocol.agent import Welcome
from tests.log.fakes import LogMachine
from tests.sim.wires import Process, answers, join

TICK_S = 0.1


class Replica(LogMachine):
    def __init__(self, sim, number, size, tuning):
        super().__init__(number, size, sim.replicas, sim.network, tuning, self._new_store)
        self.sim, self.name = sim, number
        self.spoiled = ""  # How its disk was, until it has rejoined.
        self.copies = []
        self._last_store = None

    def kill(self, power_loss=False, reset=True):
        self.store.stop(silently=not reset)
        super().kill(power_loss, reset)

    def restart_store(self):
        self.node.store_lost()
        self.store = self._new_store(self)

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
    def __init__(self, replica):
        self.replica = replica
        paused_until = replica.paused_until
        super().__init__(replica.sim, replica.number)
        self.paused_until = paused_until
        self.node = Node(replica.number, len(self.sim.replicas), self.random)
        self.life, self.era = object(), self.sim.promises.era
        self._ends = {}
        self._due = False
        self._snapshot_at = self.random.randint(1, self.sim.snapshot_every)
        replica.from_store(log.Subscribe(0))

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
        else:
            self.node.on_gateway(end.tag, message, self.wall)

    def receive(self, message):
        """From its log."""
        if isinstance(message, log.Restore):
            self.sim.counts["restores"] += 1
            self.node.restore(snapshot.read(io.BytesIO(self.replica.folder.read(message.path, 0, 1 << 30))))
            self.sim.promises.compare(self.node.world, always=True)
        else:
            self.node.on_log(message)
            if isinstance(message, log.Committed):
                self.sim.promises.applied(self.node.world, message.entries)
        self.flush()

    def flush(self):
        if not self._due:
            self._due = True
            self.replica._later(0, self._advance)

    def tick(self):
        world = self.node.world
        if self.random.random() < 0.03:
            world.catch_up()
            if world.claims.notes.forgotten:
                self.sim.counts["compactions"] += 1
                world.claims.compact()
        if world.state.index >= self._snapshot_at and not self.replica.folder.full:
            self._take_snapshot(world)
        self._advance()

    def _take_snapshot(self, world):
        self.sim.counts["snapshots"] += 1
        self._snapshot_at = world.state.index + self.random.randint(1, self.sim.snapshot_every)
        file, path = io.BytesIO(), f"scratch-{next(self.sim.ids)}.part"
        snapshot.write(world, file)
        # Sets of text come out in the order of the process's hashes, so pad: the size must depend on the seed alone.
        self.replica.folder.put(path, file.getvalue().ljust(self.sim.snapshot_bytes, b"\0"))
        self.replica.from_store(log.Compact(world.state.index, path))

    def _advance(self):
        self._due, node = False, self.node
        if not self.life:
            return
        node.advance(self.steady, self.wall)
        to_log, to_gateways, node.to_log, node.to_gateways = node.to_log, node.to_gateways, [], []
        for message in to_log:
            self.replica.node.from_store(message)
        for link, message in to_gateways:
            if end := self._ends.get(link):
                end.send(message)


class Gateway(Process):
    def __init__(self, sim, number):
        super().__init__(sim, f"g{number}")
        size = len(sim.replicas)
        self.stores = [str((number + n) % size) for n in range(size)]
        self.core, self.uplink, self.peers = None, None, {}

    def start(self):
        self.life, self.paused_until, self._dial, self._working = object(), 0.0, None, False
        self.core = GatewayCore(self.stores, self.random, self.steady)
        self.later(0, self._tick)

    def kill(self, silently=False):
        for end in filter(None, (self.uplink, *self.peers.values())):
            end.close(silently)
        self.life, self.core, self.uplink, self.peers, self.paused_until = None, None, None, {}, 0.0

    def accept(self, end, host):
        end.tag = next(self.sim.ids)
        self.peers[end.tag] = end
        self.core.agent_connected(end.tag, "agent", host, "1f", self.steady)
        self.flush()

    def hear(self, end, message):
        if end is self.uplink and message is None:
            self.uplink = None
            self.core.store_lost(self.steady)
        elif end is self.uplink:
            self._era = end.other.owner.era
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
                        self.peers[peer].other.era = self._era
                    self.peers[peer].send(message)
                case effects.Submit(message) if self.uplink:
                    self.uplink.send(message)
                case effects.Drop(peer) if peer in self.peers:
                    self.peers.pop(peer).close()
                case effects.DialStore(address):
                    if self.uplink:
                        self.uplink.close()
                    self.uplink, self._dial = None, effect
                    self.later(0.003, self._connect, effect, self.sim.replicas[int(address)])
                case effects.ProbeStore(address):
                    self.later(0.003, self._probe, self.sim.replicas[int(address)])
                case effects.Knock(address):
                    self.later(0.003, self._knock, address)

    def _connect(self, dial, replica):
        if dial is not self._dial:
            return
        if not answers(self, replica):
            self.later(0.3, self._connect, dial, replica)
        elif not replica.store:
            self.core.store_lost(self.steady)
        else:
            self.uplink, far = join(self, replica.store)
            replica.store.accept(far)
            self.core.store_connected(self.steady)

    def _probe(self, replica):
        if replica.store and answers(self, replica):
            self.core.probed(self.steady)

    def _knock(self, address):
        if not self.sim.network.cut & {(self.name, int(address)), (int(address), self.name)}:
            self.core.knock_answered(address)
