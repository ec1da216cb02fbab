"""A desk whose hosts have old daemons, and whose agents carry out a hand-back's orders."""

from itertools import count

from rollcall.client.plans import PlanFile
from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.model.signed import Generation, Permit, Warrant, sign
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.queries import handback, plans
from tests.ledger.desk import KEY, Desk, host_row, rows, vm

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
DAEMON = "nova-compute"


class Incident(Desk):
    def __init__(self, hypervisors=6, others=None, dark=(), listed=None, backup=None):
        """`listed` has further attributes of hosts in the backup."""
        self.daemons = {f"hv{n:02}": DAEMON for n in range(hypervisors)} | (others or {})
        hosts = [host_row(host) | (listed or {}).get(host, {}) for host in (*self.daemons, *dark)]
        super().__init__(rows(hosts=hosts, subnets=[SUBNET]) | (backup or {}))
        self.held, self.acts, self.deaf, self.dead = set(self.daemons), [], set(), set()
        self._own, self._permits = {}, count()
        self.about = {}  # Further attributes of each host's own row.
        for host in self.daemons:
            self.connect(host)
            self.tell(host, vm(f"on-{host}", host) if host.startswith("hv") else {})
        self.settle()

    def tell(self, host, added=None, removed=None, **extra):
        name, old = self.daemons.get(host, ""), self._own.get(host, {})
        about = {"held": name * (host in self.held)} | self.about.get(host, {})
        new = self._own[host] = rows(hosts=[host_row(host) | about])
        if new != old:
            added, removed = (added or {}) | new, (removed or {}) | old
        runs = name and host not in self.held | self.dead
        self.report(host, added, removed, legacy=[name] if runs else [], obeys=bool(self.state.epoch.signed), **extra)

    def stop_vm(self, host):
        sides = ({"vms": vm(f"on-{host}", host, power)["vms"]} for power in ("stopped", "running"))
        self.tell(host, *sides)

    def work(self, seconds):
        """A second at a time."""
        for _ in range(seconds):
            self.now += 1
            self.run(0.05, obey=False)
            for host in sorted(self.connections.keys() - self.deaf):
                if (source := self.source(host)).session and not source.sequence:
                    self.tell(host)
                for task in [task for task in source.tasks if task.session == source.session]:
                    self._obey(host, task.order)
                if host in self.daemons.keys() - self.held - self.dead and self.warrant_of(host):
                    self.held.add(host)
                    self.tell(host)

    def warrant_of(self, host):
        """As its gateway is told."""
        connection = sessions.connection_of(self.state, self.source(host))
        return connection and sessions.standing(self.state, connection).warrant

    def _obey(self, host, order):
        self.acts.append((order.action, host))
        if not order.rows:
            (self.held.add if order.action == "hold" else self.held.discard)(host)
        sides = (order.rows, {}) if order.action == "create" else ({}, order.rows)
        self.tell(host, *sides, outcomes=[agent.Outcome(order.id, True)])

    def work_until(self, condition):
        for _ in range(600):
            if condition(self.progress):
                return self.progress
            self.work(1)
        raise AssertionError(self.progress)

    @property
    def progress(self):
        return handback.progress(self.world)

    def next_generation(self):
        return sign(Generation(self.state.epoch.highest_generation + 1, self.state.store, 0), KEY)

    def release(self, kept=(), watch_s=5, **terms):
        state = self.state
        permit = Permit(f"p{next(self._permits)}", state.store, state.epoch.generation, "restart", 1e12, list(kept))
        warrant = sign(
            Warrant(state.store, state.epoch.generation, sorted(self.world.topology.hosts), state.index), KEY
        )
        return self.decide(requests.HandBack(permit=sign(permit, KEY), warrants=[warrant], watch_s=watch_s, **terms))

    def approved(self, goal, **terms):
        (file := PlanFile(plan=plans.draft(self.world, requests.Goal(goal=goal, **terms)))).approve(KEY, 1e12)
        return file

    def carry_out(self, goal, **terms):
        """As `plan`, `approve` and `apply` do."""
        file = self.approved(goal, **terms)
        self.decide(requests.Apply(approvals=file.approvals, warrants=file.warrants or []))
        self.work(2 + 2 * len(file.approvals))
        assert self.state.plans.runs[file.id].progress.state == "done"
        return file

    def hold(self):
        """Begins with daemons that run, and holds them by a plan."""
        self.held.clear()
        for host in self.daemons.keys() & self.connections.keys():
            self.tell(host)
        return self.carry_out("hold")

    def hand_back(self, **terms):
        self.decide(requests.Close())
        return self.release(**terms)

    def finish(self):
        self.work_until(lambda progress: progress.stage != "releasing")
        self.work(3)
        return self.progress
