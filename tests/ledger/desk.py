"""Drives a ledger by hand: one gateway, agents that report exactly what a test says, and the real planner."""

import hashlib
import io
import uuid
from itertools import count
from random import Random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.model import blocks, requests
from rollcall.model.protocol import agent, gateway, leases, log
from rollcall.model.request_ids import era_name, vm_for
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import make_row
from rollcall.replica.control.follow import follow
from rollcall.replica.decide import history
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.planner import Planner
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import check, entries
from rollcall.replica.facts.fleet.sessions import nonce_at
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.formats import snapshot
from rollcall.replica.queries import readings
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.queries.status import count_states
from rollcall.replica.rules.cover import proving
from rollcall.replica.rules.world import World
from tests.sim.truth import merged

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
ERA = era_name(b"nonce-1")  # A desk's first.
CHECKED_UP_TO = 20  # Hosts and jobs. A check looks at each, so it would slow the tests of large fleets.


def rows(**tables):
    return {table: [make_row(table, fields) for fields in listed] for table, listed in tables.items()}


def host_row(host, rack="r1"):
    kind = {"sw": "switch", "st": "storage"}.get(host[:2], "hypervisor")
    return {"host": host, "kind": kind, "rack": rack, "vcpus": "16", "ram_mb": "16384"}


def vm(name, host, power="running", ip="", subnet="s", volume=""):
    """A VM's rows, with a port and optionally an address and a volume."""
    return rows(
        vms=[{"vm": name, "host": host, "vcpus": "2", "ram_mb": "1024", "power": power}],
        ports=[{"port": f"{name}-port", "host": host, "vm": name}],
        ips=[{"subnet": subnet, "ip": ip, "port": f"{name}-port", "host": host}] if ip else [],
        attachments=[{"volume": volume, "vm": name, "host": host}] if volume else [],
    )


def new_id(name):
    """The id that `Desk.ask` gives the VM of this name. Any other kind is refused while a hypervisor is silent."""
    return str(uuid.UUID(bytes=hashlib.sha256(name.encode()).digest()[:16], version=4))


def wanted(name, **terms):
    return requests.Provision(**{"vm": new_id(name), "vcpus": 2, "ram_mb": 1024, "subnet": "s"} | terms)


def scope_counts(world):
    return count_states(Scopes(world).states())


def effects_in(planned):
    return [effect for entry in planned for ruling in getattr(entry, "rulings", ()) for effect in ruling.effects]


class Desk:
    def __init__(self, backup=None, order=True, roster=True):
        """Few tests cable their fleet. So with `roster`, the operator confirms a backup's list of hosts."""
        self._roster = roster
        self.world, self.log, self.now = World(), [], 0.0
        self._listed_at = 0.0
        self.copies = {}  # By host: its notes of other hosts' reservations.
        self.connections, self._numbers = {}, count(1)
        self._planner = Planner(Random(1), self.now)
        self._rulings, self._sweeper = self._planner._rulings, self._planner._sweeper
        self._append("cold", b"nonce-1")
        self.commit(gateway.Renew("g", 1, agent.Position()))
        if order:
            self.order(backup or {})

    @property
    def state(self):
        return self.world.state

    def _append(self, kind, data):
        self.log.append(log.Entry(self.state.index + 1, 1, kind, data))
        follow(self.world, self.log[-1])
        if len(self.state.fleet.sources) + len(self.state.requests.jobs) < CHECKED_UP_TO:
            assert not check.broken(self.state)

    def commit(self, entry):
        """With all that the leader then rules at once. Further slices of long work wait for `carry_on` or `run`."""
        self.log_only(entry)
        self.judge()

    def judged(self):
        """What the leader would propose now."""
        return together(
            self.world, [*self._rulings.routine(self.world), *filter(None, [self._rulings.last(self.world)])]
        )

    def judge(self):
        while (entry := self.judged()).rulings:
            self.log_only(entry)

    def plan(self):
        """One turn of the planner."""
        for entry in self._planner.plan(self.world, self.now):
            self.commit(entry)

    def rule(self, ruling):
        if ruling:
            self.commit(together(self.world, [ruling]))

    @property
    def has_work(self):
        return bool(self.state.operator.chores) or history.is_sweeping(self.world) or proving.is_due(self.world)

    def carry_on(self):
        """One more slice."""
        if self.state.operator.chores:
            return self.rule(chores.next_slice(self.world))
        self.commit(self._sweeper.next_slice(self.world))
        return self.rule(self._sweeper.turn(self.world))

    def forget(self, before):
        """Moves the horizon of history, and sweeps one slice."""
        if ruling := self._sweeper.turn(self.world, before):
            self.rule(ruling)
            self.commit(self._sweeper.next_slice(self.world))
            self.rule(self._sweeper.turn(self.world))

    def log_only(self, entry):
        if self.now >= self._listed_at + 1:  # A leader lists the leases each second. The first and the last will do.
            for elapsed_s in (0.0, self.now - self._listed_at):
                held = dict.fromkeys(self.state.fleet.gateways, 0.0)
                self._append("member", leases.encode(leases.Holders(self.now, None, held, elapsed_s)))
            self._listed_at = self.now
        self._append("data", entries.encode(entry, self.now))

    def order(self, backup, observe=False):
        parts = blocks.encode(backup)
        signed = None if observe else sign(Generation(100, self.state.store, 0), KEY)
        order = requests.Rebuild(generation=signed, backup="b" if parts else "", parts=len(parts))
        self.commit(entries.Begin(f"order-{observe}", "operator", order))
        for number, part in enumerate(parts):
            self.commit(entries.BackupPart("b", number, part))
        if self._roster and backup.get("hosts"):
            self.decide(requests.Roster())

    def send(self, *items):
        self.commit(gateway.Batch("g", self.state.fleet.gateways["g"].sequence + 1, list(items)))

    def connect(self, host, boot="", name="", remembers=1):
        number = self.connections[name or host] = next(self._numbers)
        reports = (each.last_report for each in self.world.topology.sources.get(host, ()))
        generation = max((last.generation for last in reports if last and remembers), default=0)
        mark = agent.Position(remembers, nonce_at(self.state, remembers)).mark
        hello = agent.Hello(host, boot or f"boot-{host}", number, generation, remembers, mark=mark)
        self.send(gateway.Opened(number, hello, f"serial-{host}"))

    def source(self, name):
        state = self.state
        return state.fleet.sources[state.fleet.gateways["g"].connections[self.connections[name]].source]

    def say(self, name, message):
        self.send(gateway.Said(self.connections[name], message))

    def report(self, name, added=None, removed=None, why="", passed=None, outcomes=(), first_told=0, **extra):
        source, left = self.source(name), merged(removed or {} if why else {}, passed or {})
        report = agent.Report(
            source.session,
            source.sequence + 1,
            source.digest,
            b"%d" % next(self._numbers),
            added=blocks.encode(added or {}),
            removed=blocks.encode(removed or {}),
            departures=[agent.Departure(why, blocks.encode(left), first_told)] if left else [],
            outcomes=list(outcomes),
            **extra,
        )
        self.say(name, report)

    def join(self, host, *parts, rack="r1", **extra):
        self.connect(host)
        self.report(host, merged(rows(hosts=[host_row(host, rack)]), *parts), **extra)

    def cut(self, host):
        self.send(gateway.Closed(self.connections.pop(host)))

    def roll_call(self, *names):
        self.commit(entries.CallRound(None))
        self.send(gateway.Answered(self.state.fleet.round, [self.connections[n] for n in names or self.connections]))

    def settle(self):
        self.roll_call()
        self.commit(entries.Warm(self.state.epoch.generation))

    def decide(self, what):
        id = f"decision-{next(self._numbers)}"
        self.commit(entries.Decide("operator", requests.Decision(id=id, what=what)))
        while isinstance(what, requests.Release) and id not in self.state.operator.decided:
            self.carry_on()
        decided, problem = self.state.operator.decided[id]
        return decided or problem

    def read(self, kind, id, within=""):
        reading = readings.read(self.world, requests.Ref(kind=kind, id=id, within=within))
        return f"{reading.state} {reading.reason}".strip()

    def run(self, seconds, obey=True):
        """Let the planner work. Agents answer every call, and carry out every order if `obey`."""
        for _ in range(round(seconds / 0.05)):
            self.now += 0.05
            self.commit(gateway.Renew("g", next(self._numbers), agent.Position()))
            self.plan()
            for name, number in self.connections.items():
                source = self.source(name)
                if (called := max(source.called, self.state.fleet.round)) > source.round:
                    self.send(gateway.Answered(called, [number]))
                for task in [task for task in source.tasks if obey and task.session == source.session]:
                    added = {table: listed for table, listed in task.order.rows.items() if table != "volumes"}
                    self.report(name, added, outcomes=[agent.Outcome(task.order.id, True)])
            self.keep_copies()

    def keep_copies(self):
        for name in self.connections if self.state.requests.to_note else ():
            source, kept = self.source(name), self.copies.setdefault(name, {})
            if not source.baseline:
                continue
            ids = {*kept, *(each.request.request for each in self.world.reserved.kept_by.get(source.host, ()))}
            if notes := {id: note for id, note in self.state.requests.to_note.get(source.id, {}).items() if id in ids}:
                kept.update(notes)
                self.report(name, notes=notes, obeys=source.obeys, legacy=source.legacy, holding=source.holding)

    def ask(self, name, **terms):
        request = wanted(name, **{"request": f"{self.state.history.era}-{next(self._numbers)}"} | terms)
        self.commit(entries.Ask(request := replace(request, vm=vm_for(request))))
        return request

    def provision(self, name, **terms):
        request = self.ask(name, **terms)
        for _ in range(60):
            if outcome := outcomes.outcome(self.state, request):
                return outcome
            self.run(0.25)
        raise AssertionError("the request got no answer")

    def restart(self):
        file = io.BytesIO()
        snapshot.write(self.world, file)
        file.seek(0)
        self.world = snapshot.read(file)
        self._sweeper.__init__()
