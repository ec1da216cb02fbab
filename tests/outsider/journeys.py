"""Many VMs travel while agents and replicas fail. Then the operator releases all, and callers ask for what they hold.

python -m tests.outsider.journeys FIRST COUNT FOLDER

Each answer is judged by where the VM really was. With a seed that 4 divides, so many rows end in between that the store
trims its history.
"""

import math
from ipaddress import ip_address
from random import Random

from tests.outsider import drawn
from tests.outsider.estate import Estate, read_table, row, small
from tests.outsider.journey import HYPERVISORS, LATE, Journey

VMS, FLOOD = 150, 220_000
CALM, TEMPTED = 12, 17


class Journeys(Estate):
    def __init__(self, seed):
        super().__init__()
        self.dice, self.estate, self.reads, self.wishes = (dice := Random(seed)), self, {}, {}
        small(self)
        self.host("e", "r1")
        self.host("f", "r2")
        for cells in self.live["hosts"]:
            cells |= {"vcpus": "999", "ram_mb": "999999"} if cells["kind"] == "hypervisor" else {}
        self.replicas, self.frail = dice.choice([3, 5]), set(dice.sample(HYPERVISORS, dice.randrange(3)))
        self.journeys = [Journey(self, dice, number, self.frail) for number in range(VMS)]
        self.take_backup()
        self.age_the_backup(other := Random(f"{seed} backup"))
        if other.random() < 0.3:
            self.operator(other.uniform(2, CALM), "epoch advance")
        for journey in self.journeys:
            journey.live_on()
            self.tempt(journey)
        self.fail_agents()
        self.fail_replicas()
        if seed % 4 == 0:
            self.flood()
        for at, command in enumerate(["call", "release --all", "export --out meanwhile", "release --all"]):
            self.operator(CALM + 1 + at, command)

    def age_the_backup(self, dice):
        """Some VMs have moved since."""
        for journey in dice.sample(self.journeys, VMS // 3):
            journey.stays.insert(0, (host := dice.choice(journey.hosts), -2))
            journey.note(-2, "is listed on", host)
            for table in ("vms", "ports", "attachments"):
                for cells in self.backup[table]:
                    cells["host"] = host if cells["vm"] == journey.vm else cells["host"]

    def tempt(self, journey):
        dice, vm = self.dice, journey.vm
        kinds = [{"vm": vm}, {"vm": vm}, {"port": f"p-{vm}"}]
        times = (tenth / 10 for tenth in range(dice.randrange(8), 10 * LATE + 20, 8))
        asked = [(at, dice.choice(kinds)) for at in times]
        self.reads[journey] = {self.read(at, "any", **what): next(iter(what)) for at, what in asked}
        terms = [{"ip": journey.ip}] + [{"volume": journey.volume}] * bool(journey.volume)
        self.wishes[journey] = [
            self.provision(TEMPTED + 4 * dice.random(), "any", f"n{turn}-{vm}", journey.subnet, **more)
            for turn, more in enumerate(terms)
        ]

    def fail_agents(self):
        dice, witnesses = self.dice, ["st", "sw-r1"]
        (dark,) = dice.sample([*HYPERVISORS, *witnesses * 2, *[None] * 10], 1)
        for host in [*HYPERVISORS, *witnesses]:
            at, seconds = round(dice.uniform(1, 8), 2), round(dice.uniform(0.2, 4), 2)
            if host == dark:
                self.fault(at, "cut", host)
                self.fault(LATE - 3, "heal", host)
                if dice.random() < 0.6:
                    self.operator(CALM + 0.9, f"attest --host {host}")
                    self.operator(LATE - 2, f"readmit --host {host}")
            elif host in self.frail or (host in witnesses and dice.random() < 0.3):
                self.fault(at, "kill_agent", host)
                self.fault(at + seconds, "start_agent", host, disk=dice.choice(["keep", "old", "empty"]))
            elif (fault := dice.choice(["pause_agent", "slow", "cut", "blind", None])) == "pause_agent":
                self.fault(at, fault, host, seconds=seconds)
            elif fault == "slow":
                self.fault(at, fault, host, seconds=seconds / 2)
                self.fault(CALM, fault, host, seconds=0)
            elif fault:
                self.fault(at, fault, host)
                self.fault(at + seconds, drawn.REPAIRS[fault], host)

    def fail_replicas(self):
        dice, at = self.dice, round(self.dice.uniform(2, CALM - 2), 2)
        if (fault := dice.choice(["kill_replica", "all", "pause_replica", "cut_replica", "kill_gateway"])) == "all":
            self.fault(at, "kill_replica", replica="all")
            for number in range(self.replicas):
                self.fault(at + 0.5, "start_replica", replica=number, disk="keep" if number else "old")
        elif fault == "kill_replica":
            self.fault(at, fault, replica="leader")
            self.fault(at + 1, "start_replica", disk=dice.choice(["keep", "old", "empty"]))
        else:
            self.fault(at, fault, replica="leader", **({} if fault == "kill_gateway" else {"seconds": 3}))

    def flood(self):
        self.subnet("flood", "11.0.0.0/8", "r2")
        first = ip_address("11.0.0.1")
        rows = [row("ips", "flood", first + number, "router", "sw-r2", "false") for number in range(FLOOD)]
        self.add("ports", "router", "sw-r2", "", "net-flood", "")
        self.live["ips"] += rows
        self.change(CALM - 1, "sw-r2", remove={"ips": rows[1:]}, why="deleted")

    def judge_answers(self, result):
        yield from super().judge_answers(result)
        meanwhile = {cells["vm"]: cells for cells in read_table(result.out / "operator/meanwhile/vms.csv")}
        (export,) = [line | {"sent": line["at"]} for line in result.operator if line["args"][0] == "export"]
        at_the_end = {cells["vm"]: cells for cells in result.export["vms"]}
        for journey in self.journeys:
            lines = [result.history[name] | {"kind": kind} for name, kind in self.reads[journey].items()]
            lines += [export | meanwhile[journey.vm] | {"kind": "vm"}] if journey.vm in meanwhile else []
            if wrong := [line for line in lines if line["state"] == "absent" and not journey.may_read_absent(line)]:
                yield f"{journey} read absent {len(wrong)} times, first at {wrong[0]['sent']:.2f}"
            for kind in ("vm", "port"):
                if line := journey.went_back([line for line in lines if line["kind"] == kind]):
                    yield f"{journey}: its {kind} went back to {line['host']} at {line['sent']:.2f}, as {line['state']}"
            if journey.gone_at == math.inf:
                if any(result.history[name]["outcome"] != "refused" for name in self.wishes[journey]):
                    yield f"{journey} lost its address or volume, or may have"
                if (last := at_the_end[journey.vm])["state"] != "live" or last["host"] != journey.host:
                    yield f"{journey} ends {last['state']} {last['reason']} on {last['host']}"
            elif journey.is_plainly_gone() and (last := at_the_end.get(journey.vm)) and last["state"] != "absent":
                yield f"{journey} ends {last['state']} {last['reason']}"
        gone = [name for journey in self.journeys if journey.gone_at < math.inf for name in self.wishes[journey]]
        print(
            f"{len(result.lines)} requests; {result.created(gone)} of {len(gone)} things of deleted VMs were given out"
        )


if __name__ == "__main__":
    drawn.main(Journeys)
