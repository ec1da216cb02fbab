"""Clients and the operator. They ask as the API does, of any replica, and repeat a request until it is answered."""

import msgspec

from rollcall.core.ledger import entries, jobs
from rollcall.core.ledger.apply import part_id
from rollcall.core.queries import plans, readings
from rollcall.model import blocks, requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Approval, Generation, sign
from tests.sim.agents import KEY
from tests.sim.wires import TODAY

HEDGE_S = 0.75


class Caller:
    def __init__(self, sim):
        self.sim, self.clock, self.random = sim, sim.clock, sim.random
        self.waiting = {}  # By id: what to do with the answer.

    def store(self):
        awake = [each.store for each in self.sim.replicas if each.store and each.paused_until <= self.clock.now]
        return self.random.choice(awake) if awake else None

    def look(self, then, store=None):
        """One linearizable read. `then` gets the ledger, or is never called."""
        if not (store := store or self.store()):
            return
        promises = self.sim.promises
        floor = promises.acknowledged

        def done(confirmed):
            if confirmed:
                store.node.world.catch_up()
                promises.answering(store.node.world, floor)
                then(store.node.world)

        store.node.read(done, store.steady)
        store.flush()

    def write(self, id, entry, then, taken=lambda state: False):
        self.waiting[id] = entry
        self._send(id, entry, then, taken)

    def _send(self, id, entry, then, taken):
        if self.waiting.get(id) is not entry:
            return
        self.clock.after(HEDGE_S, self._send, id, entry, then, taken)
        if not (store := self.store()):
            return
        node, now = store.node, store.steady

        def done(finished):
            if finished:
                self.waiting.pop(id, None)
                self.sim.promises.answering(node.world, 0)
                then(node.world.state)

        node.write(id, entry, done, now=now, wall=store.wall, deadline=now + 15, taken=lambda: taken(node.world.state))
        store.flush()


class Clients(Caller):
    def __init__(self, sim):
        super().__init__(sim)
        self.answers = {}  # By request id.

    def pending_vms(self):
        return {entry.request.vm for entry in self.waiting.values()} | self.sim.promises.orphans

    def provision(self, vm=None, **terms):
        number = next(self.sim.ids)
        terms = {"vcpus": 2, "ram_mb": 2048, "subnet": "flat"} | terms
        return self.ask(requests.Provision(request=f"q{number}", vm=vm or f"new{number}", **terms))

    def ask(self, request):
        def answered(state):
            if answer := jobs.outcome(state, request):
                self.sim.promises.provisioned(request, answer, self.answers.get(request.request))
                self.answers[request.request] = answer

        def taken(state):
            return request.vm in state.jobs and request.request in state.jobs[request.vm].ids

        self.sim.promises.asked(request)
        self.write(request.request, entries.Ask(request), answered, taken)
        return request

    def contend(self):
        """A request for a hot address, volume or host; now and then a refused one again, under a new id."""
        choice, promises = self.random.choice, self.sim.promises
        if promises.refused and self.random.random() < 0.15:
            request = choice(list(promises.refused.values()))
            return self.ask(msgspec.structs.replace(request, request=f"q{next(self.sim.ids)}"))
        hosts = [box.host for box in self.sim.truth.boxes.values() if box.kind == "hypervisor"]
        return self.provision(
            subnet=choice(["wide", "wide", "near", "flat", "flat"]),
            ip=choice(["", "", "10.0.0.2", "10.0.0.3", "10.0.0.4"]),
            volume=choice(["", "", "", "v1", "v2", "shared"]),
            host=choice(["", choice(hosts)]),
        )

    def read(self):
        if names := list(self.sim.truth.known):
            name = self.random.choice(names)
            self.look(lambda world: self.sim.promises.read(name, readings.read(world, readings.ref_of(*name))))


class Operator(Caller):
    def __init__(self, sim):
        super().__init__(sim)
        self.generation = 0
        self.ordered = False  # And the backup is saved.
        self.results = {}

    def signed(self, state, advance):
        if advance:
            self.generation = max(self.generation, state.highest_generation, 99) + 1
        number = self.generation if advance else state.generation
        return sign(Generation(number, state.store, TODAY + self.clock.now), KEY)

    def observe(self):
        self.write("observe", entries.Begin("observe", "operator", requests.Rebuild(generation=None)), lambda _: None)

    def rebuild(self, backup, epoch=7):
        stores = [each.store for each in self.sim.replicas if each.store and each.store.node.world.state.store]
        if not stores:
            return self.clock.after(0.1, self.rebuild, backup, epoch)
        self.sim.promises.ordering(backup)
        halves = [{table: listed[half::2] for table, listed in backup.items()} for half in (0, 1)]
        parts = [block for half in halves for block in blocks.encode(half)]
        generation = self.signed(stores[0].node.world.state, advance=True)
        order = requests.Rebuild(generation=generation, backup="b" * bool(parts), parts=len(parts), backup_epoch=epoch)

        def upload(state):
            for number in sorted(state.unsaved_parts):
                if part_id("b", number) not in self.waiting:
                    self.write(part_id("b", number), entries.WaitingPart("b", number, parts[number]), uploaded)
            uploaded(state)

        def uploaded(state):
            self.ordered |= not state.unsaved_parts

        self.write("order", entries.Begin("order", "operator", order), upload)

    def decide(self, what, then=lambda decided: None):
        id = f"d{next(self.sim.ids)}"

        def answered(state):
            if id not in self.results:
                decided, problem = state.decided[id]
                self.results[id] = decided or problem
                self.sim.counts[f"{type(what).__name__.lower()}{'' if decided else ' refused'}"] += 1
                then(decided)

        self.write(id, entries.Decide("operator", requests.Decision(id=id, what=what)), answered)
        return id

    def roster(self):
        boxes = self.sim.truth.boxes.values()
        return self.decide(requests.Roster(hosts=[{"host": b.host, "kind": b.kind, "rack": b.rack} for b in boxes]))

    def epoch(self, advance):
        self.look(lambda world: self.decide(requests.Epoch(generation=self.signed(world.state, advance))))

    def release(self, subnet=""):
        self.sim.promises.releasing(subnet)
        return self.decide(requests.Release(subnet=subnet), lambda _: self.sim.promises.released(subnet))

    def plan(self, goal):
        def draft(world):
            try:
                plan = plans.leftovers(world, goal) if goal.goal == "leftovers" else plans.draft(world, goal)
            except Refused:
                return
            if steps := [step for step in plan.steps if goal.goal != "leftovers" or self._is_unused(step)]:
                self.decide(requests.Apply(approvals=self.approve(steps, plan.generation)))

        self.look(draft)

    def approve(self, steps, generation, lasts_s=600):
        plan, expires_at = f"plan{next(self.sim.ids)}", TODAY + self.clock.now + lasts_s
        approvals = [
            Approval(plan, number, step.host, step.boot, step.action, step.resource, step.rows, generation, expires_at)
            for number, step in enumerate(steps)
        ]
        signed = [sign(approval, KEY) for approval in approvals]
        self.sim.promises.approved |= dict(zip(signed, approvals, strict=True))
        return signed

    def _is_unused(self, step):
        """The operator answers for what a plan does, and so approves no step that would hurt."""
        truth = self.sim.truth
        if step.action == "unexport":
            return not truth.attached(step.resource) and step.resource not in truth.multiattach
        return not any(("ips", row[:2]) in truth.lives for row in step.rows["ips"])
