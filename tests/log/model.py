"""A model of the rule for changing members, apart from the code. `python -m tests.log.model RUNS` checks every rule.

Each step is atomic, and any set of replicas may take part in it, so partitions need no state. A run is a seeded walk.
It stays within the promise: the bad disks are a minority of the voters in force, and the replicas that lost their
whole folder are a minority of every set of voters that there ever was. A removed replica's disk may be anything.

With `--spares`, a replica that lost its vote stays and may get it again, so a set of voters can recur. The leader swaps
any voters for any others, even for ones that have just lost their disks, so that no policy's timing matters. The folder
of the record may also hang, while the replica goes on with the configuration in its log alone.
"""

import sys
from collections import Counter
from dataclasses import dataclass, field, replace
from random import Random
from typing import NamedTuple


class Violation(Exception):
    pass


class Rule(NamedTuple):
    record: bool = True  # The newest configuration is also kept outside the data folder.
    cold_needs_both: bool = True  # During a change, a cold start needs the old voters and the new.
    votes_compare: bool = True  # Nobody votes for a candidate with an older configuration.
    restamp: bool = True  # A leader installs the configuration under its own term before it changes it.
    entries_first: bool = True  # It commits an entry under one configuration before it makes the next.
    rejoin_takes_it: bool = True  # A replica rejoins only with the leader's configuration.
    record_counts: bool = True  # A configuration counts as saved only once it is in the record too.


RULES = {
    "chosen": Rule(),
    "0.4.0's cold start": Rule(record=False, cold_needs_both=False),
    **{f"without {name}": Rule(**{name: False}) for name in Rule._fields},
}


class Configuration(NamedTuple):
    term: int
    number: int
    voters: frozenset
    outgoing: frozenset = frozenset()

    @property
    def version(self):
        return self.term, self.number

    @property
    def halves(self):
        return [half for half in (self.voters, self.outgoing) if half]


@dataclass(frozen=True)
class Disk:
    configuration: Configuration
    term: int = 0
    log: tuple = ()  # Each entry is its term and a serial number.
    empty: bool = False

    @property
    def last(self):
        return self.log[-1][0] if self.log else 0, len(self.log)


@dataclass
class Lead:
    opening: int  # So many entries may be committed by a cold quorum.
    marker: int  # The entry that follows the newest configuration.
    commit: int = 0
    held: dict = field(default_factory=dict)  # By replica: how many entries it has acknowledged,
    configured: dict = field(default_factory=dict)  # the version that it has saved,
    rejoin_at: dict = field(default_factory=dict)  # and its rejoin entry.


@dataclass
class Replica:
    disk: Disk
    record: Configuration
    copies: list
    current: bool = False
    record_hangs: bool = False
    lead: Lead | None = None


def majority(half):
    return len(half) // 2 + 1


class Model:
    def __init__(self, rule, founders, newcomers, spares=False):
        self.spares = spares
        self.rule, self.first = rule, Configuration(0, 0, frozenset(range(founders)))
        disks = [Disk(self.first, empty=number >= founders) for number in range(founders + newcomers)]
        self.replicas = [Replica(disk, self.first, [(disk, self.first)]) for disk in disks]
        self.committed, self.committed_in = (), []
        self.in_force, self.ever = self.first, {self.first.voters}
        self.bad, self.lost = set(), set()
        self.counts, self.serial = Counter(), 0

    def save(self, number, **changes):
        replica = self.replicas[number]
        replica.disk = replace(replica.disk, **changes)
        if not replica.record_hangs:
            replica.record = replica.disk.configuration

    def saved(self, number):
        replica = self.replicas[number]
        return (replica.record if self.rule.record_counts else replica.disk.configuration).version

    def enter(self, number, term):
        if term > self.replicas[number].disk.term:
            self.save(number, term=term)
            self.replicas[number].lead = None

    def warm(self, configuration, members):
        current = {number for number in members if self.replicas[number].current}
        return all(len(half & current) >= majority(half) for half in configuration.halves)

    def cold(self, configuration, members):
        def enough(half):
            empty = sum(self.replicas[number].disk.empty for number in half)
            stayed_up = any(self.replicas[number].current for number in half)
            most_empty = majority(half) - 1 if stayed_up else len(half) - min(majority(half) + 1, len(half))
            return half <= set(members) and empty <= most_empty

        return all(map(enough, configuration.halves[: 2 if self.rule.cold_needs_both else 1]))

    def elect(self, candidate, asked):
        own = self.replicas[candidate].disk
        configuration = own.configuration

        def agrees(disk):
            newer = self.rule.votes_compare and disk.configuration.version > configuration.version
            return disk.last <= own.last and not newer

        voters = {n for half in configuration.halves for n in half & {candidate, *asked}}
        voters = {n for n in voters if agrees(self.replicas[n].disk)}
        warm = self.warm(configuration, voters)
        if candidate not in voters or not (warm or self.cold(configuration, voters)):
            return False
        term = 1 + max(self.replicas[number].disk.term for number in voters)
        for number in voters:
            self.enter(number, term)
        if own.log[: (known := sum(at < term for at in self.committed_in))] != self.committed[:known]:
            raise Violation(f"the leader of term {term} lacks a committed entry")
        lead = self.replicas[candidate].lead = Lead(0, 0)
        lead.marker = self.append(candidate)
        for number in range(len(self.replicas)):
            self.meet(candidate, number)
        lead.opening = 0 if warm else len(self.replicas[candidate].disk.log)
        self.counts["warm elections" if warm else "cold starts"] += 1
        self.counts["cold starts in a change"] += not warm and bool(configuration.outgoing)
        return True

    def append(self, leader):
        disk = self.replicas[leader].disk
        self.serial += 1
        self.save(leader, log=(*disk.log, (disk.term, self.serial)))
        return len(disk.log) + 1

    def meet(self, leader, number):
        lead = self.replicas[leader].lead
        if not self.replicas[number].current and number not in lead.rejoin_at:
            lead.rejoin_at[number] = self.append(leader)

    def tell(self, sender, receiver):
        """Anyone passes a newer configuration on. Only a leader takes none."""
        told, replica = self.replicas[sender].disk, self.replicas[receiver]
        if told.configuration.version > replica.disk.configuration.version:
            self.enter(receiver, told.configuration.term)
            if not replica.lead:
                self.save(receiver, configuration=told.configuration)

    def exchange(self, leader, followers, entries=True, configuration=True):
        own = self.replicas[leader]
        for number in followers:
            self.enter(leader, self.replicas[number].disk.term)
        if not (lead := own.lead):
            return
        for number in followers:
            self.enter(number, own.disk.term)
            self.meet(leader, number)
            if configuration:
                self.tell(leader, number)
                lead.configured[number] = self.saved(number)
            if entries:
                self.save(number, log=own.disk.log)
                lead.held[number] = len(own.disk.log)
        self.commit(leader)
        for number in {leader, *followers}:
            self.rejoin(leader, number)
        if self.is_installed(leader) and own.disk.configuration.version > self.in_force.version:
            before, self.in_force = self.in_force, own.disk.configuration
            self.counts["sets of voters that recurred"] += before.voters != self.in_force.voters in self.ever
            self.ever.add(self.in_force.voters)

    def commit(self, leader):
        lead, disk = self.replicas[leader].lead, self.replicas[leader].disk
        lead.held[leader] = len(disk.log)
        for index in {*lead.held.values(), lead.opening}:
            holders = [number for number, held in lead.held.items() if held >= index]
            opens = index == lead.opening and self.cold(disk.configuration, holders)
            if index > lead.commit and (opens or self.warm(disk.configuration, holders)):
                lead.commit = index
        entries = disk.log[: lead.commit]
        if entries[: len(self.committed)] != self.committed[: len(entries)]:
            raise Violation(f"replica {leader} committed another history")
        self.committed_in += [disk.term] * (len(entries) - len(self.committed))
        self.committed = max(self.committed, entries, key=len)

    def rejoin(self, leader, number):
        own, replica = self.replicas[leader], self.replicas[number]
        members = own.disk.configuration.voters | own.disk.configuration.outgoing
        is_removed = not self.spares and number not in members and any(number in voters for voters in self.ever)
        has_entries = 0 < own.lead.rejoin_at.get(number, 0) <= min(own.lead.commit, own.lead.held.get(number, 0))
        has_members = self.saved(number) >= own.disk.configuration.version
        if has_entries and (has_members or not self.rule.rejoin_takes_it) and not is_removed:
            replica.current = True
            self.save(number, empty=False)
            self.bad.discard(number)
            self.lost.discard(number)

    def is_installed(self, leader):
        lead, disk = self.replicas[leader].lead, self.replicas[leader].disk
        saved = lead.configured | {leader: self.saved(leader)}
        holders = [number for number, version in saved.items() if version == disk.configuration.version]
        return self.warm(disk.configuration, holders) and (lead.commit >= lead.marker or not self.rule.entries_first)

    def change(self, leader, voters):
        """One step on the way to these voters."""
        disk, lead = self.replicas[leader].disk, self.replicas[leader].lead
        now = disk.configuration
        if now.term != disk.term and self.rule.restamp:
            following = now._replace(term=disk.term)
        elif not self.is_installed(leader) or not lead.commit:
            return
        elif now.outgoing:
            following = Configuration(disk.term, now.number + 1, now.voters)
            self.counts["changes"] += 1
        elif voters != now.voters:
            following = Configuration(disk.term, now.number + 1, frozenset(voters), now.voters)
        else:
            return
        self.save(leader, configuration=following)
        lead.marker = self.append(leader)
        if leader not in following.voters | following.outgoing:
            self.replicas[leader].lead = None

    def restart(self, number, copy=None, whole=False):
        """With `copy`, on that disk if the promise allows it. With `whole`, the record goes back too."""
        replica = self.replicas[number]
        bad, lost = self.bad | {number}, self.lost | {number} if whole else self.lost
        few_bad = all(len(half & bad) <= (len(half) - 1) // 2 for half in self.in_force.halves)
        if copy and few_bad and all(len(half & lost) <= (len(half) - 1) // 2 for half in self.ever):
            self.bad, self.lost, (disk, record) = bad, lost, copy
            record = (record if whole else replica.record) if self.rule.record else disk.configuration
            newest = max(disk.configuration, record, key=lambda each: each.version)
            replica.disk, replica.record = disk, record
            self.save(number, configuration=newest, term=max(disk.term, newest.term))
            self.counts["lost folders" if whole else "empty disks" if disk.empty else "old disks"] += 1
        replica.current, replica.lead = False, None
        for lead in (each.lead for each in self.replicas if each.lead):
            for table in (lead.held, lead.configured, lead.rejoin_at):
                table.pop(number, None)

    def empty_disk(self):
        return Disk(self.first, empty=True), self.first


STEPS = {"lead": 6, "change": 4, "elect": 2, "tell": 0.5, "restart": 0.5, "cut": 0.2, "copy": 0.3, "part": 0.7}


def walk(rule, seed, spares=False, steps=200):
    """Each run has its own mix of steps, and of what is lost on the way."""
    random = Random(seed)
    model = Model(rule, random.choice([3, 3, 3, 5]), random.choice([1, 2, 3]) if spares else 3, spares)
    everyone = range(len(model.replicas))
    weights = [random.choice([1, 2, 4] if usual > 1 else [0, 1, 4]) * usual for usual in STEPS.values()]
    reach, entries, configurations = (random.choice([0.5, 0.8, 1]) for _ in range(3))
    side, hangs = [], spares and random.choice([0, 0.02, 0.2])
    for step in random.choices(list(STEPS), weights, k=steps):
        leaders = [number for number in everyone if model.replicas[number].lead] if step in ("lead", "change") else []
        one = random.choice(leaders or everyone)
        others = [n for n in everyone if (n in side) == (one in side) and n != one and random.random() < reach]
        if hangs and random.random() < hangs:
            number = random.choice(everyone)
            model.replicas[number].record_hangs = random.random() < 0.5
            model.save(number)
        if leaders:
            if step == "change":
                model.change(one, (_swapped if spares else _other_voters)(model, one, random))
            else:
                model.append(one)
            model.exchange(one, others, random.random() < entries, random.random() < configurations)
        elif step in ("lead", "change", "elect"):
            model.elect(one, others)
        elif step == "tell":
            model.tell(one, random.choice(everyone))
        elif step in ("restart", "cut"):
            for number in random.sample(everyone, 1 if step == "restart" else random.randint(2, len(everyone))):
                copy = random.choice([None, model.empty_disk(), *[random.choice(model.replicas[number].copies)] * 2])
                model.restart(number, copy, whole=random.random() < 0.3)
        elif step == "copy":
            model.replicas[one].copies.append((model.replicas[one].disk, model.replicas[one].record))
        else:
            side = random.sample(everyone, random.choice([0, 1, 2, 3]))
    return model.counts


def _other_voters(model, leader, random):
    voters = model.replicas[leader].disk.configuration.voters
    ready = [number for number, replica in enumerate(model.replicas) if replica.current or number in voters]
    return frozenset(random.sample(ready, min(len(ready), random.choice([3, 3, 3, 4, 5]))))


def _swapped(model, leader, random):
    voters = model.replicas[leader].disk.configuration.voters
    spares = [number for number in range(len(model.replicas)) if number not in voters]
    count = random.randint(1, min(len(spares), 2))
    return voters.difference(random.sample(sorted(voters), count)).union(random.sample(spares, count))


def check(rule, seeds, spares=False):
    """What happened in the runs that passed, and the seeds of those that did not."""
    counts, failed = Counter(), []
    for seed in seeds:
        try:
            counts += walk(rule, seed, spares)
        except Violation:
            failed.append(seed)
    return counts, failed


if __name__ == "__main__":
    for name in [name for name in sys.argv[2:] if name != "--spares"] or RULES:
        counts, failed = check(RULES[name], range(int(sys.argv[1])), "--spares" in sys.argv)
        print(f"{name}: {len(failed)} runs failed, first {failed[:3]}; {dict(counts)}", flush=True)
