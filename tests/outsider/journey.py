"""One VM's life, drawn from dice, with the truth about it. `journeys.py` plays many at once."""

import math

from tests.outsider.estate import row

HYPERVISORS = list("abcdef")
LATE = 26  # What is still between hosts arrives now, after the operator and the callers have done their worst.


class Journey:
    """Only lives that reports can tell from a deletion are drawn.

    So a VM with no trace always leaves with a cause, and never passes a `frail` host, whose agent may die and lose it.
    A second VM with its id is started only while its migrations have ids or destinations.
    """

    def __init__(self, estate, dice, number, frail):
        self.e, self.dice, self.vm, self.story = estate, dice, f"m{number}", []
        self.subnet, self.volume = dice.choice(["wide", "reg"]), f"disk{number}" * (dice.random() < 0.4)
        self.ip = f"10.{3 if self.subnet == 'wide' else 4}.0.{10 + number}"
        self.traced = self.subnet == "reg" or bool(self.volume)
        self.told = dice.choice(["id", "destination", "", ""])
        self.twin_host, *others = dice.sample(HYPERVISORS, len(HYPERVISORS))
        self.hosts = [host for host in others if self.traced or host not in frail]
        self.host, self.power = dice.choice(self.hosts), dice.choice(["running"] * 3 + ["stopped"])
        self.now, self.gone_at, self.rebuilt_at = dice.uniform(1, 3), math.inf, []
        self.stays, self.clients, self.kinds = [(self.host, -1)], {self.host}, set()
        estate.vm(self.vm, self.host, self.subnet, self.ip, power=self.power, vcpus=1)
        if self.volume:
            estate.volume(self.volume, "st", (self.vm, self.host))
        self.note(-1, "is", self.power, "on", self.host, self.subnet, self.volume, self.told)
        self.frail = frail

    def live_on(self):
        dice, moves = self.dice, [self.flies, self.flies, self.pairs, self.awaited, self.leaves_a_definition]
        moves += [self.vanishes] * self.traced
        for _ in range(dice.randrange(4)):
            dice.choice([*moves, self.switches, self.rebuilt, self.given_up])(self.now + dice.choice([0.001, 0.3, 1]))
            self.now += dice.choice([0.001, 0.05, 0.5, 1.2])
        last = [self.flies] * 4 + [self.awaited, self.leaves_a_definition] + [self.vanishes] * 2 * self.traced
        dice.choice([*last, self.deleted, self.deleted, self.switches])(LATE + dice.random())
        if dice.random() < 0.5:
            self.has_a_twin()

    def note(self, at, *words):
        self.story.append((round(at, 3), " ".join(filter(None, words))))

    def rows(self, host, power=None):
        rows = self.e.rows(self.vm, host, self.subnet, self.ip, power or self.power, vcpus=1)
        return rows | ({"attachments": [row("attachments", self.volume, self.vm, host)]} if self.volume else {})

    def definition(self, host, power):
        return {"vms": self.rows(host, power)["vms"]}

    def change(self, at, host, **change):
        self.e.change(round(at, 4), host, **change)

    def target(self):
        return self.dice.choice([host for host in self.hosts if host != self.host])

    def labels(self, target):
        """Of the departure, and of the arrival."""
        arrival = {"migration": f"{self.vm}-{len(self.stays)}"} if self.told == "id" else {}
        self.kinds |= {"moved stopped"} if self.power == "stopped" and self.told != "id" else set()
        return {"why": "migrated"} | arrival | ({"destination": target} if self.told == "destination" else {}), arrival

    def serve(self, at, host):
        if self.volume and host not in self.clients:
            self.change(at, "st", add={"exports": [row("exports", self.volume, "st", host)]})
            self.clients.add(host)

    def serve_only(self, at, *hosts):
        if self.volume and (rows := [row("exports", self.volume, "st", h) for h in sorted(self.clients - {*hosts})]):
            self.change(at, "st", remove={"exports": rows})
            self.clients &= {*hosts}

    def moved(self, how, target, seen, arrives):
        self.note(self.now, how, "to", target, f"by {arrives:.3f}")
        self.kinds.add(how)
        self.stays.append((target, seen))
        self.host, self.now = target, arrives
        self.serve_only(arrives + 0.0005, target)

    def flies(self, arrives, cause=True):
        leaving, arrival = self.labels(target := self.target()) if cause else ({}, {})
        target = target if cause else self.target()
        self.serve(self.dice.choice([self.now, arrives]), target)
        self.change(self.now, self.host, remove=self.rows(self.host), **leaving)
        self.change(arrives, target, add=self.rows(target), **arrival)
        self.moved("flies" if cause else "vanishes", target, arrives, arrives)

    def vanishes(self, arrives):
        self.flies(arrives, cause=False)

    def pairs(self, arrives):
        if self.power == "stopped":
            return self.flies(arrives)
        leaving, arrival = self.labels(target := self.target())
        self.serve(self.now, target)
        self.turn(self.now, self.host, "running", "migrating-out")
        self.change(self.now, target, add=self.rows(target, "migrating-in"), **arrival)
        self.change(arrives, self.host, remove=self.rows(self.host, "migrating-out"), **leaving)
        self.turn(arrives, target, "migrating-in", "running")
        return self.moved("pairs", target, self.now, arrives)

    def given_up(self, until):
        """A migration begins and is called off, and the copy that was made for it is deleted."""
        if self.power == "running":
            target = self.target()
            self.turn(self.now, self.host, "running", "migrating-out")
            self.change(self.now, target, add=self.definition(target, "migrating-in"))
            self.change(until, target, remove=self.definition(target, "migrating-in"), why="deleted")
            self.turn(until, self.host, "migrating-out", "running")
            self.note(self.now, "gives up a move to", target, f"by {until:.3f}")
            self.kinds.add("copy")
            self.now = until

    def awaited(self, arrives):
        """Its destination defines it first, and deletes that definition before the VM comes."""
        if self.power == "running":
            target, dropped = self.target(), min((self.now + arrives) / 2, self.now + 2)
            leaving, arrival = self.labels(target)
            self.change(self.now, target, add=self.definition(target, "stopped"))
            self.change(self.now, self.host, remove=self.rows(self.host), **leaving)
            self.change(dropped, target, remove=self.definition(target, "stopped"), why="deleted")
            self.serve(arrives, target)
            self.change(arrives, target, add=self.rows(target), **arrival)
            self.kinds.add("copy")
            self.moved("is awaited", target, self.now, arrives)

    def leaves_a_definition(self, arrives):
        """Its source keeps a stopped definition for a moment, and then deletes it."""
        source, left = self.host, self.now
        self.flies(arrives)
        self.change(left + 0.0002, source, add=self.definition(source, "stopped"))
        dropped = min(arrives, left + self.dice.choice([0.01, 2]))
        self.change(dropped, source, remove=self.definition(source, "stopped"), why="deleted")
        self.note(left, "leaves a definition", f"until {dropped:.3f}")
        self.kinds.add("copy")

    def turn(self, at, host, old, new):
        self.change(at, host, remove=self.definition(host, old), add=self.definition(host, new))

    def switches(self, _):
        self.turn(self.now, self.host, self.power, power := "stopped" if self.power == "running" else "running")
        self.note(self.now, "becomes", power)
        self.power = power

    def rebuilt(self, _):
        self.change(self.now, self.host, remove=self.rows(self.host), why="deleted")
        self.change(self.now, self.host, add=self.rows(self.host))
        self.note(self.now, "is rebuilt")
        self.rebuilt_at.append(self.now)

    def deleted(self, _):
        self.change(self.now, self.host, remove=self.rows(self.host), why="deleted")
        self.serve_only(self.now)
        if self.subnet == "reg":
            self.change(self.now, "sw-r1", remove={"ips": self.rows("sw-r1")["ips"]})
        self.note(self.now, "is deleted")
        self.gone_at = self.now

    def has_a_twin(self):
        dice, host, born = self.dice, self.twin_host, [-1]
        power, ends = dice.choice(["running", "stopped"]), dice.uniform(2, 12)
        sure = "vanishes" not in self.kinds and self.frail.isdisjoint(host for host, _ in self.stays)
        if sure and (self.told or power == "stopped"):
            born += [dice.uniform(1, ends)] * 2
        if (began := dice.choice(born)) < 0:
            self.e.live["vms"] += self.definition(host, power)["vms"]
        else:
            self.change(began, host, add=self.definition(host, power))
        self.change(ends, host, remove=self.definition(host, power), why="deleted")
        self.note(began, "has a", power, "twin on", host, f"until {ends:.3f}")
        self.kinds.add("copy")

    def is_plainly_gone(self):
        """Every step of its life was seen, with its cause. Without an id, only a VM that runs is seen to arrive."""
        return self.kinds <= {"flies", "pairs"} and self.frail.isdisjoint(h for h, _ in self.stays)

    def may_read_absent(self, line):
        return line["done"] > self.gone_at or any(line["done"] > at > line["sent"] - 10 for at in self.rebuilt_at)

    def went_back(self, lines):
        """The first reading of a host that the VM had left before the one that an earlier reading showed."""
        shown = []
        for line in sorted(lines, key=lambda line: line["done"]):
            if line["host"] and "copy" not in self.kinds and (line["state"] == "live" or "pairs" not in self.kinds):
                least = max((stage for done, stage in shown if done < line["sent"]), default=0)
                stages = [n for n, (host, at) in enumerate(self.stays) if host == line["host"] and at < line["done"]]
                if not (stages := [stage for stage in stages if stage >= least]):
                    return line
                shown.append((line["done"], stages[0]))
        return None

    def __str__(self):
        return f"{self.vm} [{'; '.join(f'{at}: {text}' for at, text in sorted(self.story))}]"
