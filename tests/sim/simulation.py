"""A whole Rollcall and the cloud that it recovers, in one process and on one seed."""

from collections import Counter
from itertools import count
from random import Random

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.replica.log.core.tuning import Tuning
from tests.log.fakes import Clock, Network
from tests.sim import doubts
from tests.sim.agents import Agent
from tests.sim.forgetting import Forgetting
from tests.sim.known import Known
from tests.sim.needless import Needless
from tests.sim.owed import Violation
from tests.sim.people import Clients, Operator
from tests.sim.plane import Plane
from tests.sim.promises import Promises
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
        self.backup, self.truth = backup, Truth(self.clock, estate, backup)
        racks = dict.fromkeys(f"rack:{box.rack}" for box in self.truth.boxes.values())
        self.scopes = ["cloud", *racks, *(f"subnet:{name}" for name in self.truth.subnets), "storage:st1"]
        self.promises, self.plane = Promises(self), Plane(self)
        self.known, self.breaches = Known(self), {}  # The first of each known cause.
        self.excuses, self.needless = doubts.Excuses(self), Needless(self)
        self.forgetting = Forgetting(self)
        self.clients, self.operator = Clients(self), Operator(self)
        self.replicas = []
        self.replicas += [Replica(self, number, replicas, TUNING) for number in range(replicas)]
        self.gateways = [Gateway(self, number) for number in range(gateways)]
        self.agents = {host: Agent(self, box) for host, box in self.truth.boxes.items()}
        self.clones, self.off, self.destroyed = [], set(), set()
        self.recovery = doubts.AttendedRecovery(self)
        cabled = {row[1] for row in estate.get("links", ())}
        self._uncabled = [row[0] for row in estate["hosts"] if row[1] == "hypervisor" and row[0] not in cabled]
        # Hosts that have changed racks with no cable to show it, each with the switch of its old rack.
        moved = [row for row in backup.get("hosts", ()) if row[0] in self.agents and row not in estate["hosts"]]
        self.strays = {row[0]: f"sw{row[2][1:]}" for row in moved if row[0] not in cabled}

    def breach(self, promise, detail, **facts):
        """A promise is broken. If that is a known issue the run goes on, so that it hides nothing else."""
        violation = Violation(promise, detail, **facts)
        if not (cause := self.known.cause(violation)):
            raise violation
        self.breaches.setdefault(cause, violation)

    def is_accounted_for(self):
        """With no roster."""
        return bool(self.backup) and not self._uncabled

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
        self.wait("the rebuild to settle", lambda: self.operator.ordered and self.world.state.epoch.has_settled)
        return self

    @property
    def world(self):
        """The most advanced replica's ledger, for scripted tests that look inside."""
        world = max((each.store.node.world for each in self.replicas if each.store), key=lambda w: w.state.index)
        world.judge()
        return world

    def reader(self):
        """Of all that is committed. It touches no replica."""
        return self.promises.answers.reader()

    def leader(self):
        leaders = [each for each in self.replicas if each.node and each.node.raft.leading]
        return max(leaders, key=lambda each: each.node.member.term, default=None)

    def configuration(self):
        """The newest that a running replica has."""
        known = [each.node.member.configuration for each in self.replicas if each.node]
        return max(known, key=lambda each: each.version, default=None)

    def cut(self, *hosts):
        for host in hosts:
            self.network.isolate(host, [gateway.name for gateway in self.gateways])

    def clone(self, host, tables):
        """A second machine with the same identity."""
        original = self.truth.boxes[host]
        box = Box(host, original.kind, original.rack, self.truth.shared_subnets)
        self.truth.change(box, Change(added={"hosts": original.table("hosts"), **tables}))
        self.promises.owed.second_machine(host, tables)
        self.clones.append(twin := Agent(self, box, f"{host}-twin"))
        twin.disk = self.agents[host].disk
        twin.start()
        return twin

    def switch_off(self, host):
        self.agents[host].kill()
        self.off.add(host)
        self.plane.frozen.add(host)

    def attest(self, host, for_good=False):
        """Truthfully, unless `for_good`: it will be back."""
        (self.promises.owed.false_word if for_good else self.promises.owed.attested)(host)
        return self.operator.decide((requests.Retire if for_good else requests.Attest)(hosts=[host]))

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
        self.wait(
            "a read", lambda: answers or self.clients.look(lambda reader: answers.append(query(reader))), step=0.03
        )
        return answers[0]

    def read(self, kind, id, within=""):
        reading = self.ask(lambda reader: reader.get(requests.Ref(kind=kind, id=id, within=within)))
        return " ".join(filter(None, (reading.state, reading.reason or reading.host)))

    def provision(self, vm=None, **terms):
        self.wait("an era", lambda: self.promises.history.era, step=0.01)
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
            agent.queue.flush()
            agent.box.is_dated = True
            agent.disk_full, agent.disk_s, agent.scan_s, agent.act_s = False, 0.004, 0.004, 0.02
        for process in (*self.gateways, *self.survivors(), *self.clones):
            process.slow_s = process.jumped_s = 0.0
            if not process.life:
                process.start()
        for replica in self.replicas:
            if not replica.node:
                replica.start()

    def recover(self):
        with doubts.attended(self):
            self.recovery.run()
