"""Overrides given while the faults go on. `python -m tests.log.overrides FIRST COUNT` runs many seeds.

`tests.log.simulation` gives one only on a healed network, and only in some seeds. Here every seed gives one that names
all replicas, while some disk still holds every acknowledged entry. So nothing may be lost, whatever happens next.
"""

from contextlib import suppress

from rollcall.replica.log.core.overrides import NoOverride
from tests.log import simulation
from tests.log.fakes import FakeFolder


class Overrides(simulation.Chaos):
    sizes = (3, 3, 5)

    def run(self):
        self.calm = True  # No disk is spoiled at a restart, but for those that `strand` empties.
        self.strand()
        self.override()
        self.calm = False
        self.load()
        faults = [self.isolate, self.cut_one_way, self.garble, self.pause, self.fill_disk, self.slow_disk]
        faults += [self.false_hint, self.bounce, self.network.heal]
        for _ in range(12):
            self.random.choice(faults)()
            self.clock.run(self.random.choice([0, 0.05, self.gap]) * self.random.random())
        self.calm = True
        self.recover()
        return self.cluster.counts

    def strand(self):
        """A bare majority gets ahead. Then all restart, and all of it but one have lost their disks."""
        cluster = self.cluster
        if not self.clock.run(10, cluster.serving):
            raise simulation.Violation("a new cluster does not serve")
        self.garble()
        self.network.late = 0.25
        self.clock.run(self.random.random())
        leader = cluster.leader() or cluster.machines[0]
        others = self.random.sample([each for each in cluster.machines if each is not leader], cluster.size - 1)
        behind, ahead = others[: cluster.size // 2], [leader, *others[cluster.size // 2 :]]
        self.network.cut = {(one.number, other.number) for one in ahead for other in behind}
        for _ in range(self.random.randint(1, 5)):
            cluster.commit(leader, 0.2)
        for machine in self.random.sample(ahead, cluster.size // 2):
            machine.kill(reset=self.random.random() < 0.5)
            machine.folder = FakeFolder()
        for machine in cluster.up():
            machine.kill(power_loss=True, reset=self.random.random() < 0.5)
        for machine in cluster.machines:
            machine.start()
        self.network.cut = set()

    def override(self):
        cluster, node = self.cluster, self.random.choice(self.cluster.machines).node
        self.clock.run(self.random.choice([0, 0.3, 3]) * self.random.random())
        self.clock.run(10, lambda: len(node.member.present()) == cluster.size)
        with suppress(NoOverride):
            node.override()
            cluster.counts["overrides under faults"] += 1

    def false_hint(self):
        machine = self.anyone()
        machine.peer_lost(self.random.choice(list(machine.node.member.peers)))

    def bounce(self):
        machine = self.anyone()
        machine.kill(power_loss=True, reset=self.random.random() < 0.5)
        machine.start()


if __name__ == "__main__":
    simulation.main(Overrides)
