"""A seed of stalls. VMs change, their hosts may fall silent before they have said so, and then part of the path to the
store stalls too. A caller reads every VM throughout."""

from random import Random

from rollcall.agent.machines.settings import Machine
from tests.sim.answers import FRESH_S

POLL_S = Machine(kind="hypervisor", sources=[]).poll_s
LONGEST_S = FRESH_S + 8


class Stalls:
    def __init__(self, chaos):
        self.sim, self.clock, self.random = chaos.sim, chaos.clock, Random(f"{chaos.seed} stalls")

    def play(self):
        sim, clock, random = self.sim, self.clock, self.random
        sim.prompt = 0
        sim.start().clock.run(0.4)
        sim.rebuild().clients.survey()
        clock.run(random.uniform(1, 4))
        silence = random.choice([sim.cut, sim.cut, self._pause, None])
        for box, vm in {box: vm for vm, box in sim.plane.settled_vms()}.items():
            sim.agents[box.host].polls_from = clock.now + POLL_S  # The change comes just after a scan.
            sim.plane.switch(vm, box)
            if silence:
                sim.stalled.add("host")
                clock.after(random.uniform(POLL_S - 0.5, POLL_S), silence, box.host)
        of_gateways = [self._kill_gateways, self._hang_gateways, self._hang_gateways, self._kill_gateways_and_leader]
        of_store = [self._hang_disks, self._hold_batches, self._hang_stores, self._isolate_leader, self._hold_an_order]
        if silence or random.random() < 0.5:
            clock.after(POLL_S + random.uniform(0, 4), random.choice(of_gateways))
        if not silence or random.random() < 0.3:
            clock.after(random.uniform(0, POLL_S), random.choice(of_store))
        clock.run(LONGEST_S)

    def _pause(self, host):
        self.sim.agents[host].paused_until = self.clock.now + LONGEST_S - POLL_S

    def _kill_gateways(self):
        self.sim.stalled.add("gateway")
        for gateway in self.sim.gateways:
            gateway.kill(silently=True)

    def _hang_gateways(self, seconds=0):
        self.sim.stalled.add("gateway")
        for gateway in self.sim.gateways:
            gateway.paused_until = self.clock.now + (seconds or self.random.uniform(3, 7))

    def _kill_gateways_and_leader(self):
        self._kill_gateways()
        if leader := self.sim.leader():
            self.sim.stalled.add("leader")
            leader.kill()

    def _hang_disks(self):
        for replica in self.sim.replicas:
            replica.disk_seconds = LONGEST_S - POLL_S

    def _hold_batches(self):
        self.sim.stalled.add("batches")
        for replica in self.sim.replicas:
            replica.bulk_stalled_until = self.clock.now + LONGEST_S - POLL_S

    def _hang_stores(self):
        for replica in self.sim.replicas:
            replica.store_stalled_until = self.clock.now + self.random.uniform(3, LONGEST_S - POLL_S)

    def _isolate_leader(self):
        if leader := self.sim.leader():
            self.sim.stalled.add("leader")
            self.sim.network.isolate(leader.name, [each.name for each in self.sim.replicas if each is not leader])

    def _hold_an_order(self):
        """A registrar is paused as its order is sent, and wakes after its gateway's lease has run out."""
        sim, registrar = self.sim, self.sim.agents["sw1"]
        sim.clients.provision(subnet="wide", vcpus=1)

        def watch(tries):
            if sim.promises.answers.witness.tasks("sw1"):
                self.clock.after(0.005, self._hang_gateways, 11)
                registrar.paused_until = self.clock.now + 9
            elif tries:
                self.clock.after(0.001, watch, tries - 1)

        watch(500)
