"""One seed: a cloud, a workload and a schedule of faults are drawn from it, and then everything must recover."""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from rollcall.agent.core import memory, session
from rollcall.gateway.core import core as gateway
from rollcall.model import requests
from rollcall.model.protocol import agent as wire
from rollcall.replica.columns import intake
from rollcall.replica.decide import history
from rollcall.replica.facts.rows import compaction, removals
from rollcall.replica.rules.conflicts import judging
from tests.log.fakes import FakeFolder
from tests.sim import estates
from tests.sim.agents import FOLDERS, OLD_MEMORY, Zombie
from tests.sim.interruptions import Interruptions
from tests.sim.members import Reshuffles
from tests.sim.profiles import PROFILES
from tests.sim.restores import Episodes, copy_of_store, roll_back
from tests.sim.returns import Returns
from tests.sim.scheduler import Bookings
from tests.sim.simulation import Simulation
from tests.sim.stalls import Delays, Hiccups, Stalls
from tests.sim.standby import Nights
from tests.sim.truth import vm_rows


class Chaos:
    """Stays within the fault model: a minority of the replicas' disks is bad at once, at most one silently so."""

    def __init__(self, seed, profile, without=()):
        self.seed, self.profile, shape = seed, profile, Random(f"shape {seed}")
        self.kinds = [kind for kind, share in profile.kinds.items() if shape.random() < share and kind not in without]
        self.kinds += ["replugged"] * (profile.story == "restores" and Random(f"replugged {seed}").random() < 0.3)
        estate, backup, self.hard = estates.drawn(shape, shape.choice(profile.hypervisors), profile.vms, self.kinds)
        sim = self.sim = Simulation(estate, backup, seed, shape.choice(profile.replicas), shape.choice([2, 2, 3]))
        self.random, self.clock, self.network = sim.random, sim.clock, sim.network
        sim.thorough, sim.comparing = profile.thorough, 0.2 if profile.thorough and profile.story == "faults" else 0.03
        sim.snapshot_every = shape.choice([60, 200, 600])
        sim.prompt, sim.batch_s = shape.choice([0, 0.5, 1]), shape.choice([0.005, 0.03])
        sim.plane.pace_s = shape.choice([0.02, profile.outage_s / 3])
        sim.plane.gap_s = profile.gap_s
        self.limits = [
            (history, "KEPT_ROWS", shape.choice([2, 10, 100_000])),
            (history, "_STEP", 2),
            (history, "_SLICE", 8),
            (removals, "BULK_BYTES", 400),
            (compaction, "_SLICE", 5),
            (intake, "LOT_BYTES", shape.choice([1, 500, intake.LOT_BYTES, intake.LOT_BYTES])),
            (session, "SLOT_BYTES", shape.choice([300, wire.SLOT_BYTES])),
        ]
        everything = [getattr(self, name) for name in sorted(vars(Chaos)) if name.startswith("fault_")]
        everything = [getattr(self, f"fault_{name}") for name in profile.only] or everything
        self.faults = shape.sample(everything, shape.randint(3, len(everything)))
        self.limits.append((intake, "THREADED_BYTES", shape.choice([0, 1000, intake.THREADED_BYTES])))
        self.limits.append((judging, "WORTH_A_BATCH", shape.choice([1, 3, judging.WORTH_A_BATCH])))
        self.calm, self._normal, self._folders = False, {}, Random(f"folders {seed}")
        self._add_kinds(shape)
        self.limits.append((gateway, "CROWD", shape.choice([1, gateway.CROWD])))

    def _add_kinds(self, shape):
        sim, kinds = self.sim, self.kinds
        sim.counts.update(f"with {kind}" for kind in kinds)
        sim.plane.with_ids = shape.choice([0.5, 1, 1]) * ("ids" in kinds)
        sim.plane.ways += [kind for kind in kinds if kind in ("vanishing", "round-trip", "aborted")] * 2
        if "libvirt" in kinds:
            sim.plane.ways = [way for way in sim.plane.ways if way in ("live", "aborted", "unexplained")]
        else:  # An agent's clock may run 1% fast.
            sim.plane.declared_gap_s = 1.02 * (sim.plane.pace_s + sim.plane.gap_s)
        for box in sim.truth.boxes.values():
            box.is_dated = Random(f"dates {self.seed} {box.host}").random() < 0.5
        doings = {"copies": ["copy", "uncopy"], "remade": ["remake"], "unbinding": ["unbind"]}
        doings |= {"twins": ["twin"] * 3, "stopped": ["switch"] * 3, "doubled": ["uncopy"] * 3}
        sim.plane.doings += [doing for kind in kinds for doing in doings.get(kind, ())]
        sim.clients.subnets += ["former"] * 3 * ("former" in sim.truth.subnets) + ["part"] * 3 * (
            "overlapping" in kinds
        )
        sim.clients.own_ids = ["vm0", "vm1", "vm2", "web-7"] * ("own-ids" in kinds)
        sim.clients.misusing = "misused-ids" in kinds

    def run(self):
        with ExitStack() as stack:
            for limit in self.limits:
                stack.enter_context(patch.object(*limit))
            stories = {"stalls": Stalls, "delays": Delays, "hiccups": Hiccups, "bookings": Bookings}
            stories |= {"interruptions": Interruptions, "returns": Returns}
            story = {"restores": Episodes, "members": Reshuffles, "standby": Nights, **stories}.get(self.profile.story)
            (story(self) if story else self).play()
            self._recover()
        return self.sim

    def play(self):
        sim, profile, random = self.sim, self.profile, self.random
        if self.hard and random.random() < 0.7:
            self.cut_off([self.hard], profile.seconds * random.uniform(0.5, 1) + 0.4)
        if "mute-witness" in self.kinds:
            silence = [random.choice(["st1", "st1", "sw1"])], profile.seconds * random.uniform(0.5, 1)
            if random.random() < 0.5:
                self.cut_off(*silence)
            else:
                self._sometime(lambda: self.cut_off(*silence))
        sim.start()
        if profile.thorough and random.random() < 0.2:
            sim.operator.observe()
            self.clock.run(1)
        self.clock.run(0.4)
        if random.random() < 0.4:  # Dark from the start, with whatever it holds that no record names.
            self.fault_cut_agents()
        for _ in range(3 * ("early" in self.kinds)):
            sim.plane.stir()
        sim.operator.rebuild(sim.backup)
        if not sim.backup or (not sim.is_accounted_for() and random.random() < 0.6):
            self._sometime(sim.operator.roster)
        if "overlapping" in self.kinds:
            network = random.choice(["wide", "flat"])
            self.clock.after(self._outage(), sim.operator.add_subnet, "part", network, "10.0.0.0/29")
        if "writing-off" in self.kinds:
            self.clock.after(random.choice([0, self._outage()]), self._write_off)
        for count, action in (
            (profile.faults, self.fault),
            (profile.requests, sim.clients.contend),
            (profile.requests, sim.clients.read),
            (profile.changes, sim.plane.stir),
            (profile.decisions, self._decide),
            (profile.losses, self.doom),
            (profile.decisions * profile.thorough, lambda: sim.clients.look(sim.promises.answers.browse)),
        ):
            for _ in range(count):
                self._sometime(action)
        self.clock.run(profile.seconds)

    def _recover(self):
        sim, self.calm = self.sim, True
        sim.recover()
        if sim.promises.history.parent:
            sim.clients.repeat_all()
            sim.recover()
        if self.profile.story == "faults" and self.profile.thorough and self.random.random() < 0.3:
            self._lose_one_host()
        sim.needless.recovered()
        sim.counts["entries"] += len(sim.promises.log)

    def _lose_one_host(self):
        """With a healthy store, an answer may lag a fault or a repair by 10 s at most."""
        sim, agent = self.sim, self._agent()
        self.clock.run(self.profile.outage_s)  # Pauses and late messages end.
        how = self.random.choice(["cut", "killed", "hangs", "cut, and its gateway killed"])
        if how == "killed":
            agent.kill(silently=True)
        elif how == "hangs":
            agent.probe = how
        else:
            sim.cut(agent.host)
            if how != "cut":
                agent.ends[0].other.owner.kill(silently=True)
        sim.wait(f"{agent.host} ({how}) to be missed", lambda: "unknown" in sim.read("host", agent.host), 10, step=0.5)
        if "gateway" not in how:
            sim.recovery.check_blocked_by(agent.box)
        sim.heal()
        problems = []

        def is_back():
            sim.recovery.abandon_the_untraceable(sim.reader())
            problems[:] = sim.ask(sim.recovery.discrepancies)
            return not problems

        sim.wait(lambda: f"{agent.host} to return: {problems}", is_back, 10, step=0.5)

    def _sometime(self, action):
        self.clock.after(self.random.uniform(0, self.profile.seconds), action)

    def fault(self):
        fault = self.random.choice(self.faults)
        self.sim.counts[fault.__name__] += 1
        fault()

    def _outage(self):
        return self.profile.outage_s * self.random.choice([0.01, 0.2, 1, 1]) * self.random.random()

    def _afterwards(self, action, *arguments):
        self.clock.after(self._outage(), lambda: self.calm or action(*arguments))

    def _meanwhile(self, thing, name, value):
        normal = self._normal.setdefault((id(thing), name), getattr(thing, name))
        setattr(thing, name, value)
        self._afterwards(setattr, thing, name, normal)

    def _decide(self):
        sim, choice = self.sim, self.random.choice
        operator, subnet = sim.operator, choice(["", "wide", "near", "flat"])
        what = choice(["seal", "seal", "release", "release", "advance", "renew", "attest", "plan", "plan", "tidy"])
        if not operator.ordered:
            return
        if what == "seal":
            operator.decide(requests.Seal(subnets=[subnet] if subnet else []))
        elif what == "release":
            operator.release(subnet)
        elif what in ("advance", "renew"):
            operator.epoch(advance=what == "advance")
        elif what == "attest" and (host := self._idle_hypervisor()):
            sim.switch_off(host)
            self._afterwards(sim.attest, host, self.profile.thorough and self.random.random() < 0.4)
        elif what == "tidy":
            operator.plan(requests.Goal(goal="leftovers"))
        elif vms := [name[1][0] for name in sim.truth.lives if name[0] == "vms" and name[1][0] not in sim.plane.moving]:
            sim.plane.pinned.add(vm := choice(vms))
            hosts = [box.host for box, _ in sim.truth.holders("vms", vm)]
            goal = "resolve" if len(hosts) > 1 else choice(["stop", "delete"])
            operator.plan(requests.Goal(goal=goal, ref=requests.Ref(kind="vm", id=vm), keep=hosts[0]))

    def _write_off(self):
        """A host is off. The operator attests that, and then does all that the queue offers to free capacity."""
        sim = self.sim
        if not (host := self._idle_hypervisor()):
            return
        sim.switch_off(host)

        def tidy(steps):
            if steps and not self.calm:
                steps.pop(0)()
                self.clock.after(self.profile.seconds / 12, tidy, steps)

        clean = [lambda: sim.operator.plan(requests.Goal(goal="leftovers")), sim.operator.release]
        self.clock.after(self.profile.seconds / 8, tidy, [lambda: sim.attest(host), *clean, *clean])

    def doom(self):
        """A host falls silent while VMs still come and go. It is destroyed once no move needs it."""
        sim = self.sim
        host = self.random.choice([host for host, box in sim.truth.boxes.items() if box.kind == "hypervisor"])
        if "evacuated" in self.kinds:
            host = sim.plane.evacuate(sim.cut) or host
        self.random.choice([sim.cut, lambda host: None])(host)

        def destroy():
            if host not in self._busy(but=sim.plane.flights) and sim.operator.ordered:
                sim.destroy(host)
            else:
                self.clock.after(0.1, lambda: self.calm or destroy())

        self._afterwards(destroy)

    def _busy(self, but=()):
        """`but` the hosts that these VMs have left."""
        plane = self.sim.plane
        return {box.host for vm, pair in plane.moving.items() for box in pair[vm in but :]} | plane.frozen

    def _idle_hypervisor(self):
        sim, busy = self.sim, self._busy()
        hosts = [host for host, box in sim.truth.boxes.items() if box.kind == "hypervisor" and host not in busy]
        return self.random.choice(hosts) if hosts and not sim.plane.frozen else None

    def _replica(self):
        leader = self.sim.leader()
        return leader if leader and self.random.random() < 0.4 else self.random.choice(self.sim.replicas)

    def _agent(self):
        return self.random.choice(self.sim.survivors())

    def _anyone(self):
        return self.random.choice([self._replica(), self.random.choice(self.sim.gateways), self._agent()])

    def _cut(self, pairs):
        self.network.cut |= pairs
        self._afterwards(lambda: self.network.cut.difference_update(pairs))

    def fault_garble(self):
        for name in ("loss", "duplication", "late"):
            self._meanwhile(self.network, name, self.random.choice([0, 0.03, 0.2]) * min(1, self.profile.outage_s / 4))

    def fault_cut_one_way(self):
        gateway = self.random.choice(self.sim.gateways).name
        pair = self.random.choice([(self._replica().name, self._replica().name), (gateway, self._anyone().name)])
        self._cut({pair[:: self.random.choice([1, -1])]})

    def fault_cut_agents(self):
        agent = self._agent()
        rack = [each.name for each in self.sim.agents.values() if each.box.rack == agent.box.rack]
        self.cut_off(self.random.choice([rack, [agent.name], [agent.name]]), self._outage())

    def cut_off(self, hosts, seconds):
        pairs = {p for host in hosts for g in self.sim.gateways for p in ((host, g.name), (g.name, host))}
        self.network.cut |= pairs
        self.clock.after(seconds, lambda: self.calm or self.network.cut.difference_update(pairs))

    def fault_isolate(self):
        name = self.random.choice([self._replica(), self.random.choice(self.sim.gateways)]).name
        self._cut(
            {p for each in self.sim.replicas if each.name != name for p in ((name, each.name), (each.name, name))}
        )

    def fault_reset(self):
        gateway = self.random.choice(self.sim.gateways)
        if ends := [*gateway.uplinks, *gateway.peers.values()]:
            self.random.choice(ends).reset()

    def fault_pause(self):
        process = self._anyone()
        process.paused_until = max(process.paused_until, self.clock.now + self._outage())

    def fault_slow(self):
        agent = self._agent()
        name = self.random.choice(["slow_s", "scan_s", "act_s", "disk_s"])
        self._meanwhile(agent, name, self._outage() / 2)
        self._meanwhile(self._replica(), "disk_seconds", self.random.choice([0.003, 0.05, self.profile.outage_s / 20]))

    def fault_lag(self):
        """Rules threads, or the path of batches, stop on one replica or on all, while renewals go on."""
        name, until = self.random.choice(["store_stalled_until", "bulk_stalled_until"]), self.clock.now + self._outage()
        for replica in self.random.choice([[self._replica()], self.sim.replicas]):
            setattr(replica, name, until)

    def fault_clock_jump(self):
        process = self._replica().store if self.random.random() < 0.3 else self._agent()
        if process:
            self._meanwhile(process, "jumped_s", self.random.choice([-3 * 86_400, -3600, 700, 3 * 86_400]))

    def fault_kill_replica(self, replica=None, power_loss=False):
        replica = replica or self._replica()
        if replica.node:
            power_loss = power_loss or self.random.random() < 0.5
            replica.kill(power_loss, reset=not power_loss or self.random.random() < 0.5)
            self._afterwards(self._restart_replica, replica)

    def _restart_replica(self, replica):
        if replica.node:
            return
        how = self.random.choice(["kept", "kept", "old", "empty", "corrupt"])
        others = [each.spoiled for each in self.sim.replicas if each.spoiled and each is not replica]
        allowed = len(others) < replica.size // 2 and (how == "empty" or set(others) <= {"empty"})
        if how != "kept" and allowed and (how != "old" or replica.copies):
            replica.spoiled = how
            self.sim.counts[f"{how} disks"] += 1
            if how == "corrupt":
                replica.folder.flip_a_bit(self.random)
            else:
                replica.folder = self.random.choice(replica.copies).copy() if how == "old" else FakeFolder()
        replica.start()

    def fault_black_out(self):
        for replica in self.sim.replicas:
            self.fault_kill_replica(replica, power_loss=True)

    def fault_kill_store(self):
        if (replica := self._replica()).node:
            replica.restart_store()

    def fault_copy_disks(self):
        """And go back to a copy later: one replica alone, or now and then all of them."""
        sim = self.sim
        if any(replica.spoiled for replica in sim.replicas):
            return
        for replica in sim.replicas:
            replica.copies.append(replica.folder.copy())
        if sim.operator.ordered and self.random.random() < 0.3 and all(replica.node for replica in sim.replicas):
            self._afterwards(roll_back, sim, *copy_of_store(sim))
        else:
            self._afterwards(self.fault_kill_replica)

    def fault_full_disk(self):
        self._meanwhile(self._agent(), "disk_full", True)
        folder = self._replica().folder
        folder.full = True
        self._afterwards(setattr, folder, "full", False)

    def fault_kill_gateway(self):
        gateway = self.random.choice(self.sim.gateways)
        if gateway.life:
            gateway.kill(silently=self.random.random() < 0.3)
            self._afterwards(lambda: gateway.life or gateway.start())

    def fault_kill_agent(self):
        if (agent := self._agent()).life:
            agent.kill(silently=self.random.random() < 0.3)
            self._afterwards(self._restart_agent, agent)

    def _restart_agent(self, agent):
        if agent.life or agent.host in self.sim.off | self.sim.destroyed:
            return
        how = self.random.choice(["kept", "kept", "old", "empty", "corrupt"])
        if how == "corrupt":
            data = bytearray(memory.encode(0, agent.disk or OLD_MEMORY)[: memory.PAGE_BYTES])
            data[self.random.randrange(len(data))] ^= 4
            agent.swap_disk((page := memory.decode(bytes(data))) and page.memory, kept=FOLDERS)
        elif how != "kept":
            kept = self._folders.choice([(), (), ("credentials",), ("run",)])
            agent.swap_disk(self.random.choice(agent.copies) if how == "old" else None, kept)
        if self.random.random() < 0.3:
            agent.lose_events()
        agent.start()

    def fault_blind(self):
        kinds = ["fails", "empty", "hangs"][: 3 if self.profile.outage_s > 1 else 2]
        self._meanwhile(self._agent(), "probe", self.random.choice(kinds))

    def fault_lose_events(self):
        self._agent().lose_events()

    def fault_actuator(self):
        self._meanwhile(self._agent(), "actuator", self.random.choice(["fails", "unsure"]))

    def fault_clone(self):
        if self.random.random() < 0.4 and (host := self._idle_hypervisor()):
            self.sim.clone(host, vm_rows(f"twin{next(self.sim.ids)}", host))

    def fault_zombie(self):
        if (agent := self._agent()).life and agent.paused_until <= self.clock.now:
            agent.haunt(Zombie(self.sim, agent, restored=self.random.random() < 0.5), self._outage())

    def fault_rogue_command(self):
        """The present controller has a bug: it deletes with no approval, or with any that it ever saw."""
        agent, signed = self._agent(), self.random.choice([None, *self.sim.promises.approved])
        if signed:
            approval = self.sim.promises.approved[signed]
            agent = self.random.choice([agent, self.sim.agents[approval.host]])
            command(agent, wire.Order(f"rogue{next(self.sim.ids)}", approval.action, approval.resource, {}, signed))
        for row in agent.box.table("vms")[:1]:
            command(agent, wire.Order(f"rogue{next(self.sim.ids)}", "delete", row[0], {"vms": [row]}))


def command(agent, order):
    """Slip an order into the agent's real session."""
    if agent.core and (end := agent.ends.get(0)) and (held := agent.core.lines[0].session) and held.obeys:
        known = agent.core.fence.memory
        agent.sim.promises.slipped_in.add(order.id)
        end.other.send(wire.Command(held.number, held.generation, known.term, known.position, order))


def run(seed, profile="short", without=()):
    try:
        return Chaos(seed, PROFILES[profile], without).run()
    except Exception as error:
        error.add_note(f"replay: python -m tests.sim.mass {profile} {seed} 1")
        raise
