"""Changes of members among the log's random faults. `python -m tests.log.members FIRST COUNT` runs many seeds.

Removed replicas keep running, and come back with any disk. Any replica may lose its `members` file too, as
long as such replicas are a minority of every set of voters that there has been.
"""

import msgspec

from rollcall.model.protocol.log import AskMembers, Change, Join
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Admission, Removal, Signed
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.messages import Standing
from tests.log import simulation
from tests.log.fakes import FakeFolder, LogMachine
from tests.log.simulation import Violation

OPERATOR = 1  # Among a log's local clients.


def change(add=(), remove=(), spares=(), replaces=None, **rest):
    def documents(kind, numbers, **more):
        return tuple(Signed(msgspec.json.encode(kind(n, Addresses.on(f"host-{n}"), **more)), b"") for n in numbers)

    admissions = documents(Admission, add, replaces=replaces) + documents(Admission, spares, spare=True)
    return Change(admissions, documents(Removal, remove), who="ada", **rest)


class Cluster(simulation.Cluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.in_force = Configuration.first(self.size)  # The newest that a leader has installed.
        self.ever = {self.in_force.voters}
        self.lost = set()  # Replicas whose whole folder was spoiled, until they rejoin.
        self.answers, self._led_under = {}, {}

    def new_machine(self):
        tuning = self.machines[0].tuning
        machine = LogMachine(len(self.machines), self.size, self.machines, self.network, tuning, self._new_store)
        self.machines.append(machine)
        machine.start()
        return machine

    def members(self):
        return [self.machines[number] for number in self.in_force.numbers]

    def serving(self):
        return all(machine.store.status and machine.store.status.serving for machine in self.members() if machine.node)

    def ask(self, machine, wanted):
        """The answer appears in `answers`, under the id that this returns."""
        machine.to_client = lambda _, message: self.answers.update({getattr(message, "id", None): message})
        for message in (Join(), AskMembers(id := next(self.ids), wanted)):
            machine.from_client(OPERATOR, message)
        return id

    def settle(self, wanted=None, seconds=20):
        """Asks until the change is done or refused, as `rollcall replicas` does."""
        for _ in range(seconds * 5):
            id = self.ask(
                self.random.choice([machine for machine in self.members() if machine.node]), wanted or change()
            )
            self.clock.run(0.2)
            if (answer := self.answers.get(id)) and (answer.refusal or not answer.members.waiting_for):
                return answer
        return None

    def _check(self):
        super()._check()
        for machine in self.up():
            member, leading = machine.node.member, machine.node.raft.leading
            if self.lost and member.current:
                self.lost.discard(machine.number)
            now, before = member.configuration, self._led_under.get(member.boot)
            if before and before.stamp == now.stamp and before.number < now.number:
                self._note_installed(before)  # In the same step that issued the next, and perhaps resigned.
            if leading and now.version > self.in_force.version and leading.changes._is_installed():
                self._note_installed(now)
            self._led_under[member.boot] = now if leading else None

    def _note_installed(self, configuration):
        if configuration.version <= self.in_force.version:
            return
        before, self.in_force = self.in_force, configuration
        self.ever.add(configuration.voters)
        self.counts["changes of voters"] += configuration.voters != before.voters
        if configuration.number < before.number or not set(before.removed) <= set(configuration.removed):
            raise Violation(f"{configuration} replaced {before}")


class Changes(simulation.Chaos):
    sizes, cluster_type, rounds = (3, 3, 3, 5), Cluster, 30

    def __init__(self, seed):
        super().__init__(seed)
        self.faults += [self.network.heal, self.strand_the_past, *[self.change_members] * self.random.choice([3, 6])]
        self.spoiling = self.random.choice([0.05, 0.2, 1])  # Of voters. Much of it soon leaves no quorum to change.
        self.records = {number: [FakeFolder()] for number in self.copies}

    def change_members(self):
        """The faults often strike within the few round trips that a step takes."""
        cluster, random = self.cluster, self.random
        if random.random() < 0.6:
            self.network.heal()
            self.clock.run(5, lambda: (leader := cluster.leader()) and leader.node.member.has_quorum)
        wanted = sorted(cluster.in_force.wanted)
        more, fewer = random.choice([(1, 1), (1, 1), (2, 2), (3, 3), (1, 0), (2, 0), (0, 1), (0, 2)])
        if len(cluster.machines) + more > 9 or not cluster.up():
            return
        request = change(self.new_machines(more), random.sample(wanted, fewer))
        for machine in [cluster.leader(), random.choice(cluster.up())]:
            if machine:
                cluster.ask(machine, request)
        self.strike_at_a_step()

    def new_machines(self, count):
        numbers = [self.cluster.new_machine().number for _ in range(count)]
        for number in numbers:
            self.copies[number], self.records[number] = [FakeFolder()], [FakeFolder()]
        return numbers

    def strike_at_a_step(self):
        cluster, random = self.cluster, self.random
        aim = random.choice([None, lambda now: now.outgoing, lambda now: not now.is_changing and now.number])
        if aim and self.clock.run(2, lambda: (leader := cluster.leader()) and aim(leader.node.member.configuration)):
            self.clock.run(random.choice([0, 0.005, 0.02]) * random.random())
            random.choice([self.kill_leader, self.black_out, self.outrun, self.isolate, self.strand_the_past])()

    def strand_the_past(self):
        """Some earlier set of voters is cut off by itself, and loses power."""
        cluster = self.cluster
        past = self.random.choice(sorted(map(sorted, cluster.ever)))
        for number in past:
            self.network.isolate(number, set(range(len(cluster.machines))).difference(past))
            self.kill(cluster.machines[number], power_loss=True)

    def copy_disk(self):
        machine = self.anyone()
        self.copies[machine.number].append(machine.folder.copy())
        self.records[machine.number].append(machine.outside.copy())

    def may_spoil(self, machine, how):
        cluster, number = self.cluster, machine.number
        halves = [half for half in cluster.in_force.halves if number in half]
        if halves and self.random.random() > self.spoiling:
            return False
        return all(self._is_within_the_promise(half - {number}, how) for half in halves)

    def spoil(self, machine, how):
        super().spoil(machine, how)
        cluster = self.cluster
        lost = cluster.lost | {machine.number}
        if self.random.random() < 0.3 and all(2 * len(half & lost) < len(half) for half in cluster.ever):
            cluster.lost, machine.outside = lost, self.random.choice(self.records[machine.number]).copy()
            cluster.counts["lost folders"] += 1

    def finish(self):
        cluster = self.cluster
        if not cluster.settle() or not self.clock.run(5, cluster.serving):
            raise Violation(f"the change never ends: {[machine.store.status for machine in cluster.members()]}")
        super().finish()
        removed = [cluster.machines[number] for number in cluster.in_force.removed]
        if any(machine.store.status.serving for machine in removed):
            raise Violation("a removed replica serves")

    def may_need_an_override(self):
        """As for one set of voters, in any of those that the newest configuration has."""
        members = [machine.node.member for machine in self.cluster.machines]
        newest = max((member.configuration for member in members), key=lambda each: each.version)

        def is_short_of_disks(half):
            standings = [members[number].standing for number in half]
            empty = standings.count(Standing.EMPTY)
            spare = (
                (len(half) - 1) // 2
                if Standing.CURRENT in standings
                else len(half) - min(len(half) // 2 + 2, len(half))
            )
            return empty > spare

        return [self.cluster.machines[n] for n in newest.voting] if any(map(is_short_of_disks, newest.halves)) else []


if __name__ == "__main__":
    simulation.main(Changes)
