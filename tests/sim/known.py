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
        return ""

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

    def _of_denial(self, breach):
        """A request is told that it has no VM, because that reads `absent`."""
        return self._of_absence(breach) if breach.thing in self.truth.lives else ""

    def _of_double(self, breach):
        thing, (at, history, _) = breach.thing, breach.issue
        lapse = self.lookalikes.lapses.get(self.truth.lives.get(thing))
        return thing[0] != "attachments" and lapse and lapse.until > at and self._of_lapse(lapse, history)
