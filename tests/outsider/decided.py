"""Drawn estates with moved hosts, in which an operator decides things while VMs move, hosts return and replicas fail.

python -m tests.outsider.decided FIRST COUNT FOLDER
"""

from tests.outsider import drawn
from tests.outsider.recabled import Recabled

NOTICED, END = 14, 32


class Decided(Recabled):
    def fail(self):
        super().fail()
        e, dice = self.estate, self.random
        e.replicas = dice.choice([3, 5])
        troubled = {host for event in e.events for host in event.get("hosts", ())}
        listed = {cells["host"] for cells in (e.backup or {}).get("hosts", [])}
        victims = sorted(listed.intersection(cells["host"] for cells in e.live["hosts"]) - troubled)
        for host in dice.sample(victims, min(len(victims), dice.randint(1, 2))):
            fault = dice.choice(["cut", "kill_agent"])
            e.fault(dice.choice([0, dice.uniform(0, 3)]), fault, host)
            e.operator(at := dice.uniform(NOTICED, 18), f"{dice.choice(['retire', 'retire', 'attest'])} --host {host}")
            if self.chance(0.5):
                e.fault(at + dice.uniform(2, 8), drawn.REPAIRS[fault], host, disk=dice.choice(["keep", "old", "empty"]))
        for command in dice.sample(["release --all", "release --all", "seal --all", "call", "epoch advance"], 3):
            e.operator(dice.uniform(8, END - 10), command)
        if self.chance(0.6):
            who, at = dice.choice(["leader", "follower", "all"]), dice.uniform(19, 24)
            e.fault(at, "kill_replica", replica=who)
            restart = {"replica": who, "disk": "keep"} if who == "all" else {"disk": dice.choice(["old", "empty"])}
            e.fault(at + 1, "start_replica", **restart)

    def moment(self):
        return super().moment() + (self.random.uniform(0, 18) if self.late else 0)

    late = False

    def move(self):
        super().move()
        self.late = True
        super().move()
        self.late = False

    def ask(self):
        super().ask()
        for number in range(1200):
            at, (subnet, ip) = self.random.uniform(0, END), self.random.choice(self.addresses)
            vm, scope = f"v{ip.rpartition('.')[2]}", self.random.choice([f"subnet:{subnet}", "rack:r0", "cloud"])
            reads = [{"vm": vm}, {"port": f"p-{vm}"}, {"subnet": subnet, "ip": ip}, {"scope": scope}]
            self.estate.read(at, "any", **self.random.choice(reads))
            if number % 20 == 0:
                self.estate.provision(at, "any", f"m{number}", subnet, **self.random.choice([{}, {"ip": ip}]))


if __name__ == "__main__":
    drawn.main(Decided)
