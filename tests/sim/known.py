"""Names the cause of a breach, if it is a known issue. A cause is the name of its file in journal/bugs.

The checks excuse nothing, and ask this only after they have found a breach. Each condition is as narrow as its issue,
since a wide one would hide a broken rule. When an issue is fixed, delete its lines here.
"""

import ast
from math import inf

from tests.sim.grounds import Grounds
from tests.sim.lookalikes import Lookalikes
from tests.sim.owed import Violation
from tests.sim.truth import names_in

# Those of `Grounds` that are known issues. The others are what the fourth rule means to cost.
DOUBTS = {"events lost": "evidence-lost", "an aborted copy": "deleted-after-an-abort"}
LATEST_S = 14  # How old an answer gets when a gateway fails before it has said that a host is behind.
OF_TWINS = ("absence", "complete", "double")  # What a thing that was given out twice goes on to break.
ANSWERS = ("created", "refusal", "era")  # Promises about a request, not about a thing.


class Known:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self.lookalikes, self.grounds = Lookalikes(sim), Grounds(sim)
        # By history: when the store read `rolled-back`, when its epoch was advanced, and when it first heard each host.
        self._objected_at, self._advanced_at, self._heard_at = {}, {}, {}
        self._earlier = {}  # By life or request id: the breaches that had a cause.
        self._made_twice = {}  # By the id of a VM that was made while another had it: the cause.
        self._reported_at = {}  # By history and VM.
        self._advanced_early = set()  # Histories whose epoch was advanced before every agent had reported.
        self._held, self._generation = {}, 0

    def history_lost(self):
        self._generation = 0
        self.lookalikes.history_lost()
        self.grounds.history_lost()

    def review(self, reader, status, hosts, rows, held, readings):
        """At each state of the store, before it is checked."""
        history, now = self.sim.promises.history, self.sim.clock.now
        heard = self._heard_at.setdefault(history, {})
        if status.phase == "rolled-back":
            self._objected_at.setdefault(history, now)
        if status.generation > self._generation > 0:
            self._advanced_at.setdefault(history, now)
            if any(host not in heard and view.status != "retired" for host, view in hosts.items()):
                self._advanced_early.add(history)
        for host in self.sim.promises.owed.heard:
            heard.setdefault(host, now)
        self._generation, self._held = status.generation, held
        self.lookalikes.review(rows, readings)
        for name in (name for name in self.lookalikes.reported if name[0] == "vms"):
            self._reported_at.setdefault((history, name[1][0]), now)
        self.grounds.note(reader, hosts, rows, held)

    def cause(self, breach):
        """Empty if it is no known issue."""
        subject = self._subject(breach)
        if cause := getattr(self, f"_of_{breach.promise}", lambda _: "")(breach):
            found = cause, breach.promise, self.sim.promises.history, self.sim.clock.now
            self._earlier.setdefault(subject, []).append(found)
            if breach.promise == "double" and breach.thing[0] == "vms" and subject:
                self._made_twice[breach.request.vm] = cause
        return cause or self._follows_from(breach, subject)

    def is_beyond_repair(self, violation):
        """One VM id was made in two subnets, which is a breach already. The store takes them for one network."""
        receipts = self.sim.promises.receipts
        joined = any(len({made.rows["ips"][0][0] for made in receipts.makings_of(vm)}) > 1 for vm in self._made_twice)
        _, _, listed = str(violation).partition("these to come right: ")
        problems = ast.literal_eval(listed) if listed and violation.promise == "progress" else []
        conflicts = [each for each in problems if each.endswith("reads unknown conflict")]
        return joined and bool(conflicts) and all(each in conflicts or "the cloud is" in each for each in problems)

    def _subject(self, breach):
        return breach.request.request if breach.promise in ANSWERS else self.truth.lives.get(breach.thing)

    def _follows_from(self, breach, subject):
        """A copy keeps a wrong answer. And what was given out twice is one thing to the truth, but two to the store."""
        lapse, now = self.lookalikes.lapses.get(subject), self.sim.promises.history
        for cause, promise, history, at in self._earlier.get(subject, ()) if subject else ():
            is_kept = promise == breach.promise and not now.has_lost(history, at)
            if (promise == "double" and breach.promise in OF_TWINS) or (
                is_kept and (promise in ANSWERS or (lapse and lapse.until == inf))
            ):
                return cause
        makings_of = self.sim.promises.receipts.makings_of
        for vm, cause in self._made_twice.items() if breach.promise in OF_TWINS else ():
            if any(breach.thing in names_in(made.rows) for made in makings_of(vm)):
                return cause
        return ""

    # What a restored store knew.

    def _is_unnoticed(self, history, at):
        """No agent had objected to it, and no operator had advanced its epoch."""
        return bool(history.parent) and at < min(
            each.get(history, inf) for each in (self._objected_at, self._advanced_at)
        )

    def _was_born_since_a_copy(self, life, history):
        return bool(history.parent) and (
            life.born >= history.copied_at or self._was_born_since_a_copy(life, history.parent)
        )

    def _passes_for_a_power_cut(self, history):
        return history not in self._objected_at and history not in self._advanced_early

    def _lost_makings(self, vm, history):
        makings = self.sim.promises.receipts.makings_of(vm)
        return [made for made in makings if history.has_lost(made.issue.history, made.issue.at)]

    # Reads.

    def _of_absence(self, breach):
        life, history = self.truth.lives[breach.thing], self.sim.promises.history
        lapse = self.lookalikes.lapses.get(life)
        if lapse and lapse.until == inf and not self.lookalikes.is_expected(breach.thing, self._held):
            return self._of_lapse(lapse, history)
        is_lost = not life.seen and self._was_born_since_a_copy(life, history)
        return is_lost and self._is_unnoticed(history, self.sim.clock.now) and "unnoticed-restore"

    _of_complete = _of_absence

    def _of_lapse(self, lapse, history):
        if not lapse.restored:
            return "passes-for-a-deletion"
        if (history, lapse.vm) not in self._reported_at:
            return "address-of-a-lost-flight"
        return self._passes_for_a_power_cut(history) and "wiped-host-hides-a-restore"

    def _of_stale(self, breach):
        stalled = self.sim.stalled
        if "gateway" not in stalled or breach.age > LATEST_S:
            return ""
        if "host" in stalled:
            return "named-host-shows-late" if "leader" in stalled else "change-shows-late"
        return "batches" in stalled and "unsaved-change-shows-late"

    def needs_a_human(self, name, reading):
        """Whether today's rules leave this doubt to the operator. If it is a known issue, that is recorded."""
        ground = self.grounds.of(name[1][0], reading.reason == "moving")
        if ground:
            self.sim.counts[f"abandoned, {ground}"] += 1
        if cause := DOUBTS.get(ground):
            self.sim.breaches.setdefault(cause, Violation("doubt", f"{name} is gone, and needs `abandon`: {ground}"))
        return bool(ground)

    # Requests.

    def _of_era(self, breach):
        return "requests-outlive-their-era"

    def _of_refusal(self, breach):
        return self._of_denial(breach) if getattr(breach, "was_made", False) else self._of_lost_refusal(breach)

    def _of_lost_refusal(self, breach):
        history, receipts = self.sim.promises.history, self.sim.promises.receipts
        attempts = receipts.attempts(breach.request.name)
        told = [told for sent in attempts for told in receipts.told.get(sent.request.request, ())]
        lost = [history.has_lost(each.history, each.at) for each in told if each.answer.outcome == "refused"]
        return any(lost) and "refusal-lost-in-a-restore"

    def _of_created(self, breach):
        return self._was_credited_unnoticed(breach.request.vm) and "unnoticed-restore"

    def _was_credited_unnoticed(self, vm):
        """A request for it was open in the copy, and the VM was reported before anyone knew of the restore."""
        history, sent = self.sim.promises.history, self.sim.promises.receipts.sent.values()
        while history.parent:
            was_open = any(
                each.request.vm == vm and not history.has_lost(each.history, each.at) and each.at < history.began_at
                for each in sent
            )
            reported_at = self._reported_at.get((history, vm), inf)
            if was_open and self._lost_makings(vm, history) and self._is_unnoticed(history, reported_at):
                return True
            history = history.parent
        return False

    def _of_denial(self, breach):
        history, now, vm = self.sim.promises.history, self.sim.clock.now, breach.request.vm
        if not (lost := self._lost_makings(vm, history)):
            return ""
        if self._is_unnoticed(history, now):
            return "restore-refuses-made-vm"
        if self._was_credited_unnoticed(vm):
            return "unnoticed-restore"
        if any(made not in lost for made in self.sim.promises.receipts.makings_of(vm)):  # That grant is judged apart.
            return "restore-loses-a-departure"
        return self._of_unseen_vm(vm, history, now)

    def _of_double(self, breach):
        thing, (at, history, _) = breach.thing, breach.issue
        life = self.truth.lives.get(thing)
        lapse = self.lookalikes.lapses.get(life)
        if lapse and lapse.until > at and not lapse.restored and thing[0] != "attachments":
            return "passes-for-a-deletion"
        if life and life.seen and life.seen_at < at:
            return ""
        if self._is_unnoticed(history, at) and (not life or self._was_born_since_a_copy(life, history)):
            return "unnoticed-restore"
        if thing[0] == "vms":
            if not (lost := self._lost_makings(thing[1][0], history)):
                return ""
            if self._reported_at.get((history, thing[1][0]), inf) > at and self._has_no_sign(breach, lost[-1]):
                return "vm-made-again-beside-a-registrar"
            return self._of_unseen_vm(thing[1][0], history, at)
        return thing[0] == "ips" and lapse and lapse.until > at and self._of_lapse(lapse, history)

    def _has_no_sign(self, breach, made):
        """A host that may have the VM was unheard, and the subnet that was asked for could do without it."""
        (at, history, _), subnet = breach.issue, breach.request.subnet
        heard, hypervisors = (
            self._heard_at[history],
            [box for box in self.truth.boxes.values() if box.kind == "hypervisor"],
        )
        unheard = [box for box in hypervisors if heard.get(box.host, inf) > at and box.host not in self.sim.destroyed]
        if not any(self.truth.reaches(subnet, box) for box in unheard):
            return bool(unheard)
        address = made.rows["ips"][0][:2]
        is_bound = self.truth.registrars(*address) and ("ips", address) not in self.sim.plane.unbound
        return self._objected_at.get(history, inf) > at and self.truth.registrar(subnet) and not is_bound

    def _of_unseen_vm(self, vm, history, at):
        """A lost history made it, and the store had no report of it, or had trimmed them since its deletion."""
        life = self.truth.lives.get(("vms", (vm,)))
        lapse = self.lookalikes.lapses.get(life)
        if self._reported_at.get((history, vm), inf) < at and ("vms", (vm,)) in self.lookalikes.reported:
            return ""
        return (not life or (lapse and lapse.until > at)) and "restore-loses-a-departure"
