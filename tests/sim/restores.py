"""A seed of episodes. In each the store is copied and goes on working, then it is restored or loses its power, and then
every request that was ever sent is sent again."""

import heapq
from random import Random
from uuid import UUID

from msgspec.structs import replace

from rollcall.model import requests

SUBNETS = ("wide", "flat", "near")
ADVANCES = ("early", "early", "when told", "when told", "never")  # When the operator advances the epoch.


def copy_of_store(sim):
    """For `roll_back`."""
    ends = max(replica.node.member.log.last for replica in sim.replicas)
    return [replica.folder.copy() for replica in sim.replicas], sim.clock.now, ends


def roll_back(sim, folders, copied_at, index):
    """The whole store is restored from an old copy."""
    sim.counts["rollbacks"] += 1
    for replica, folder in zip(sim.replicas, folders, strict=True):
        if replica.node:
            replica.kill()
        replica.folder, replica.copies, replica.spoiled = folder.copy(), [], ""
    # A restore takes longer than any packet lives.
    sim.clock._events[:] = [event for event in sim.clock._events if getattr(event[2], "__name__", "") != "from_peer"]
    heapq.heapify(sim.clock._events)
    sim.promises.history_lost(copied_at, index)
    sim.clients.history_lost()
    sim.operator.waiting.clear()
    for replica in sim.replicas:
        replica.start()


class Episodes:
    """Each part draws from a stream of its own, so a seed keeps most of its story when the product's timing changes."""

    def __init__(self, chaos):
        self.chaos, self.sim, self.clock = chaos, chaos.sim, chaos.clock
        self.copies = []

    def play(self):
        sim = self.sim
        for host, agent in sim.agents.items():
            agent.queue.share, agent.queue.random = self.chaos.profile.late, Random(f"{self.chaos.seed} {host}")
            agent.queue.is_printed = agent.queue.random.random() < self.chaos.profile.printed
        sim.start().clock.run(0.4)
        sim.rebuild()
        if not sim.is_accounted_for():
            sim.decide(sim.operator.roster())
        sim.clients.survey()
        for episode in range(self.chaos.profile.episodes):
            for part in (self._work, self._blow, self._aftermath, self._return):
                self.random = self.chaos.random = Random(f"{self.chaos.seed} {episode} {part.__name__}")
                sim.plane.random = Random(self.random.random())
                part()

    def _within(self, seconds, action, *arguments):
        self.clock.after(self.random.uniform(0, seconds), action, *arguments)

    def _maybe(self, share):
        return self.random.random() < share

    def _hypervisors(self):
        return [agent for agent in self.sim.survivors() if agent.box.kind == "hypervisor"]

    def _copy(self):
        if all(replica.node and not replica.spoiled for replica in self.sim.replicas):
            self.copies.append(copy_of_store(self.sim))

    # What a restore will lose.

    def _work(self):
        sim, random = self.sim, self.random
        if self._maybe(0.2):
            sim.decide(requests.Seal(subnets=[random.choice(SUBNETS)]))
        if self._maybe(0.35):
            self._fail_and_retry()
        else:
            self._within(random.choice([0, 0, 0.5]), self._copy)
        for _ in range(random.randint(1, 3)):
            self._within(0.6, self._request, self._terms())
        for _ in range(random.randint(0, 4)):
            self._within(1.5, sim.plane.stir)
        for _ in range(random.randint(0, 2)):
            self._within(1.5, self.chaos.fault)
        if self._maybe(0.1):
            self.chaos.doom()
        self.clock.run(0.9)
        if "replugged" in self.chaos.kinds:
            self._replug()
        for _ in range(random.choice([0, 1, 2, 3])):
            self._send_off()
        self.clock.run(random.choice([0.05, 0.8, 1.2]))

    def _terms(self):
        random, terms = self.random, {}
        if self._maybe(0.4):
            terms["ip"] = random.choice(["", f"10.0.0.{random.randint(2, 7)}"])
            terms["volume"] = random.choice(["", "v1", "v2", "v3", "shared"])
            terms["host"] = random.choice(["", random.choice(self._hypervisors()).host])
        vm = random.choice([f"vm-{random.getrandbits(32):x}", str(UUID(int=random.getrandbits(128), version=4)), ""])
        return {
            "vm": vm,
            "is_careless": self._maybe(0.3),
            "subnet": random.choice(SUBNETS),
            "vcpus": 1,
            "ram_mb": 1,
        } | terms

    def _request(self, terms):
        return self.sim.clients.provision(**terms)

    def _fail_and_retry(self):
        """The copy is made while a create is under way. That fails, and the caller uses its VM id for a new request."""
        sim, agent = self.sim, self.random.choice(self._hypervisors())
        terms = self._terms() | {"host": agent.host, "subnet": self.random.choice(["wide", "flat"])}
        agent.actuator, begun = "fails", sim.counts["did create"]
        first = self._request(terms)
        self.clock.run(1, until=lambda: sim.counts["did create"] > begun)
        self._copy()
        self.clock.run(1, until=lambda: first.request in sim.clients.answers)
        agent.actuator = ""
        if self._maybe(0.3):
            sim.clients.ask(replace(first, request=sim.clients.new_id(terms["is_careless"])))
        else:
            self._request(terms)

    def _replug(self):
        """Each VM that a request has made and been told of."""
        receipts, plane = self.sim.promises.receipts, self.sim.plane
        made = {each.rows["vms"][0][0] for id in receipts.told for each in receipts.made.get(id, ())}
        for vm, box in plane.settled_vms():
            if vm in made and box.vm(vm).get("ips"):
                plane.replug(vm, box)

    def _send_off(self):
        """A VM, often the newest, sets out on a long migration or is deleted."""
        plane = self.sim.plane
        if vms := plane.settled_vms():
            vm, box = self.random.choice([vms[-1], *self.random.choices(vms, k=2)])
            if "unbinding" in self.chaos.kinds and self._maybe(0.7):
                plane.unbind(vm, box)
            elif self._maybe(0.75) and (targets := plane.targets(vm, box)):
                plane.move(vm, box, self.random.choice(targets), "cold" if "cold" in plane.ways else "live")
            else:
                plane.delete(vm, box)

    # The store goes down. So may the agents, and some come back with less than they had.

    def _blow(self):
        sim, random = self.sim, self.random
        hosts, self.advance = [agent.host for agent in sim.survivors()], random.choice(ADVANCES)
        if (senders := [flight.source.host for flight in sim.plane.flights.values()]) and self._maybe(0.4):
            # The hosts that VMs have left cannot object, and are the first to report.
            self._restart(senders, wiped=1)
            self.chaos.cut_off([host for host in hosts if host not in senders], random.uniform(0.5, 2))
        else:
            restarted, wiped = random.choice([(0, 0), (0.5, 0.3), (1, 0), (1, 0.5), (1, 1)])
            self._restart([host for host in hosts if self._maybe(restarted)], wiped)
            self._darken(hosts)
        if self.copies and self._maybe(0.85):
            roll_back(sim, *random.choice([self.copies[-1]] * 3 + [random.choice(self.copies)]))
        else:
            self._power_cut()

    def _restart(self, hosts, wiped):
        """Their machines keep no journal."""
        for agent in (agent for agent in map(self.sim.agents.get, hosts) if agent.life):
            agent.kill()
            if self._maybe(wiped):
                agent.swap_disk(None)
            agent.lose_events()
            agent.start()

    def _darken(self, hosts):
        sim, random = self.sim, self.random
        makers = [made.box.host for listed in sim.promises.receipts.made.values() for made in listed]
        rack = random.choice(["r1", "r2"])
        dark = random.choice([[], [], makers[-1:], makers[-2:], [h for h in hosts if sim.truth.boxes[h].rack == rack]])
        self.chaos.cut_off(dark, random.choice([2, 4, 14]))
        if self.advance == "early":  # Before the agents are back, or most of them.
            self.chaos.cut_off([host for host in hosts if self._maybe(0.8)], random.uniform(1.5, 3.5))

    def _power_cut(self):
        self.sim.counts["power cuts"] += 1
        for replica in self.sim.replicas:
            if replica.node:
                replica.kill(power_loss=True)
        for replica in self.sim.replicas:
            replica.start()

    def _aftermath(self):
        sim, random = self.sim, self.random
        self.clock.run(3, until=sim.recovery.is_serving)
        if self.advance != "never":
            self.clock.run(0.3 if self.advance == "early" else random.uniform(1, 3))
            sim.operator.epoch(advance=True)
            self.clock.run(0.1)
        spread, sent = random.choice([0.3, 2, 4]), [each.request for each in sim.promises.receipts.sent.values()]
        for request in sent[-3:] if self._maybe(0.5) else ():
            self._within(0.3, self._request, self._rival_of(request))
        self.clock.after(0.3, self._ask_for_a_hidden_vm)
        for request in sent:
            self.clock.after(0.2, self._within, spread, sim.clients.ask, request)
        for _ in range(random.randint(1, 2)):
            self._within(spread, self._request, self._terms())
        if self._maybe(0.3):
            self.clock.after(random.uniform(0.4, 1), self._power_cut)
        self._within(spread, sim.plane.stir)
        self.clock.run(spread + random.choice([1, 3]))
        self.clock.run(random.choice([0, 0, 9]), until=lambda: not sim.clients.waiting)

    def _ask_for_a_hidden_vm(self):
        """Once a loss is known, under a new request id. Its registrar would let it go on another host."""
        sim, history = self.sim, self.sim.promises.history
        dark = {host for host, _ in sim.network.cut}
        hidden = [
            vm for vm, box in sim.plane.settled_vms() if box.host in dark and sim.promises.receipts.makings_of(vm)
        ]
        if hidden and history.known_lost == history.era:
            sim.clients.provision(hidden[-1], subnet="wide", vcpus=1, ram_mb=1)

    def _rival_of(self, request):
        """Another request for its VM id, or for what it was given. Unless the store has noticed a loss, a random UUID
        is the caller's word that no silent host has it. So it is then named again only for a VM that is reported."""
        terms, told = self._terms(), self.sim.promises.receipts.told.get(request.request)
        history, is_random = self.sim.promises.history, request.vm[14:15] == "4"
        is_shown = history.era and self.sim.reader().read(("vms", (request.vm,))).state == "live"
        if self._maybe(0.7) and (not is_random or is_shown or history.known_lost == history.era):
            return terms | {"vm": request.vm, "subnet": self.random.choice([request.subnet, terms["subnet"]])}
        return terms | {"subnet": request.subnet, "ip": told[0].answer.ip if told else "", "volume": request.volume}

    def _return(self):
        """Mostly, the hosts come back and the operator does what the store asks, before the next episode."""
        if self._maybe(0.8):
            self.sim.network.heal()
            for _ in range(4):
                self.clock.run(0.5)
                self.sim.recovery.repair(self.sim.reader())
