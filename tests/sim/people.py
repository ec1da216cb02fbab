"""Clients and the operator. They ask as the API does, of any replica, and repeat a request until it is answered."""

from contextlib import suppress
from uuid import UUID

from msgspec.structs import replace

from rollcall.model import blocks, requests
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.request_ids import era_name, vm_for
from rollcall.model.signed import Approval, Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.facts.entries import part_id
from tests.sim.agents import KEY
from tests.sim.owed import Violation
from tests.sim.reader import Reader, decision, has_in_hand, outcome
from tests.sim.truth import rows
from tests.sim.wires import TODAY

HEDGE_S = 0.75
SURVEY_S = 0.4


class Caller:
    def __init__(self, sim):
        self.sim, self.clock, self.random = sim, sim.clock, sim.random
        self.waiting = {}  # By id: what to do with the answer.

    def store(self):
        awake = [each.store for each in self.sim.replicas if each.store and each.paused_until <= self.clock.now]
        return self.random.choice(awake) if awake else None

    def look(self, then, store=None):
        """One linearizable read. `then` gets a `Reader`, or is never called."""
        if not (store := store or self.store()):
            return
        promises = self.sim.promises
        floor = promises.acknowledged

        def done(confirmed):
            if confirmed:
                reader = Reader(store.node.world)
                promises.answering(reader.index, floor)
                then(reader)

        store.node.read(done, store.steady)
        store.flush()

    def write(self, id, entry, then, taken=lambda world: False, is_final=lambda world: True):
        self.waiting[id] = entry
        self._send(id, entry, then, taken, is_final)

    def _send(self, id, entry, then, taken, is_final):
        if self.waiting.get(id) is not entry:
            return
        self.clock.after(HEDGE_S, self._send, id, entry, then, taken, is_final)
        if not (store := self.store()):
            return
        node, now = store.node, store.steady

        def done(finished):
            if finished and is_final(node.world):
                self.waiting.pop(id, None)
                self.sim.promises.answering(node.world.state.index, 0)
                then(node.world)

        if isinstance(entry, entries.Ask):
            entry = node.ask(entry.request, entry.who)
        node.write(id, entry, done, now=now, wall=store.wall, deadline=now + 15, taken=lambda: taken(node.world))
        store.flush()


class Clients(Caller):
    def __init__(self, sim):
        super().__init__(sim)
        self.answers, self._answered = {}, []  # Of the store's present history: by request id, and those requests.
        self._refused = {}  # By name: its request.
        self.subnets = ["wide", "wide", "near", "flat", "flat"]
        self.own_ids = []  # VM ids that callers choose now and then.
        self.misusing = False  # Whether they send a request id again with other terms.

    def pending_vms(self):
        """Of first attempts."""
        told = self.sim.promises.receipts.told
        return {entry.request.vm for id, entry in self.waiting.items() if id not in told}

    def history_lost(self):
        for kept in (self.waiting, self.answers, self._answered, self._refused):
            kept.clear()

    def new_id(self, is_careless=False):
        """A careless caller first tries one with no era."""
        own = f"q{next(self.sim.ids)}"
        if is_careless:
            request = requests.Provision(request=own, vm=own, vcpus=1, ram_mb=1, subnet="flat")
            if (code := self.sim.reader().objection_to(request)) != "request-id-has-no-era":
                raise Violation("era", f"the id {own} has no era, and gets {code}")
        return f"{era_name(self.sim.promises.history.era)}-{own}"

    def provision(self, vm=None, is_careless=False, **terms):
        """The VM's id is random unless it is given. An empty one is derived."""
        id, vm = self.new_id(is_careless), str(UUID(int=self.random.getrandbits(128), version=4)) if vm is None else vm
        terms = {"vcpus": 2, "ram_mb": 2048, "subnet": "flat"} | terms
        request = requests.Provision(request=id, vm=vm, name=id.rpartition("-")[2], **terms)
        return self.ask(replace(request, vm=vm_for(request)))

    def ask(self, request):
        def answered(world):
            if answer := outcome(world, request):
                if receipts.telling(request, answer):
                    self.sim.counts[f"{answer.outcome} {answer.proof or (answer.problem and answer.problem.code)}"] += 1
                    self.sim.needless.answered(request, answer)
                    self._refused |= {request.name: request} if answer.outcome == "refused" else {}
                self.answers[request.request] = answer
                self._answered.append(request)

        receipts = self.sim.promises.receipts
        if request.request not in self.answers:
            self._refused.pop(request.name, None)
        receipts.sending(request)
        self.sim.needless.sending(request)
        self.write(
            request.request,
            entries.Ask(request),
            answered,
            lambda world: has_in_hand(world, request),
            lambda world: outcome(world, request),
        )
        return request

    def repeat_all(self):
        for sent in list(self.sim.promises.receipts.sent.values()):
            self.ask(sent.request)

    def misuse(self, request, **terms):
        """Other terms under an id that has its answer, and then the first terms again."""
        other = replace(request, name="other terms", **terms)

        def answered(world):
            with suppress(RollcallError):
                if (answer := outcome(world, other)) and answer.outcome == "created":
                    raise Violation("created", f"{other} has the id of another request, and is {answer}")
            self.ask(request)

        self.sim.counts["ids misused"] += 1
        self.write(request.request, entries.Ask(other), answered)

    def contend(self):
        """A request for a hot address, volume or host; now and then a refused one again, under a new id."""
        choice = self.random.choice
        if self._refused and self.random.random() < 0.15:
            return self.ask(replace(choice(list(self._refused.values())), request=self.new_id()))
        over = [each for each in self._answered if each.request not in self.waiting]
        if self.misusing and over and self.random.random() < 0.3:
            self.misuse(choice(over), **choice([{"ram_mb": 1}, {"vm": "another", "subnet": "wide", "ip": ""}]))
        hosts = [box.host for box in self.sim.truth.boxes.values() if box.kind == "hypervisor"]
        return self.provision(
            choice(self.own_ids) if self.own_ids and self.random.random() < 0.4 else None,
            is_careless=self.random.random() < 0.2,
            subnet=choice(self.subnets),
            ip=choice(["", "", "", "10.0.0.1", "10.0.0.2", "10.0.0.2", "10.0.0.3", "10.0.0.4"]),
            volume=choice(["", "", "", "v1", "v2", "shared"]),
            host=choice(["", choice(hosts)]),
        )

    def read(self):
        if names := list(self.sim.truth.known):
            name = self.random.choice(names)
            asked_at = self.clock.now
            self.look(lambda reader: self.sim.promises.answers.read(name, reader.read(name), asked_at))

    def survey(self):
        """Reads every VM, now and from now on."""
        sim, asked_at = self.sim, self.clock.now

        def read_all(reader):
            for name in [name for name in sim.truth.known if name[0] == "vms"]:
                sim.promises.answers.read(name, reading := reader.read(name), asked_at)
                sim.needless.read(name, reading)
            sim.promises.receipts.check_other_terms(reader)

        self.look(read_all)
        self.clock.after(SURVEY_S, self.survey)


class Operator(Caller):
    def __init__(self, sim):
        super().__init__(sim)
        self.generation = 0
        self.given_up = set()  # The hosts that it has asked to retire, and the VMs to abandon.
        self.ordered = False  # And the backup is saved.
        self.results = {}

    def signed(self, status, advance):
        if advance:
            self.generation = max(self.generation, status.highest_generation, 99) + 1
        number = self.generation if advance else status.generation
        return sign(Generation(number, status.store, TODAY + self.clock.now), KEY)

    def observe(self):
        entry = entries.Begin("observe", "operator", requests.Rebuild(generation=None))
        self.write("observe", entry, lambda _: None)

    def rebuild(self, backup, epoch=7):
        if not (status := self.sim.reader().status()).store:
            return self.clock.after(0.1, self.rebuild, backup, epoch)
        self.sim.promises.answers.ordering(backup)
        halves = [{table: listed[half::2] for table, listed in backup.items()} for half in (0, 1)]
        parts = [block for half in halves for block in blocks.encode(half)]
        generation = self.signed(status, advance=True)
        order = requests.Rebuild(generation=generation, backup="b" * bool(parts), parts=len(parts), backup_epoch=epoch)

        def upload(world):
            for number in sorted(world.state.backup.missing):
                if part_id("b", number) not in self.waiting:
                    self.write(part_id("b", number), entries.BackupPart("b", number, parts[number]), uploaded)
            uploaded(world)

        def uploaded(world):
            self.ordered |= not world.state.backup.missing

        entry = entries.Begin("order", "operator", order, b"secret of the order")
        self.write("order", entry, upload)

    def decide(self, what, then=lambda decided: None):
        id = f"d{next(self.sim.ids)}"
        if isinstance(what, requests.Retire | requests.Abandon):
            self.given_up.update(what.hosts if isinstance(what, requests.Retire) else [what.vm])

        def answered(world):
            if id not in self.results:
                decided, problem = decision(world, id)
                self.results[id] = decided or problem
                self.sim.counts[f"{type(what).__name__.lower()}{'' if decided else ' refused'}"] += 1
                then(decided)

        asked = requests.Decision(id=id, what=what)
        entry = entries.Decide("operator", asked, id.encode())
        self.write(id, entry, answered)
        return id

    def roster(self):
        boxes = [agent.box for agent in self.sim.survivors()]
        return self.decide(requests.Roster(hosts=[{"host": b.host, "kind": b.kind, "rack": b.rack} for b in boxes]))

    def epoch(self, advance):
        self.look(lambda reader: self.decide(requests.Epoch(generation=self.signed(reader.status(), advance))))

    def release(self, subnet=""):
        reserved = self.sim.promises.answers.reserved
        reserved.releasing(subnet)
        return self.decide(requests.Release(subnet=subnet), lambda _: reserved.released(subnet))

    def add_subnet(self, subnet, network, cidr):
        fields = {"subnet": subnet, "network": network, "cidr": cidr}
        self.sim.truth.subnets[subnet] = rows(subnets=[fields])["subnets"][0]
        self.sim.promises.owed.added_subnets.add(subnet)
        return self.decide(requests.AddSubnet(**fields))

    def plan(self, goal):
        def draft(reader):
            try:
                plan = reader.draft(goal)
            except Refused:
                return
            if goal.goal == "leftovers":
                for step in plan.steps:
                    self.sim.promises.answers.offered(reader, step)
                self.tidy([step for step in plan.steps if not self._is_awaited(step)], plan.generation, plan.index)
            elif plan.steps:
                self.decide(requests.Apply(approvals=self.approve(plan.steps, plan.generation)))

        self.look(draft)

    def tidy(self, steps, generation, drafted):
        """Approves these steps of `plan leftovers`."""
        signed = self.approve(steps, generation, drafted=drafted)
        self.sim.promises.tidying |= dict.fromkeys(signed, self.clock.now)
        return signed and self.decide(requests.Apply(approvals=signed))

    def approve(self, steps, generation, lasts_s=600, drafted=0):
        whole = len(steps), drafted
        plan, terms = f"plan{next(self.sim.ids)}", (generation, TODAY + self.clock.now + lasts_s)
        approvals = [
            Approval(plan, n, step.host, step.boot, step.action, step.resource, step.rows, *terms, step.kept, *whole)
            for n, step in enumerate(steps)
        ]
        signed = [sign(approval, KEY) for approval in approvals]
        self.sim.promises.approved |= dict(zip(signed, approvals, strict=True))
        return signed

    def _is_awaited(self, step):
        """To approve is to say that no VM is still to come for it. Those that have come are the store's to notice."""
        truth, flights = self.sim.truth, self.sim.plane.flights
        if step.action == "unexport":
            travelling = any(name[1][1] in self.sim.plane.moving for name in truth.attached(step.resource))
            return travelling or (step.resource in truth.multiattach and bool(flights))
        ports = [truth.lives.get(("ports", (row[2],))) for row in step.rows["ips"]]
        return any(port and port.first[2] in flights for port in ports)
