"""A seed in which the operator's word on a host, or the rebuild itself, is crossed with a restore.

A host comes back and gets a VM, often while few others can hear of that. The store then goes back to a copy from
before, the host goes dark, and other callers ask for what that VM has.
"""

from random import Random

from rollcall.model import requests
from tests.sim.restores import copy_of_store, roll_back

SETTLE_S = 12  # For a host to be missed, and for a word's wait to end.


class Returns:
    def __init__(self, chaos):
        self.chaos, self.sim, self.clock = chaos, chaos.sim, chaos.clock
        self.random = Random(f"returns {chaos.seed}")
        hypervisors = [host for host, agent in self.sim.agents.items() if agent.box.kind == "hypervisor"]
        self.host = self.random.choice(hypervisors)
        self.hypervisors = [host for host in hypervisors if host != self.host]
        self.others = [host for host in self.sim.agents if host != self.host]
        self.word, self.given = None, {}  # The operator's on the host; and by request, its address.

    def play(self):
        self.sim.start().clock.run(1)
        is_early = self._maybe(0.25)
        copy = self._before_the_rebuild() if is_early else self._around_a_word()
        made = [self._ask(self.host) for _ in range(self.random.randint(1, 2))]
        self._wait_for_answers()
        is_wiped = self._lose(copy)
        # Only a majority of a list of hosts can tell such a copy from a new store, which takes a UUID to be new.
        self._ask_again(made, reuses_uuids=not is_early or (bool(self.sim.backup) and not is_wiped))

    def _maybe(self, share):
        return self.random.random() < share

    def _hide_some(self):
        """Cuts off none, some or all of the other hosts."""
        share = self.random.choice([0, 0, 0.5, 1, 1])
        if hidden := [host for host in self.others if self._maybe(share)]:
            self.sim.cut(*hidden)
            self.clock.run(SETTLE_S)

    def _before_the_rebuild(self):
        self._hide_some()
        copy = copy_of_store(self.sim)
        self.sim.rebuild().clock.run(SETTLE_S)
        return copy

    def _around_a_word(self):
        """The host is empty, so the word on it is true when it is given."""
        sim, agent = self.sim, self.sim.agents[self.host]
        sim.rebuild()
        if not sim.is_accounted_for() or self._maybe(0.3):
            sim.decide(sim.operator.roster())
        agent.kill()
        self.clock.run(SETTLE_S)
        word = self.word = self.random.choice([requests.Attest, requests.Attest, requests.Retire, None])
        if word:
            sim.decide(word(hosts=[self.host]))
        self.clock.run(SETTLE_S)
        copy = copy_of_store(sim)
        self._hide_some()
        agent.start()
        self.clock.run(6)
        if word:
            sim.decide(requests.Readmit(hosts=[self.host]))
        return copy

    def _ask(self, host, vm=None, **terms):
        """A range that the operator has just added needs no other host's answer, so it is open while they are away."""
        if not terms and (self.sim.network.cut or self._maybe(0.2)):
            number = next(self.sim.ids)
            terms["subnet"] = name = f"new{number}"
            self.sim.decide(self.sim.operator.add_subnet(name, name, f"10.{100 + number // 250}.{number % 250}.0/24"))
            self.clock.run(2)
        vm = vm or self.random.choice([None, None, ""])
        return self.sim.clients.provision(vm, host=host, vcpus=1, ram_mb=1, **terms)

    def _wait_for_answers(self):
        self.clock.run(SETTLE_S, until=lambda: not self.sim.clients.waiting)

    def _lose(self, copy):
        """Returns whether agents may have lost their disks."""
        sim, random = self.sim, self.random
        self.given = {id: answer.ip for id, answer in sim.clients.answers.items()}
        sim.agents[self.host].kill()
        if self.word is requests.Retire and not sim.agents[self.host].box.table("vms"):
            sim.destroyed.add(self.host)  # It was given nothing and now stays away, so the copy's word on it is true.
        sim.cut(*self.others)
        restarted, wiped = random.choice([(0, 0), (0, 0), (1, 0), (1, 0.5), (1, 1)])
        for agent in (sim.agents[host] for host in self.others if self._maybe(restarted)):
            agent.kill()
            if self._maybe(wiped):
                agent.swap_disk(None)
            agent.start()
        roll_back(sim, *copy)
        self.clock.run(5, until=sim.recovery.is_serving)
        if not sim.reader().status().generation:
            sim.network.heal()
            self.clock.run(SETTLE_S)
            sim.operator.ordered = False
            sim.rebuild()
        for step in random.choice([["heal"], ["heal", "advance"], ["advance", "heal"]]):
            sim.network.heal() if step == "heal" else sim.operator.epoch(advance=True)
            self.clock.run(5)
        self.clock.run(SETTLE_S)
        return bool(wiped)

    def _ask_again(self, made, reuses_uuids):
        """For each VM's id under a new request, for its address, and then each request as it was."""
        sim = self.sim
        sim.clients.survey()
        for request in made:
            sim.cut(self.host)  # So that a new range is used.
            self._ask(
                self.random.choice(self.hypervisors), request.vm if reuses_uuids or request.vm[14] != "4" else None
            )
            if request.subnet == "flat" and (ip := self.given.get(request.request)):
                self._ask(self.random.choice(self.hypervisors), subnet="flat", ip=ip)
            self._wait_for_answers()
            sim.clients.ask(request)
        self.clock.run(2)
