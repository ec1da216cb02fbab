"""Drawn estates in which host `b` is destroyed and retired while VMs migrate to it, from it and past it.

python -m tests.outsider.retired FIRST COUNT FOLDER
"""

from random import Random

from tests.outsider import drawn
from tests.outsider.estate import Estate, small

DESTROYED, END = 7, 18


class Retired:
    """No VM ever ends, and none is lost with `b`, so none may read absent or lose its address."""

    def __init__(self, seed):
        self.dice, self.estate = dice, e = Random(seed), Estate()
        self.lost = []
        small(e)
        e.drop("v3", "p-v3")
        e.replicas = dice.choice([3, 5])
        for number in range(16):
            self.vm, self.ip = vm, ip = f"m{number}", f"10.3.0.{20 + number}"
            dice.choice([self.passes_through, self.is_leaving, self.left_a_copy, self.left_earlier, self.stays])()
            for tenth in range(dice.randrange(4), 10 * END, 4):
                what = dice.choice([{"vm": vm}, {"port": f"p-{vm}"}, {"subnet": "wide", "ip": ip}])
                e.read(tenth / 10, "live|unknown|None", **what)
            e.provision(dice.uniform(DESTROYED + 2, END), "refused", f"n{number}", "wide", ip=ip)
            e.ends("vms", vm, "live", host="c")
        e.take_backup()
        e.fault(DESTROYED, "kill_agent", "b")
        for rows, why in self.lost * (seed % 2):  # Its rows may as well stay in the data plane.
            e.change(DESTROYED + 0.1, "b", remove=rows, why=why)
        e.operator(retired := DESTROYED + dice.uniform(0.5, 3), "retire --host b")
        for command in ("call", "call", "release --all", "release --all"):
            e.operator(dice.uniform(retired if "release" in command else 1, END - 2), command)
        if dice.random() < 0.5:
            e.fault(at := dice.uniform(retired, END - 5), "kill_replica", replica="leader")
            e.fault(at + 1, "start_replica", disk=dice.choice(["keep", "old", "empty"]))

    def rows(self, host, power="running"):
        return self.estate.rows(self.vm, host, "wide", self.ip, power, vcpus=1)

    def begins(self, host, power="running"):
        self.estate.vm(self.vm, host, "wide", self.ip, power=power, vcpus=1)

    def turns(self, at, host, old, new):
        self.estate.change(
            at, host, remove={"vms": self.rows(host, old)["vms"]}, add={"vms": self.rows(host, new)["vms"]}
        )

    def hop(self, source, target, leaves, arrives):
        """Live, with a pair; or cold, and nowhere meanwhile."""
        if self.dice.random() < 0.5:
            self.turns(leaves, source, "running", "migrating-out")
            self.estate.change(leaves, target, add=self.rows(target, "migrating-in"))
            self.estate.change(arrives, source, remove=self.rows(source, "migrating-out"), why="migrated")
            self.turns(arrives, target, "migrating-in", "running")
        else:
            self.estate.change(leaves, source, remove=self.rows(source), why="migrated")
            self.estate.change(arrives, target, add=self.rows(target))

    def late(self):
        return self.dice.uniform(12, END - 1)

    def passes_through(self):
        self.begins("a")
        self.hop("a", "b", at := self.dice.uniform(0, 2), at + self.dice.uniform(0.01, 1))
        self.estate.change(self.dice.uniform(3.1, 5), "b", remove=self.rows("b"), why="migrated")
        self.estate.change(self.late(), "c", add=self.rows("c"))

    def is_leaving(self):
        self.begins("b")
        self.turns(self.dice.uniform(0, 5), "b", "running", "migrating-out")
        self.lost.append((self.rows("b", "migrating-out"), "migrated"))
        self.estate.change(self.late(), "c", add=self.rows("c"))

    def left_a_copy(self):
        self.begins("a")
        self.begins("b", "stopped")
        self.lost.append((self.rows("b", "stopped"), "deleted"))
        self.hop("a", "c", self.dice.uniform(0, 11), self.late())

    def left_earlier(self):
        self.begins("b")
        self.hop("b", "a", at := self.dice.uniform(0, 3), at + self.dice.uniform(0.01, 2))
        self.hop("a", "c", self.dice.uniform(5.1, 11), self.late())

    def stays(self):
        """Its migration to `b` is given up."""
        self.begins("c")
        self.turns(at := self.dice.uniform(0, DESTROYED), "c", "running", "migrating-out")
        self.estate.change(at, "b", add=self.rows("b", "migrating-in"))
        self.lost.append((self.rows("b", "migrating-in"), "deleted"))
        self.turns(self.late(), "c", "migrating-out", "running")


if __name__ == "__main__":
    drawn.main(Retired)
