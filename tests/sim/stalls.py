"""Seeds about the age of answers. Hosts see changes only by scanning, and a caller reads every VM throughout."""

from random import Random

from rollcall.agent.machines.settings import Machine
from tests.sim.answers import FRESH_S
from tests.sim.owed import Violation

POLL_S = Machine(kind="hypervisor", sources=[]).poll_s
LONGEST_S = FRESH_S + 8


def poll_everywhere(sim):
    sim.prompt = 0
    for agent in sim.agents.values():
        agent.poll_s = POLL_S


def scan_now(agent):
    agent.core.machine_changed(agent.now)
    agent.flush()


class Stalls:
    """VMs change, their hosts may fall silent before they have said so, and part of the path to the store stalls."""

    def __init__(self, chaos):
        self.sim, self.clock, self.random = chaos.sim, chaos.clock, Random(f"{chaos.seed} stalls")

    def _begin(self):
        poll_everywhere(self.sim)
        self.sim.start().clock.run(0.4)
        self.sim.rebuild().clients.survey()
        self.clock.run(self.random.uniform(1, 4))

    def _change_just_after_a_scan(self):
        """One VM on each host. Yields the hosts."""
        for box, vm in {box: vm for vm, box in self.sim.plane.settled_vms()}.items():
            scan_now(self.sim.agents[box.host])
            self.sim.plane.switch(vm, box)
            yield box.host

    def play(self):
        sim, clock, random = self.sim, self.clock, self.random
        self._begin()
        silence = random.choice([sim.cut, sim.cut, self._pause, None])
        for host in self._change_just_after_a_scan():
            if silence:
                clock.after(random.uniform(POLL_S - 0.5, POLL_S), silence, host)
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
        for gateway in self.sim.gateways:
            gateway.kill(silently=True)

    def _hang_gateways(self, seconds=0):
        for gateway in self.sim.gateways:
            gateway.paused_until = self.clock.now + (seconds or self.random.uniform(3, 7))

    def _kill_gateways_and_leader(self):
        self._kill_gateways()
        if leader := self.sim.leader():
            leader.kill()

    def _hang_disks(self):
        for replica in self.sim.replicas:
            replica.disk_seconds = LONGEST_S - POLL_S

    def _hold_batches(self):
        for replica in self.sim.replicas:
            replica.bulk_stalled_until = self.clock.now + LONGEST_S - POLL_S

    def _hang_stores(self):
        for replica in self.sim.replicas:
            replica.store_stalled_until = self.clock.now + self.random.uniform(3, LONGEST_S - POLL_S)

    def _isolate_leader(self):
        if leader := self.sim.leader():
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


class Delays(Stalls):
    """VMs change unheard. Then the last word of their hosts is held up on its way, and its sender dies."""

    def play(self):
        sim, clock, random = self.sim, self.clock, self.random
        self._begin()
        if random.random() < 0.5:
            self._hold_batches()
            if random.random() < 0.5:
                self._send_reports_with_no_news()
            list(self._change_just_after_a_scan())
        else:
            for host in self._change_just_after_a_scan():
                clock.after(random.uniform(1, POLL_S - 0.7), sim.cut, host)
        clock.run(POLL_S + random.uniform(0, 3))
        random.choice([self._hold_renewals, self._hold_entries])(random.uniform(1.5, 4))
        clock.run(LONGEST_S - POLL_S)

    def _send_reports_with_no_news(self):
        """Changes must wait behind them."""
        for agent in self.sim.agents.values():
            agent.core._audit.due_at = 0
            scan_now(agent)
        self.clock.run(0.1)

    def _hold_renewals(self, seconds):
        sim = self.sim
        links = {(gateway.name, replica.name) for gateway in sim.gateways for replica in sim.replicas}
        sim.network.cut |= links
        self.clock.run(1.2)
        for gateway in sim.gateways:
            gateway.kill()
        self.clock.after(seconds, sim.network.cut.difference_update, links)

    def _hold_entries(self, seconds):
        leader = self.sim.leader()
        for replica in self.sim.replicas:
            replica.paused_until = self.clock.now + (replica is not leader) * (1.1 + seconds)
        self.clock.run(1.1)
        self._kill_gateways_and_leader()


class Hiccups(Stalls):
    """A leader is lost or the gateways stall, for less than a lease. That must silence no host but one that is dead."""

    def play(self):
        sim, clock, random = self.sim, self.clock, self.random
        self._begin()
        for agent in sim.agents.values():
            clock.after(random.uniform(0, POLL_S), scan_now, agent)
        clock.run(POLL_S)
        if dead := random.choice([None, "hv1"]):
            self._pause(dead)
        clock.run(random.uniform(0, 4))
        random.choice([self._lose_leader, self._elect_slowly, self._stall_gateways])()
        for _ in range(round(FRESH_S / 0.5)):
            clock.run(0.5)
            sources = sim.world.state.fleet.sources.values()
            if hosts := [each.host for each in sources if (each.quiet or each.resumed) and each.host != dead]:
                raise Violation("needless", f"{hosts} answered every ping, and were called silent")

    def _stall_gateways(self):
        self._hang_gateways(self.random.uniform(3, 4.7))

    def _lose_leader(self):
        leader = self.sim.leader()
        self.random.choice([leader.kill, lambda: leader.kill(reset=False), self._isolate_leader])()

    def _elect_slowly(self):
        """The old leader last heard of one host in the middle of a short pause."""
        self.sim.agents["sw1"].paused_until = self.clock.now + 2.5
        self.clock.run(2.5)
        self.sim.leader().kill()
        for replica in self.sim.replicas:
            replica.paused_until = self.clock.now + self.random.uniform(3.5, 4.3)
