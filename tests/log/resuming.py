"""The log under faults, with markers and with a minority that is long silent. So restarted replicas often resume.

`python -m tests.log.resuming FIRST COUNT` runs many seeds.
"""

from tests.log import members, simulation, spares


class Markers:
    """Adds to any chaos."""

    def __init__(self, seed):
        super().__init__(seed)
        self.faults += [self.lose_a_site, self.lose_a_site, *[self.restart_a_process] * 3, self.copy_disk]
        self._resumed = set()

    def load(self):
        for machine in self.cluster.up():
            machine.has_marker, member = True, machine.node.member
            if member.current and not member._rejoined:
                self._resumed.add(member.boot)
        self.cluster.counts["resumed"] = len(self._resumed)
        super().load()

    def lose_a_site(self):
        machines = self.cluster.members()
        for machine in self.random.sample(machines, (len(machines) - 1) // 2):
            machine.paused_until = self.clock.now + self.random.uniform(2, 4.5)

    def restart_a_process(self):
        """Only its process ends, so the marker stays. Its disk may still be swapped."""
        if (machine := self.anyone()).node:
            machine.kill()
            self.clock.after(self.random.uniform(0, 0.2), self.restart, machine)
            self.clock.run(self.random.uniform(0, 1.5))


class Resuming(Markers, simulation.Chaos):
    sizes = (3, 3, 5)


KINDS = [type(kind.__name__, (Markers, kind), {}) for kind in (members.Changes, spares.Swaps)]


def any_kind(seed):
    return [Resuming, Resuming, *KINDS][seed % 4](seed)


if __name__ == "__main__":
    simulation.main(any_kind)
