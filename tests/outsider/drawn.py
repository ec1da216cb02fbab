"""Small estates drawn from a seed, judged by the drill's checker and the safety rules of `Estate`.

python -m tests.outsider.drawn FIRST COUNT FOLDER
"""

import sys
from itertools import count
from pathlib import Path
from random import Random

from tests.outsider.estate import Estate

REPAIRS = {"cut": "heal", "blind": "unblind", "kill_agent": "start_agent"}
SECONDS = 5


class Drawing:
    def __init__(self, seed):
        self.random, self.estate, self.numbers = Random(seed), Estate(), count(2)
        self.racks, self.subnets, self.vms, self.volumes, self.addresses = {}, {}, {}, [], []
        for number in range(self.random.randint(1, 3)):
            self.add_rack(f"r{number}")
        self.estate.host("st", self.random.choice(list(self.racks)), "storage")
        self.add_subnet([], "")
        self.grow()
        if self.chance(0.9):
            self.estate.take_backup()
            if self.chance(0.1):
                del self.estate.backup[self.random.choice(["hosts", "subnets", "ips"])]
        for vm in self.random.sample(list(self.vms), 2):
            self.estate.drop(vm, f"p-{vm}")
            del self.vms[vm]
        if self.chance(0.4):
            self.add_rack("new")
        self.grow()
        self.quarrel()
        self.move()
        self.fail()
        self.ask()

    def chance(self, probability):
        return self.random.random() < probability

    def moment(self):
        return self.random.choice([0, round(self.random.uniform(0, SECONDS), 2)])

    def add_rack(self, rack):
        self.racks[rack] = [f"{rack}-h{number}" for number in range(self.random.randint(1, 3))]
        self.estate.rack(rack, *self.racks[rack], vcpus=48)
        self.add_subnet([rack], self.random.choice(["", f"sw-{rack}"]))

    def add_subnet(self, racks, registrar):
        name = f"s{len(self.subnets)}"
        self.subnets[name] = racks
        self.estate.subnet(name, "10.0.0.0/24", " ".join(racks), registrar)

    def host_for(self, subnet):
        return self.random.choice(self.racks[self.random.choice(self.subnets[subnet] or list(self.racks))])

    def grow(self):
        self.add_subnet([], f"sw-{self.random.choice(list(self.racks))}")
        for _ in range(7):
            number, subnet = next(self.numbers), self.random.choice(list(self.subnets))
            vm, host, ip = f"v{number}", self.host_for(subnet), f"10.0.0.{number}"
            self.estate.vm(vm, host, subnet, ip)
            self.addresses.append((subnet, ip))
            if self.chance(0.3):
                self.volumes.append(f"disk-{number}")
                self.estate.volume(self.volumes[-1], "st", *[(vm, host)][: self.chance(0.6)])
            self.vms[vm] = (host, subnet, ip)

    def free_vms(self, wanted):
        attached = {cells["vm"] for cells in self.estate.live["attachments"]}
        free = [vm for vm in self.vms if vm not in attached]
        return [(vm, *self.vms.pop(vm)) for vm in self.random.sample(free, min(wanted, len(free)))]

    def quarrel(self):
        for vm, host, subnet, ip in self.free_vms(self.random.choice([0, 0, 1, 2])):
            if (other := self.host_for(subnet)) != host and self.chance(0.5):
                self.estate.vm(vm, other, power="stopped")
            else:
                self.estate.vm(f"rival-{vm}", other, subnet, ip, bind=False)

    def move(self):
        for vm, host, subnet, ip in self.free_vms(self.random.randint(0, 4)):
            at, target = self.moment(), self.host_for(subnet)
            why = self.random.choice(["migrated", "deleted"]) if target != host else "deleted"
            self.estate.change(at, host, remove=self.estate.rows(vm, host, subnet, ip), why=why)
            if why == "migrated" and self.chance(0.9):
                arrives = max(0, round(at + self.random.uniform(-0.5, 1), 2))
                self.estate.change(arrives, target, add=self.estate.rows(vm, target, subnet, ip))

    def fail(self):
        hosts = [cells["host"] for cells in self.estate.live["hosts"]]
        for _ in range(self.random.randint(0, 2)):
            rack = [host for host in hosts if self.random.choice(list(self.racks)) in host]
            named = self.random.choice([rack, self.random.sample(hosts, 1)]) or hosts[:1]
            at, fault = self.moment(), self.random.choice(list(REPAIRS))
            self.estate.fault(at, fault, *named)
            if self.chance(0.5):
                disk = self.random.choice(["keep", "old", "empty"])
                self.estate.fault(round(at + self.random.uniform(0.1, 2), 2), REPAIRS[fault], *named, disk=disk)
        if self.chance(0.3):
            self.estate.fault(at := self.moment(), "kill_replica", replica="leader")
            self.estate.fault(at + 1, "start_replica", disk=self.random.choice(["keep", "old", "empty"]))
        if self.chance(0.3):
            self.estate.fault(self.moment(), "zombie", seconds=1)

    def ask(self):
        for number in range(40):
            at, (subnet, ip) = round(self.random.uniform(0, SECONDS + 2), 2), self.random.choice(self.addresses)
            vm = f"v{ip.rpartition('.')[2]}"
            reads = [
                {"vm": vm},
                {"port": f"p-{vm}"},
                {"subnet": subnet, "ip": ip},
                {"subnet": subnet, "ip": "10.0.0.99"},
            ]
            self.estate.read(at, "any", **self.random.choice(reads))
            terms = [{}, {}, {"ip": ip}, {"host": self.host_for(subnet)}, *({"volume": v} for v in self.volumes[:2])]
            if number % 3 == 0:
                self.estate.provision(at, "any", f"n{number}", subnet, **self.random.choice(terms))


def main(drawing):
    first, failed = int(sys.argv[1]), False
    for seed in range(first, first + int(sys.argv[2])):
        faults = drawing(seed).estate.run(Path(sys.argv[3]) / str(seed))
        print(f"seed {seed}:", "\n".join(faults) or "ok", flush=True)
        failed |= bool(faults)
    sys.exit(failed)


if __name__ == "__main__":
    main(Drawing)
