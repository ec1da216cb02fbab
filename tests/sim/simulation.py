"""A whole Rollcall and the cloud that it recovers, in one process and on one seed."""

from collections import Counter
from itertools import count
from random import Random

from rollcall.core.ledger import history
from rollcall.core.queries import readings
from rollcall.core.raft.messages import Standing
from rollcall.core.raft.tuning import Tuning
from rollcall.core.raft.waiting import OVERRIDE
from rollcall.core.store.planner import is_settled
from rollcall.model import requests
from rollcall.model.machine import Change
from tests.log.fakes import Clock, Network
from tests.sim.agents import Agent
from tests.sim.people import Clients, Operator
from tests.sim.plane import Plane
from tests.sim.promises import Promises, Violation, holds_deletion, migrated_from
from tests.sim.servers import Gateway, Replica
from tests.sim.truth import Box, Truth

# Small buffers, so that snapshots trim the log and travel in pieces.
TUNING = Tuning(heartbeat=0.3, batch_bytes=4000, trailing_bytes=2000, catch_up_bytes=8000, segment_bytes=8000)
RECOVERY_S = 40.0


class Simulation:
    snapshot_every = 200
    snapshot_bytes = 12_000
    batch_s = 0.002  # How long a gateway may take to get round to its work.
    prompt = 1.0  # The share of changes that an agent hears of at once.
    thorough = True  # Audit every resource and scope each time, not only live VMs and addresses and one scope.
    comparing = 1.0  # How often a replica's verdicts are compared with those of the first to reach that index.

    def __init__(self, estate, backup, seed=0, replicas=3, gateways=2):
        self.random, self.clock, self.ids, self.counts = Random(seed), Clock(), count(1), Counter()
        self.network = Network(self.clock, self.random)
        self.backup, self.truth = backup, Truth(self.clock, estate)
        racks = dict.fromkeys(f"rack:{box.rack}" for box in self.truth.boxes.values())
        self.scopes = ["cloud", *racks, *(f"subnet:{name}" for name in self.truth.subnets), "storage:st1"]
        self.promises, self.plane = Promises(self), Plane(self)
        self.clients, self.operator = Clients(self), Operator(self)
        self.replicas = []
        self.replicas += [Replica(self, number, replicas, TUNING) for number in range(replicas)]
        self.gateways = [Gateway(self, number) for number in range(gateways)]
        self.agents = {host: Agent(self, box) for host, box in self.truth.boxes.items()}
        self.clones, self.off, self.destroyed = [], set(), set()

    def start(self):
        for process in (*self.replicas, *self.gateways, *self.agents.values()):
            process.start()
        return self

    def wait(self, what, condition, seconds=RECOVERY_S, step=0.1):
        deadline = self.clock.now + seconds
        while not (result := condition()):
            if self.clock.now > deadline:
                raise Violation("progress", f"waited {seconds} s for {what() if callable(what) else what}")
            self.clock.run(step)
        return result

    def rebuild(self):
        self.operator.rebuild(self.backup)
        self.wait("the rebuild to settle", lambda: self.operator.ordered and self.world.state.warm)
        return self

    @property
    def world(self):
        """The most advanced replica's ledger."""
        world = max((each.store.node.world for each in self.replicas if each.store), key=lambda w: w.state.index)
        world.catch_up()
        return world

    def leader(self):
        leaders = [each for each in self.replicas if each.node and each.node.raft.leading]
        return max(leaders, key=lambda each: each.node.member.term, default=None)

    def cut(self, *hosts):
        for host in hosts:
            self.network.isolate(host, [gateway.name for gateway in self.gateways])

    def clone(self, host, tables):
        """A second machine with the same identity. While the first is silent, nothing can tell it from a restart."""
        original = self.truth.boxes[host]
        box = Box(host, original.kind, original.rack, self.truth.shared_subnets)
        self.truth.change(box, Change(added={"hosts": original.table("hosts"), **tables}))
        self.promises.cloned.add(host)
        self.excuse(host)
        self.promises.excuse(tables)
        self.clones.append(twin := Agent(self, box, f"{host}-twin"))
        twin.disk = self.agents[host].disk
        twin.start()
        return twin

    def excuse(self, host):
        self.plane.frozen.add(host)
        self.promises.excused_hosts.add(host)
        self.promises.excuse(self.truth.boxes[host].machine.own_rows())

    def attest(self, host, for_good):
        """Truthfully: it is off, and what it holds may be given away."""
        self.excuse(host)
        self.operator.decide((requests.Retire if for_good else requests.Attest)(hosts=[host]))

    def destroy(self, host):
        """It is gone for good, with all that it holds, and the operator says so. That excuses no answer."""
        box = self.truth.boxes[host]
        self.agents[host].kill()
        self.destroyed.add(host)
        self.plane.frozen.add(host)
        self.truth.capacity[host] = 0
        for vm, *_ in box.table("vms"):
            self.plane.delete(vm, box)
        self.counts["hosts destroyed"] += 1
        self.operator.decide(requests.Retire(hosts=[host]))

    def survivors(self):
        return [agent for host, agent in self.agents.items() if host not in self.destroyed]

    def ask(self, query):
        """A linearizable read, repeated until it is answered."""
        answers = []
        self.wait("a read", lambda: answers or self.clients.look(lambda world: answers.append(query(world))), step=0.03)
        return answers[0]

    def read(self, kind, id, within=""):
        reading = self.ask(lambda world: readings.read(world, requests.Ref(kind=kind, id=id, within=within)))
        return " ".join(filter(None, (reading.state, reading.reason or reading.host)))

    def provision(self, vm=None, **terms):
        request = self.clients.provision(vm, **terms)
        return self.wait(f"an answer to {request}", lambda: self.clients.answers.get(request.request), step=0.03)

    def decide(self, what):
        id = what if isinstance(what, str) else self.operator.decide(what)
        return self.wait(f"a decision on {what}", lambda: self.operator.results.get(id), step=0.03)

    def heal(self):
        self.network.heal()
        self.off.clear()
        for replica in self.replicas:
            replica.folder.full, replica.disk_seconds = False, 0.003
        for agent in (*self.agents.values(), *self.clones):
            agent.probe = agent.actuator = ""
            agent.disk_full, agent.disk_s, agent.scan_s, agent.act_s = False, 0.004, 0.004, 0.02
        for process in (*self.gateways, *self.survivors(), *self.clones):
            process.slow_s = process.jumped_s = 0.0
            if not process.life:
                process.start()
        for replica in self.replicas:
            if not replica.node:
                replica.start()

    def recover(self):
        """Once faults stop, everything must come right, with no more of the operator than the design asks for."""
        self.heal()
        began = self.clock.now
        self.wait(lambda: f"a quorum: {[each.store.node.status for each in self.replicas]}", self._serving)
        self.wait("the rebuild's order", lambda: self.operator.ordered)
        if self.clones:
            self._end_clones()
        problems = []

        def right():
            world = self.world
            self._repair(world)
            waiting = [*self.clients.waiting, *self.operator.waiting, *world.state.jobs, *self.plane.moving]
            waiting += [agent.host for agent in self.survivors() if not self._is_ready(world, agent.host)]
            waiting += [plan for plan, run in world.state.runs.items() if run.progress.state == "running"]
            problems[:] = waiting or self.promises.discrepancies(world)
            return not problems and is_settled(world)

        self.wait(lambda: f"these to come right: {problems}", right, step=0.25)
        self.counts["recoveries over 10 s"] += self.clock.now - began > 10
        self._provision_once_more()

    def _provision_once_more(self):
        for _ in range(3):  # A pause or a late message may still be ending, and the first try may wait for that.
            answer = self.provision(subnet="wide", vcpus=1, ram_mb=1)
            if answer.outcome == "created" or self._is_full(answer.problem.code):
                return
        raise Violation("progress", f"a request that the evidence allows is refused: {answer.problem}")

    def _is_full(self, code):
        truth = self.truth
        if code == "no-room":
            used = {host: sum(int(row[4]) for row in box.table("vms")) for host, box in truth.boxes.items()}
            return all(used[host] >= size for host, size in truth.capacity.items())
        named = {ip for _, ip, _ in truth.bound} | {row[1] for row in self.backup.get("ips", ()) if row[0] == "wide"}
        return code == "subnet-full" and len(named) >= 14

    def _serving(self):
        statuses = [replica.store.node.status for replica in self.replicas]
        standings = [replica.node.member.standing for replica in self.replicas]
        # Nobody stayed up, and too few disks are left for a cold start.
        due = Standing.CURRENT not in standings and standings.count(Standing.EMPTY) == len(standings) // 2
        members = [replica.node.member for replica in self.replicas]
        ready = all(len(each.present()) == len(members) and not each.overridden() for each in members)
        if due and ready and all(OVERRIDE in status.waiting_for for status in statuses):
            self.counts["overrides"] += 1
            self.replicas[0].node.override()
        return all(status.serving for status in statuses)

    def _end_clones(self):
        def flagged():
            self._repair(world := self.world)
            sources = [world.topology.sources.get(twin.host, ()) for twin in self.clones]
            return all(sum(source.reachable for source in each) == 2 for each in sources)

        self.wait("each clone to be flagged", flagged, step=0.25)
        for twin in self.clones:
            twin.kill()
            self.truth.change(twin.box, Change(removed=twin.box.machine.own_rows()))
        self.clones = []

    def _is_ready(self, world, host):
        source = world.topology.agent(host)
        return source and source.covered and source.obeys and host not in world.state.attested

    def _repair(self, world):
        """What the operator's queue asks for, one thing at a time."""
        state, operator = world.state, self.operator
        if operator.waiting or not operator.ordered:
            return
        sources = [source for each in world.topology.sources.values() for source in each]
        doubled = [host for host, each in world.topology.sources.items() if len(each) > 1 and not self.clones]
        declining = {source.host for source in sources if source.trouble_kind == "declined"}
        if (state.rolled_back or declining) and not self.promises.era:
            raise Violation("continuity", f"agents refuse a store that lost nothing: {state.rolled_back}")
        if state.rolled_back or declining - self.destroyed:
            operator.decide(requests.Epoch(generation=operator.signed(state, advance=True)))
        elif any(source.reachable and not source.obeys for source in sources):
            operator.decide(requests.Epoch(generation=operator.signed(state, advance=False)))
        elif not state.roster and not self.backup:
            operator.roster()
        elif gone := sorted(self.destroyed & world.topology.hosts.keys()):
            operator.decide(requests.Retire(hosts=gone))
        elif state.attested:
            operator.decide(requests.Readmit(hosts=list(state.attested)))
        elif doubled and any(source.reachable for source in world.topology.sources[doubled[0]]):
            operator.decide(requests.Retire(hosts=doubled[:1]))
        else:
            self.abandon_the_untraceable(world)

    def abandon_the_untraceable(self, world):
        """A VM whose migration is known reads moving if a machine, or the bound on history, has lost its deletion."""
        for key in sorted(world.troubles.found["vms"]):
            untold = self.plane.may_be_untold(*key) or self._trimmed(world, key) or self._went_with_a_host(*key)
            if untold and ("vms", key) not in self.truth.lives:
                return self.operator.decide(requests.Abandon(vm=key[0]))

    def _went_with_a_host(self, vm):
        journals = (self.truth.boxes[host].journal for host in self.destroyed)
        return any(name == vm and change.why == "deleted" for journal in journals for name, change in journal)

    def _trimmed(self, world, key):
        """A migration that is only repeated is no excuse, unless the store had reason to think it long past."""
        if key not in self.promises.deletions or not world.claims.notes.horizon or holds_deletion(world, key):
            return False
        aged = self.counts["fault_clock_jump"] or self.clock.now > history.RETOLD_S
        return aged or not migrated_from(world, key) <= self.promises.deletions[key]
