"""A seed in which sessions end in the middle of a provision's actions. Faults at random times seldom hit those."""

from tests.sim.restores import SUBNETS

ROUNDS = 4


class Interruptions:
    def __init__(self, chaos):
        self.sim, self.clock, self.random = chaos.sim, chaos.clock, chaos.random

    def play(self):
        sim = self.sim
        sim.start().clock.run(0.4)
        sim.rebuild().decide(sim.operator.roster())
        for _ in range(ROUNDS):
            self._interrupt_one()

    def _interrupt_one(self):
        sim, random = self.sim, self.random
        for agent in sim.agents.values():
            agent.act_s = random.uniform(0.1, 2)
        action = f"did {random.choice(['bind', 'export', 'create', 'create'])}"
        begun = sim.counts[action] + sim.counts["did create"]
        sim.clients.provision(subnet=random.choice(SUBNETS), volume=random.choice(["", "v3", "shared"]), vcpus=1)
        self.clock.run(6, until=lambda: sim.counts[action] + sim.counts["did create"] > begun)
        if random.random() < 0.3:
            sim.operator.epoch(advance=True)
        else:
            for end in [end for gateway in sim.gateways for end in gateway.peers.values()]:
                end.reset()
        self.clock.run(random.uniform(0, 3))
