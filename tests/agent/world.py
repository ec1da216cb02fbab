"""Real agent and gateway state machines joined in memory, on a clock that the test moves."""

from collections import deque
from dataclasses import dataclass, field
from itertools import count
from random import Random

from rollcall.agent.core import effects as agent
from rollcall.agent.core.core import AgentCore
from rollcall.agent.core.freshness import Freshness
from rollcall.common.net.link import frame
from rollcall.gateway.core import effects as gateway
from rollcall.gateway.core.core import TICK_S, GatewayCore
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.protocol.agent import SLOT_BYTES
from rollcall.model.protocol.gateway import Feed, Renewed
from tests.agent.fakes import OPERATOR, TODAY, Machine, Store


@dataclass
class Wire:
    agent: "AgentNode"
    link: int
    gateway: "GatewayNode"
    peer: int
    limit: int = SLOT_BYTES
    up: deque = field(default_factory=deque)  # (due, message); None closes.
    down: deque = field(default_factory=deque)


class AgentNode:
    def __init__(self, world, host, machine, memory, addresses):
        self.world, self.host, self.machine, self.disk, self.addresses = world, host, machine, memory, addresses
        self.cut, self.late_s = set(), 0.0  # The links that are cut.
        self.holding, self.held = (), deque()  # Kinds of effect that do not finish yet.
        self.disk_error = ""
        self.kernel, self.enrolled_at, self.in_kernel = "", 0.0, None
        self.performed, self.wires = [], {}
        self.restart()

    def restart(self):
        for wire in self.wires.values():
            wire.up.append((0, None))
        self.wires, self.dials, self.machine.told = {}, {}, None
        self.held.clear()
        seed = next(self.world.numbers)
        self.core = AgentCore(self.host, f"boot-{seed}", self.disk, OPERATOR.public_key(), Random(seed), self.world.now)
        self.core.fence.freshness = Freshness(self.kernel, self.enrolled_at)
        self.core.fence.recall_from_kernel(self.in_kernel)
        self.core.add_link(self.addresses, self.world.now)

    def sent(self, kind, link=0):
        return [e.message for e in self.did(agent.Send) if e.link == link and isinstance(e.message, kind)]

    def did(self, kind):
        return [effect for effect in self.performed if isinstance(effect, kind)]

    def verdict(self, order_id):
        """The latest one: "" if it was accepted, else the code of the refusal."""
        judged = [each for each in self.did(agent.Judged) if each.order.id == order_id][-1]
        return "" if judged.accepted else judged.reason.partition(":")[0]

    def hear(self, message, link=0):
        self.core.received(link, message, self.world.now)
        self.world.settle()

    def release(self):
        self.holding = ()
        while self.held:
            self.finish(self.held.popleft())
        self.world.settle()

    def tick(self):
        if self.core.wake_at <= self.world.time:
            self.core.tick(self.world.now)
            if self.machine.stale():
                self.core.machine_changed(self.world.now)
        if not self.machine.stale():
            self.core.machine_unchanged(0, self.world.now)

    def pump(self):
        effects = self.core.take_effects()
        self.performed += effects
        for effect in effects:
            if isinstance(effect, self.holding):
                self.held.append(effect)
            else:
                self.finish(effect)
        dials = [self.dials.pop(link) for link in list(self.dials) if link not in self.cut]
        for dial in dials:
            self.connect(dial)
        return effects or dials

    def finish(self, effect):
        now = self.world.now
        match effect:
            case agent.Dial():
                self.dials[effect.link] = effect
            case agent.StopDialling(link):
                self.dials.pop(link, None)
            case agent.HangUp(link) if link in self.wires:
                self.wires.pop(link).up.append((0, None))
            case agent.Send(link, message) if link in self.wires:
                self.wires[link].up.append((now.steady + self.late_s, message))
            case agent.Save(memory):
                self.disk = self.disk if self.disk_error else memory
                self.core.saved(now, self.disk_error)
            case agent.Look():
                try:
                    self.core.scanned(self.machine.scan(), now)
                except Blind as error:
                    self.core.scan_failed(str(error), now)
            case agent.Act(action, rows):
                try:
                    self.machine.act(action, rows)
                except (ActionFailed, TimeoutError) as error:
                    self.core.acted(now, str(error), certain=isinstance(error, ActionFailed))
                else:
                    self.core.acted(now)

    def connect(self, dial):
        target = self.world.gateways.get(dial.address)
        if target is None or not target.core.accepting or target.paused:
            self.core.dial_failed(dial.link, self.world.now, stalled=bool(target and target.paused))
            return
        self.finish(agent.HangUp(dial.link, ""))
        peer = next(self.world.numbers)
        wire = self.wires[dial.link] = target.wires[peer] = Wire(self, dial.link, target, peer)
        self.world.wires.append(wire)
        target.core.agent_connected(peer, "agent", self.host, "1f", self.world.time)
        self.core.connected(dial.link, dial.address, self.world.now)


class GatewayNode:
    def __init__(self, world, stores):
        self.world, self.core = (
            world,
            GatewayCore(stores, OPERATOR.public_key(), Random(next(world.numbers)), world.time),
        )
        self.wires, self.performed = {}, []
        self.address, self.inbox, self.fed = None, deque(), None
        self.paused = False
        self.loses = lambda message: False

    def did(self, kind):
        return [effect for effect in self.performed if isinstance(effect, kind)]

    def told(self, kind):
        return [effect.message for effect in self.did(gateway.Tell) if isinstance(effect.message, kind)]

    def submitted(self, kind):
        return [effect.message for effect in self.did(gateway.Submit) if isinstance(effect.message, kind)]

    def pump(self):
        core, time = self.core, self.world.time
        heard = bool(self.inbox)
        while self.inbox:
            core.from_store(self.inbox.popleft(), time)
        if worked := core.has_work:
            core.work(time)
        effects = core.take_effects()
        self.performed += effects
        for effect in effects:
            self.finish(effect)
        return effects or heard or worked

    def finish(self, effect):
        world = self.world
        match effect:
            case gateway.Tell(peer, message) if peer in self.wires:
                self.wires[peer].down.append(message)
            case gateway.Limit(peer, max_bytes):
                self.wires[peer].limit = max_bytes
            case gateway.Drop(peer) if peer in self.wires:
                self.wires.pop(peer).down.append(None)
            case gateway.DialStore(address):
                self.address, self.fed = address, None
                self.inbox.clear()
                if address not in world.silent:
                    self.core.store_connected(world.time)
            case gateway.ProbeStore(address, renew) if address not in world.silent:
                if any(isinstance(each, Renewed) and not each.slow for each in world.stores[address].handle(renew)):
                    self.core.probed(world.time)
            case gateway.Knock(address) if address not in world.silent:
                self.core.knock_answered(address)
            case gateway.Submit(message) if self.address not in world.silent and not self.loses(message):
                self.inbox += world.stores[self.address].handle(message)

    def feed(self, feed: Feed):
        if self.address not in self.world.silent and (feed.standings or feed.position != self.fed):
            self.fed = feed.position
            self.inbox.append(feed)


class World:
    """One store with replicas "a" and "b", and a gateway "gw"."""

    def __init__(self, store=None):
        self.time, self.unix_offset = 0.0, TODAY
        self.numbers = count(1)
        self.store = store or Store()
        self.stores, self.silent = {"a": self.store, "b": self.store}, set()
        self.agents, self.wires = [], []
        self.gateways = {}
        self.gateway = self.add_gateway("gw")

    @property
    def now(self):
        return agent.Now(self.time, self.time + self.unix_offset)

    def add_gateway(self, name, store=None):
        if store:
            self.stores[name] = store
        node = self.gateways[name] = GatewayNode(self, [name] if store else ["a", "b"])
        return node

    def add_agent(self, *contents, host="hv", memory=None, addresses=("gw",), machine=None):
        self.agents.append(AgentNode(self, host, machine or Machine(host, *contents), memory, list(addresses)))
        return self.agents[-1]

    def run(self, seconds=0.2):
        self.settle()
        for _ in range(round(seconds / TICK_S)):
            self.time += TICK_S
            for store in dict.fromkeys(self.stores.values()):
                store.tick(self.time)
            for node in self.gateways.values():
                if not node.paused:
                    node.core.tick(self.time)
            for node in self.agents:
                node.tick()
            self.settle()

    def settle(self):
        for _ in range(10_000):
            self._send_feeds()
            nodes = [*self.agents, *(node for node in self.gateways.values() if not node.paused)]
            moved = [bool(node.pump()) for node in nodes] + [self._carry(wire) for wire in self.wires]
            if not any(moved):
                return
        raise AssertionError("the state machines never come to rest")

    def _send_feeds(self):
        for store in dict.fromkeys(self.stores.values()):
            feeds = store.feeds()
            for node in self.gateways.values():
                if self.stores.get(node.address) is store and node.core.uplink.id in feeds:
                    node.feed(feeds[node.core.uplink.id])

    def _carry(self, wire):
        node, target = wire.agent, wire.gateway
        if wire.link in node.cut:
            return False
        if wire.down:
            message = wire.down.popleft()
            if node.wires.get(wire.link) is wire and message is None:
                del node.wires[wire.link]
                node.core.disconnected(wire.link, self.now)
            elif node.wires.get(wire.link) is wire:
                node.core.received(wire.link, message, self.now)
            return True
        if wire.up and wire.up[0][0] <= self.time and not target.paused:
            if (message := wire.up.popleft()[1]) is None:
                target.wires.pop(wire.peer, None)
                target.core.agent_lost(wire.peer)
            else:
                assert len(frame(message)) - 5 <= wire.limit
                target.core.from_agent(wire.peer, message, self.time)
            return True
        return False
