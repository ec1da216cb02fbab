"""The sixth promise. Once faults stop, everything comes right, with no more of the operator than the rules ask for."""

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.model.request_ids import era_name, era_of
from rollcall.replica.log.core.messages import Standing
from rollcall.replica.log.core.overrides import NoOverride
from rollcall.replica.log.core.waiting import OVERRIDE
from tests.sim.owed import Violation
from tests.sim.reader import row_of
from tests.sim.truth import may_be_given


class Recovery:
    def __init__(self, sim):
        self.sim, self.truth, self.operator, self.plane = sim, sim.truth, sim.operator, sim.plane

    def run(self):
        sim = self.sim
        sim.heal()
        began = sim.clock.now
        sim.wait(lambda: f"a quorum: {[each.store.node.status for each in sim.replicas]}", self._serving)
        sim.wait("the rebuild's order", lambda: self.operator.ordered)
        if sim.clones:
            self._end_clones()
        problems = []

        def right():
            reader = sim.reader()
            self.repair(reader)
            problems[:] = self._under_way(reader) or self.discrepancies(reader)
            return not problems

        sim.wait(lambda: f"these to come right: {problems}", right, step=0.25)
        sim.counts["recoveries over 10 s"] += sim.clock.now - began > 10
        self._provision_once_more()

    def _under_way(self, reader):
        sim, status, hosts = self.sim, reader.status(), reader.hosts()
        waiting = [id for id, entry in sim.clients.waiting.items() if not self._is_undecidable(entry.request)]
        waiting += [*self.operator.waiting, *self.plane.moving]
        undecidable = sum(map(self._is_undecidable, reader.of_ended_eras()))
        waiting += ["a provision"] * (status.provisioning - undecidable)
        waiting += ["the rebuild"] * (not status.settled) + status.waits
        for agent in sim.survivors():
            view = hosts.get(agent.host)
            if not view or view.status != "covered" or view.attested or _takes_no_commands(view):
                waiting.append(agent.host)
        return waiting + [plan.plan for plan in reader.plans() if plan.state == "running"]

    def _is_undecidable(self, request):
        """It names a stranger's VM, which the store had not seen where it is now when a lost history could have
        branched off. That history may as well have made the VM for it."""
        promises, known, era = self.sim.promises, self.truth.known, era_of(request.request)
        vm, port, seen = request.vm, ("ports", (f"{request.vm}-port",)), promises.answers.ports_seen
        if not seen or era == era_name(promises.history.era) or port not in self.truth.lives:
            return False
        is_older = port in seen.get(era, ()) and len(known[port]) == 1
        return not is_older and all(row[0] != vm for row in self.sim.backup.get("vms", ()))

    def discrepancies(self, reader):
        """Each way in which the store does not say exactly what a data plane at rest holds."""
        truth, wrong = self.truth, []
        doubts = ["reach"] if self.sim.counts["did unbind"] or self.plane.unbound else ["reach", "registrar"]
        for subnet in truth.subnets:
            because = reader.describe("subnet", subnet).because
            wrong += [f"{subnet}: {because}" for what in doubts if f"Its {what} is not trusted" in because]
        for host, view in reader.hosts().items():
            if host in truth.boxes and view.vms != len(truth.boxes[host].table("vms")):
                wrong.append(f"{host} has {view.vms} VMs")
        conflicts = {name for name in truth.lives if truth.in_conflict(name)}
        for name in truth.known:
            reading = reader.read(name)
            if name in conflicts or (name[0] == "ips" and conflicts.intersection(truth.users(*name[1]))):
                right = (reading.state, reading.reason) == ("unknown", "conflict")
            elif users := [name] if name in truth.lives else truth.users(*name[1]) if name[0] == "ips" else []:
                held = [row[:-1] for _, row in truth.lives[users[0]].holders]
                right = users != [name] or (reading.state == "live" and row_of(name[0], reading.fields) in held)
            else:
                free = not self.sim.promises.answers.reserved.is_kept(name[1])
                right = reading.state == "reserved" or (reading.state == "absent" and free)
            if not right:
                wrong.append(f"{name} reads {reading.state} {reading.reason}")
        if ((cloud := reader.scopes(["cloud"])["cloud"]) == "complete") == bool(conflicts):
            wrong.append(f"the cloud is {cloud}: {reader.describe('scope', 'cloud').because}")
        return wrong

    def check_blocked_by(self, lost):
        """One silent host blocks only what it could be holding."""
        sim, truth, needed = self.sim, self.truth, []
        if lost.host != "sw1" and not (sim.counts["did unbind"] or self.plane.unbound):
            needed.append("subnet:wide")
        reported = any(name[0] == "ips" and name[1][0] == "near" for name in truth.lives)
        if reported and lost.kind == "hypervisor" and not truth.reaches("near", lost) and sim.is_accounted_for():
            needed.append("subnet:near")

        def is_open():
            return "blocked" not in sim.reader().scopes(needed).values()

        sim.wait(lambda: f"{sim.reader().scopes(needed)} to open without {lost.host}", is_open, 10, step=0.5)

    def _provision_once_more(self):
        for _ in range(3):  # A pause or a late message may still be ending, and the first try may wait for that.
            answer = self.sim.provision(subnet="wide", vcpus=1, ram_mb=1)
            if answer.outcome == "created" or self._is_full(answer.problem.code):
                return
        raise Violation("progress", f"a request that the evidence allows is refused: {answer.problem}")

    def _is_full(self, code):
        truth = self.truth
        if code == "no-room":
            used = {host: sum(int(row[4]) for row in box.table("vms")) for host, box in truth.boxes.items()}
            return all(used[host] >= size for host, size in truth.capacity.items())
        named = {key[1] for table, key in truth.known if table == "ips" and truth.network(key[0]) == "wide"}
        rows = [truth.subnets["wide"], *(row for row in self.sim.backup.get("subnets", ()) if row[0] == "wide")]
        usable = {ip for n in range(1, 15) if all(may_be_given(ip := f"10.0.0.{n}", row) for row in rows)}
        return code == "subnet-full" and usable <= named

    def _serving(self):
        replicas, now = self.sim.replicas, self.sim.configuration()
        statuses = [replicas[number].store.node.status for number in now.voting]
        members = [replica.node.member for replica in replicas]
        halves = [[members[number].standing for number in half] for half in now.halves]
        # Nobody stayed up, and too few disks are left for a cold start.
        due = any(Standing.CURRENT not in half and half.count(Standing.EMPTY) == len(half) // 2 for half in halves)
        ready = all(members[n].present().keys() == now.voting and not members[n].overridden() for n in now.voting)
        if due and ready and all(OVERRIDE in status.waiting_for for status in statuses):
            self._override(replicas[min(now.voting)].node, members)
        return self.is_serving()

    def is_serving(self):
        now = self.sim.configuration()
        members = [replica for replica in self.sim.replicas if not now or replica.number in now.numbers]
        return all(replica.store and replica.store.node.status.serving for replica in members)

    def _override(self, node, members):
        """A late Hello of a dead process passes for a replica that stayed up, until the next one of the living process.
        Only then may the override be refused, and the operator gives it again."""
        try:
            node.override()
            self.sim.counts["overrides"] += 1
        except NoOverride:
            peers = node.member.peers
            if not any(peer.standing is Standing.CURRENT and peer.boot != members[n].boot for n, peer in peers.items()):
                raise
            self.sim.counts["overrides refused on a dead process's word"] += 1

    def _end_clones(self):
        sim = self.sim

        def flagged():
            self.repair(reader := sim.reader())
            return all(_answering(reader, twin.host) == 2 for twin in sim.clones)

        sim.wait("each clone to be flagged", flagged, step=0.25)
        for twin in sim.clones:
            twin.kill()
            self.truth.change(twin.box, Change(removed=twin.box.machine.own_rows()))
        sim.clones = []

    def repair(self, reader):
        """What the operator's queue asks for, one thing at a time, and only if the truth gives it cause to."""
        sim, operator = self.sim, self.operator
        if operator.waiting or not operator.ordered:
            return
        status, hosts = reader.status(), reader.hosts()
        present = {host: view for host, view in hosts.items() if view.status != "retired"}
        doubled = [host for host, view in hosts.items() if view.status == "clone" and not sim.clones]
        declining = {host for host, view in hosts.items() if view.status == "declined" or "remembers" in view.detail}
        is_unexplained = status.phase == "rolled-back" and not sim.counts["overrides"]
        if (is_unexplained or declining) and not sim.promises.history.parent:
            raise Violation("continuity", f"agents refuse a store that lost nothing: {declining}")
        if status.phase == "rolled-back" or declining - sim.destroyed:
            operator.decide(requests.Epoch(generation=operator.signed(status, advance=True)))
        elif any(map(_takes_no_commands, hosts.values())):
            operator.decide(requests.Epoch(generation=operator.signed(status, advance=False)))
        elif gone := sorted(sim.destroyed & present.keys()):
            operator.decide(requests.Retire(hosts=gone))
        elif attested := [host for host, view in hosts.items() if view.attested]:
            operator.decide(requests.Readmit(hosts=attested))
        elif operator.given_up and any(item.cause == "barred" for item in reader.queue()):
            operator.decide(requests.Readmit(hosts=sorted(present)))
        elif doubled and _answering(reader, doubled[0]):
            operator.decide(requests.Retire(hosts=doubled[:1]))
        elif self._may_need_a_roster() and _asks_for(reader, "rollcall roster confirm"):
            operator.roster()
        elif status.settled and not self.plane.moving:
            self.abandon_the_untraceable(reader)

    def _may_need_a_roster(self):
        """No cables prove the list, or it rests on the operator's word from before a cold start."""
        sim, history = self.sim, self.sim.promises.history
        was_cold = history.parent or sum(entry.kind == "cold" for entry in history.log.values()) > 1
        return not sim.is_accounted_for() or (was_cold and (sim.operator.given_up or sim.counts["roster"]))

    def abandon_the_untraceable(self, reader):
        """Only once no hold, wait or roll call is left to end a doubt. One with no known cause fails the run."""
        if (status := reader.status()).waits or status.answered <= reader.roll_call_due:
            return None
        for name in self.truth.known:
            stuck = name[0] == "vms" and (
                self._awaits_a_device(reader, name[1][0])
                if name in self.truth.lives
                else reader.read(name).state == "unknown"
            )
            if stuck and self.sim.known.needs_a_human(name, reader.read(name)):
                self.sim.counts["VMs that had to be abandoned"] += 1
                return self.operator.decide(requests.Abandon(vm=name[1][0]))
        return None

    def _awaits_a_device(self, reader, vm):
        """It lives on without a port or volume that it once left with, and the queue offers to give that up."""
        parents = {"ports": 2, "attachments": 1}
        known = ((name, stays) for name, stays in self.truth.known.items() if name[0] in parents)
        had = (name for name, stays in known if any(stay.row[parents[name[0]]] == vm for stay in stays))
        lacked = any(name not in self.truth.lives and reader.read(name).state == "unknown" for name in had)
        return lacked and _asks_for(reader, f"rollcall abandon {vm}")


def _takes_no_commands(view):
    return "takes no commands" in view.detail


def _answering(reader, host):
    return sum(claim.current and claim.reachable for claim in reader.describe("host", host).claims)


def _asks_for(reader, command):
    return any(each.startswith(command) for item in reader.queue() for each in item.commands)
