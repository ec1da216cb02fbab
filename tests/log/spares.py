"""Spares among the log's random faults. `python -m tests.log.spares FIRST COUNT` runs many seeds."""

from dataclasses import replace
from functools import partial

from tests.log import members, simulation
from tests.log.members import change
from tests.log.simulation import Violation

HASTY = replace(simulation.TUNING, dead_after=0.3, steady_for=0.05)  # So that most faults end in a swap.


def spread_out(cluster, zones):
    """`zones` has a letter for each replica. Those beyond the first ones are added as spares."""
    spares = range(cluster.size, len(zones))
    assert not cluster.settle(change(spares=spares)).refusal
    seen = cluster.settle().members.configuration
    assert not cluster.settle(change(zones=dict(enumerate(zones)), after=seen)).refusal
    assert cluster.clock.run(5, cluster.serving)


class Swaps(members.Changes):
    sizes, cluster_type = (3, 5), staticmethod(partial(members.Cluster, tuning=HASTY))

    def __init__(self, seed):
        super().__init__(seed)
        cluster, random = self.cluster, self.random
        zones = {3: "abc", 5: "aabbc"}[cluster.size] + random.choice(["b", "cc", "abc"])
        self.new_machines(len(zones) - cluster.size)
        spread_out(cluster, zones)
        self.faults = [fault for fault in self.faults if fault != self.change_members]
        self.faults += [self.lose_a_zone] * 4 + [self.hang_credentials] + [self.change_members] * random.choice([0, 2])

    def lose_a_zone(self):
        self.network.heal()
        self.clock.run(5, lambda: len(self.cluster.up()) == len(self.cluster.machines) and self.cluster.serving())
        zones = self.cluster.in_force.zones
        lost = self.random.choice(sorted(zones.values()))
        for number in (number for number in zones if zones[number] == lost):
            if (machine := self.cluster.machines[number]).node:
                machine.kill(power_loss=True)
                self.clock.after(self.random.uniform(0.4, 3), self.restart, machine)
        self.strike_at_a_step()

    def hang_credentials(self):
        for machine in self.random.sample(self.cluster.machines, self.random.randint(1, 3)):
            machine.outside_hangs = True
            self.clock.after(self.random.uniform(0, 8), setattr, machine, "outside_hangs", False)

    def finish(self):
        cluster, has_changed = self.cluster, self.change_members in self.faults
        if not has_changed and not self.clock.run(15, lambda: not cluster.in_force.vital_zone):
            raise Violation(f"one zone keeps a majority: {cluster.in_force}")
        if not has_changed and {len(voters) for voters in cluster.ever} != {cluster.size}:
            raise Violation(f"the number of voters changed: {cluster.ever}")
        self.clock.run(2 * HASTY.silence)
        super().finish()


if __name__ == "__main__":
    simulation.main(Swaps)
