"""Names the cause of a breach, if it is a known issue. A cause is the name of its file in journal/bugs.

The checks excuse nothing, and ask this only after they have found a breach. Each condition is as narrow as its issue,
since a wide one would hide a broken rule. When an issue is fixed, delete its lines here.
"""

from tests.sim.grounds import Grounds
from tests.sim.owed import Violation

# Those of `Grounds` that are known issues. The others are what the fourth rule means to cost.
DOUBTS = {"never seen again": "evidence-lost"}


class Known:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self.grounds = Grounds(sim)

    def history_lost(self):
        self.grounds.history_lost()

    def review(self, reader, rows, held):
        """At each state of the store, before it is checked."""
        self.grounds.note(reader, rows, held)

    def cause(self, breach):
        """Empty if it is no known issue."""
        return getattr(self, f"_of_{breach.promise}", lambda _: "")(breach)

    def needs_a_human(self, name, reading):
        """Whether today's rules leave this doubt to the operator. If it is a known issue, that is recorded."""
        ground = self.grounds.of(name[1][0], reading.reason == "moving")
        if ground:
            self.sim.counts[f"abandoned, {ground}"] += 1
        if cause := DOUBTS.get(ground):
            self.sim.breaches.setdefault(cause, Violation("doubt", f"{name} is gone, and needs `abandon`: {ground}"))
        return bool(ground)
