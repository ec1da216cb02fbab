"""The production agent on a simulated machine, and the old controllers that haunt it."""

from itertools import count
from math import inf

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.agent.core import effects
from rollcall.agent.core.core import AgentCore
from rollcall.agent.core.memory import Memory
from rollcall.agent.core.record import Record, recovered
from rollcall.agent.machines.machine import DUE_SHARE
from rollcall.drill.machine import effect as change_of
from rollcall.model.actions import UNDONE_BY
from rollcall.model.machine import UNCERTAIN, Scan
from rollcall.model.places import Place
from rollcall.model.protocol import agent as wire
from rollcall.model.signed import Generation, sign
from tests.sim.queues import Queue
from tests.sim.truth import flat, vm_rows
from tests.sim.wires import TODAY, Process, answers, join

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
FOLDERS = ("state", "credentials", "run")  # Each has a copy of the record of steps.
OLD_GENERATION = 9
OLD_SIGNED = sign(Generation(OLD_GENERATION, "old", TODAY - 30 * 86_400), KEY)
RESTORED, OBEYED = wire.Position(700, b"at the backup"), wire.Position(900, b"days later")
OLD_MEMORY = Memory(OLD_GENERATION, "old", OBEYED)


class Agent(Process):
    def __init__(self, sim, box, name=None):
        super().__init__(sim, name or box.host)
        self.box, self.host = box, box.host
        self.place = Place(kernel=self.name, folder="credentials", hardware=self.name)
        self.records = dict.fromkeys(FOLDERS, Record(""))
        self._names, self.queue = (f"{self.name}.{number}" for number in count()), Queue(self)
        self.disk, self.copies = OLD_MEMORY, [OLD_MEMORY]
        self.disk_full, self.disk_s, self.scan_s, self.act_s = False, 0.004, 0.004, 0.02
        self.poll_s = 0  # If set, its machine keeps no watch, and only a scan this often shows a change.
        self.probe = ""  # Or: fails, hangs, empty.
        self.actuator = ""  # Or: fails, or unsure (it raises, before or after doing the work).
        self.core, self.ends, self.zombies = None, {}, {}
        self.judged = []
        self.heard = set()  # The ids of orders that have reached it.
        self._has_run = set()
        self.intercept = lambda message: message
        box.changed = self._machine_changed

    @property
    def now(self):
        return effects.Now(self.steady, self.wall)

    def start(self):
        self.life, self.paused_until, self._wake_at = object(), 0.0, inf
        self._told, self._needs_whole, self._lost, self._dials = 0, True, False, {}
        self.core = AgentCore(
            self.host, f"boot{next(self.sim.ids)}", self.disk, KEY.public_key(), self.random, self.now
        )
        self.core.place = str(self.place)
        self.core.pending.recover(record := recovered(list(self.records.values()), next(self._names)))
        self._keep(record.steps)
        self.core.add_link([gateway.name for gateway in self.sim.gateways], self.now)
        self.flush()

    def kill(self, silently=False):
        self.sim.excuses.died(self)
        for end in self.ends.values():
            end.close(silently)
        self.life, self.core, self.ends, self.zombies = None, None, {}, {}

    def swap_disk(self, memory, kept=()):
        """Each folder but those that are `kept` is emptied, or put back as it was when this memory was saved."""
        self.disk = memory
        self.records |= dict.fromkeys(set(FOLDERS) - set(kept), Record("", memory.pending if memory else ()))
        if not kept:
            self.sim.forgetting.disk_lost(self.host)
        self.sim.promises.disk_replaced(self)
        self.sim.excuses.disk_lost(self.host)

    def lose_events(self):
        self.sim.plane.forget(self.box, self._told if self.core else 0)
        self._lost = self._needs_whole = True
        if not self.core:
            self.sim.plane.forgetful.append(self.box)

    def haunt(self, zombie, seconds):
        link = self.core.add_link([zombie.name], self.now)
        self.zombies[link] = zombie
        self.later(seconds, lambda: self.core.remove_link(link, self.now))
        self.flush()

    def hear(self, end, message):
        if isinstance(message, wire.Command):
            self.sim.promises.check_unused(message.order)
            self.heard.add(message.order.id)
        if message is None:
            del self.ends[end.tag]
            self.core.disconnected(end.tag, self.now)
        elif isinstance(message, wire.Ping) and self._rests(end.tag, message):
            if pong := self.intercept(self.core.pong(end.tag, self.now)):
                end.send(pong)
            self._wake_at = inf  # As in the driver, the ping stands for a tick.
        else:
            self.core.received(end.tag, message, self.now)
        self._perform()

    def _rests(self, link, ping):
        self._poll()
        self._perform()
        return self.core.rest(link, ping, self.now)

    def flush(self):
        self._perform()
        if (wake_at := self.core.wake_at) < self._wake_at:
            self._wake_at = wake_at
            self.later(max(wake_at - self.steady, 0) / self.rate + 0.002, self._tick, wake_at)

    def _tick(self, wake_at):
        if wake_at == self._wake_at:
            self._wake_at = inf
            self.core.tick(self.now)
            self._poll()

    def _poll(self):
        scans, unnoticed_s = self.box.scans, DUE_SHARE * self.poll_s
        if self.poll_s and scans:
            is_due = self.clock.now >= scans[-1][0] + unnoticed_s
        else:
            is_due = self._told < len(self.box.journal)
        if self.probe or self._lost or is_due:
            self.core.machine_changed(self.now)
        else:
            self.core.machine_unchanged(unnoticed_s, self.now)

    def _machine_changed(self):
        """Some changes raise an event at once; the others wait for the next poll."""
        if self.core and self.random.random() < self.sim.prompt:
            self.later(0.001, self._poke)

    def _poke(self):
        self.core.machine_changed(self.now)

    def _perform(self):
        for effect in self.core.take_effects():
            match effect:
                case effects.Send(link, message) if link in self.ends:
                    if isinstance(message, wire.Report):
                        self.sim.promises.reporting(self, link, message)
                    if message := self.intercept(message):
                        self.ends[link].send(message)
                case effects.Look():
                    self._look()
                case effects.Save(memory):
                    self.later(self.disk_s * self.random.uniform(0.2, 1.8), self._save, memory)
                case effects.Act():
                    job = self.core._commands._running
                    self.sim.promises.starting(self, job.session.link, job.command, effect)
                    self.later(self.act_s * self.random.uniform(0.3, 1), self._act, job.command, effect)
                case effects.Judged():
                    self.judged.append(effect)
                case effects.Dial(link):
                    self._dials[link] = effect
                    self.later(0.003, self._connect, effect, self.clock.now + effect.timeout_s)
                case effects.StopDialling(link):
                    del self._dials[link]
                case effects.HangUp(link):
                    self._hang_up(link)

    def _hang_up(self, link):
        if end := self.ends.pop(link, None):
            end.close()

    def _connect(self, dial, deadline):
        if self._dials.get(dial.link) is not dial:
            return
        server = self.zombies.get(dial.link) or self.sim.gateways[int(dial.address[1:])]
        if not answers(self, server):
            if self.clock.now < deadline:
                return self.later(0.3, self._connect, dial, deadline)
            self.core.dial_failed(dial.link, self.now, stalled=server.paused_until > self.clock.now)
        elif dial.link not in self.zombies and not (server.core and server.core.accepting):
            self.core.dial_failed(dial.link, self.now)
        else:
            self._hang_up(dial.link)
            self.ends[dial.link], far = join(self, server, dial.link)
            server.accept(far, self.host)
            self.core.connected(dial.link, server.name, self.now)

    def _look(self):
        """The machine is read at once and the result comes late, which is the worst case."""
        box, seconds = self.box, self.scan_s * self.random.random()
        if self.probe in ("fails", "hangs"):
            self._needs_whole = True
            return self.later(seconds if self.probe == "fails" else 6, self._failed)
        if self.probe == "empty":
            self._needs_whole = True
            return self.later(seconds, self._scanned, Scan({}, **self._about()))
        changes = [change for _, change in box.journal[self._told :]]
        if box.is_dated:
            changes = [replace(change, age_s=self.clock.now - box.changed_at[id(change)]) for change in changes]
        scan = Scan(box.machine.whole() if self._needs_whole else None, changes, self._lost, **self._about())
        self._told, self._needs_whole, self._lost = len(box.journal), False, False
        box.scans.append((self.clock.now, box.claims()))
        self.later(seconds, self._scanned, scan)

    def _about(self):
        gap_s = self.sim.plane.declared_gap_s * (self.box.kind == "hypervisor")
        return {"gap_s": gap_s, "recalls_s": self.clock.now - self.box.forgot_at, "queued": self.queue.listing()}

    def _scanned(self, scan):
        self.core.scanned(scan, self.now)

    def _failed(self):
        self.core.scan_failed("the probe failed", self.now)

    def _save(self, memory):
        if not self.disk_full:
            self.disk = memory
            self.copies.append(memory)
        self._keep(memory.pending)
        self.core.saved(self.now, "no space left" if self.disk_full else "")

    def _keep(self, steps):
        if not self.disk_full:
            self.records = dict.fromkeys(FOLDERS, Record(self.core.pending.record, steps))

    def _act(self, command, act):
        if command.order.again:  # As under libvirt, whose log outlasts a domain.
            if command.order.resource in self._has_run:
                return self.core.acted(self.now, f"{UNCERTAIN}it has run here already", certain=False)
            act = effects.Act(act.action, act.rows | {"vms": command.order.rows["vms"]})
        if not self.actuator and self.queue.takes(command, act):
            return self.core.acted(self.now)
        if self.actuator == "unsure":
            self.sim.excuses.broke_off(command.order)
        if not self.actuator or (self.actuator == "unsure" and self.random.random() < 0.5):
            self.sim.promises.acting(self, command, act)
            vm = command.order.resource if act.action in ("create", "delete", "stop", "start") else ""
            if act.action not in UNDONE_BY or flat(act.rows) <= self.box.rows():  # It may have gone meanwhile.
                self.sim.truth.change(self.box, change_of(act.action, act.rows), vm)
                self._has_run.add(vm)
        return self.core.acted(self.now, self.actuator, certain=self.actuator != "unsure")


class Zombie(Process):
    """The old controller, with valid credentials. One that is `restored` has lost the end of its history; the other
    kind never died, so an agent rightly obeys it until it hears of the new generation."""

    def __init__(self, sim, agent, restored):
        super().__init__(sim, "zombie")
        self.agent, self.restored = agent, restored
        self._session = 0

    def accept(self, end, host):
        pass

    def hear(self, end, message):
        position = RESTORED if self.restored else OBEYED
        match message:
            case wire.Hello(attempt=attempt):
                self._session = next(self.sim.ids)
                proof = b"" if self.restored else OBEYED.nonce
                end.send(wire.Welcome(attempt, self._session, OLD_SIGNED, 0, proof, position, b""))
                end.send(wire.Ping(0, 0, 0, 0, position))
            case wire.Report(session=session, sequence=sequence):
                end.send(wire.Saved(session, sequence))
            case wire.Pong(stamp=stamp) if self._session:
                session, self._session = self._session, 0
                end.send(wire.Ping(session, stamp, 6.0, 0, position))
                for order in self._orders():
                    end.send(wire.Command(session, OLD_GENERATION, 0, position, order))

    def _orders(self):
        name = f"zombie{next(self.sim.ids)}"
        if self.agent.box.kind == "hypervisor":
            yield wire.Order(name, "create", name, {"vms": vm_rows(name, self.agent.host, vcpus=0)["vms"]})
        for row in self.agent.box.table("vms")[:1]:
            yield wire.Order(f"{name}-delete", self.random.choice(["stop", "delete"]), row[0], {"vms": [row]})
