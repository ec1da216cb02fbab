"""A ledger with a cloud of any number of racks, in one of several predicaments, and the requests that the gate counts.

Each request names a host, VM or address by a number, and does the same to it in a cloud of any size.
"""

from random import Random

from rollcall.model import requests, views
from rollcall.model.protocol import gateway
from rollcall.replica.decide.provision.placement import Calls, Placement
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries import plans, status
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

HOSTS, VMS = 10, 20  # In a rack; on a host.
SPARE = 7  # Hosts of the first rack that report late.
STORMS = "storm", "undescribed", "networkless"
SHAPES = "settled", *STORMS, "dark rack", "conflicts"
REPLICA = views.ReplicaView(replica=0, role="follower", term=1, leader=1, serving=True)


def _subnet(rack):
    name = f"s{rack}"
    return {"subnet": name, "network": name, "cidr": f"10.{rack}.0.0/16", "racks": f"r{rack}", "registrar": f"sw{rack}"}


def _address(rack, host, number):
    return f"10.{rack}.{host}.{number + 1}"


def _guest(rack, host, number, on=None, power="running"):
    name, address = f"vm-{rack}-{host}-{number}", _address(rack, host, number)
    return vm(name, on or f"h{rack}-{host}", power, ip=address, subnet=f"s{rack}")


def _host(name, rack):
    return rows(hosts=[host_row(name, f"r{rack}") | {"vcpus": "999", "ram_mb": "999999"}])


class Cloud:
    """In a `storm`, half the racks have yet to report. `undescribed` is a storm in which most subnets have addresses
    but no row, because the backup lacks them and their switches come last. In `networkless`, only the first
    subnet's row states its network."""

    def __init__(self, shape, racks):
        self.shape, self.late, self._last_subnet = shape, [], f"s{racks - 1}"
        self._placement, machines = Placement(Random(0)), {}
        for rack in range(racks):
            machines |= self._rack(rack)
        listed = [table for name, table in machines.items() if shape != "undescribed" or name == "sw0"]
        backup = merged(*listed) | {"links": []} | {"hosts": [each["hosts"][0] for each in machines.values()]}
        if shape == "conflicts":
            for rack in range(racks):
                copies = (_guest(rack, host, 0, f"h{rack}-0", "stopped") for host in range(1, HOSTS))
                machines[f"h{rack}-0"] = merged(machines[f"h{rack}-0"], *copies)
        self._machines, self.desk = machines, Desk(backup)
        for name in machines:
            if not self._is_silent(name, racks):
                self.desk.connect(name)
                self.desk.report(name, machines[name])
        if shape in STORMS:
            self.late = [f"h1-{host}" for host in range(SPARE)]
            for name in self.late:
                self.desk.connect(name)
        else:
            self.desk.settle()

    def _rack(self, rack):
        switch, machines = f"sw{rack}", {}
        for host in range(HOSTS):
            name = f"h{rack}-{host}"
            machines[name] = merged(_host(name, rack), *(_guest(rack, host, number) for number in range(VMS)))
        bound = [
            {"subnet": f"s{rack}", "ip": _address(rack, host, number), "port": f"vm-{rack}-{host}-{number}-port"}
            for host in range(HOSTS)
            for number in range(VMS)
        ]
        cables = [{"host": switch, "peer": name} for name in machines]
        subnet = _subnet(rack) | ({"network": ""} if rack and self.shape == "networkless" else {})
        served = rows(subnets=[subnet], ips=[each | {"host": switch} for each in bound], links=cables)
        return machines | {switch: merged(_host(switch, rack), served)}

    def _is_silent(self, name, racks):
        rack, _, host = name.lstrip("swh").partition("-")
        if self.shape in STORMS:
            is_late = int(rack) >= racks // 2 or (rack == "1" and int(host or SPARE) < SPARE)
            return is_late or (self.shape == "undescribed" and not host and rack != "0")
        return self.shape == "dark rack" and int(rack) == racks - 1

    def move_on(self):
        """Logs an entry that changes nothing, as the reports of other hosts keep moving the log's position."""
        self.desk.commit(entries.Migrated())

    def first_report(self, number):
        self.desk.report(name := self.late[number], self._machines[name])
        assert self.desk.source(name).baseline

    def later_report(self, number):
        """One VM is deleted, and another is made."""
        self.desk.report(f"h0-{number}", _guest(0, number, VMS), removed=_guest(0, number, VMS - 1), why="deleted")
        assert self.desk.source(f"h0-{number}").sequence == 2

    def read_vm(self, number):
        assert self.desk.read("vm", f"vm-0-{number}-1") == "live"

    def read_subnet(self, number):
        assert self.desk.read("subnet", "s0") == "live"

    def read_host(self, number):
        assert self.desk.read("host", f"h0-{number}") == "live"

    def read_missing_vm(self, number):
        assert self.desk.read("vm", f"no-such-{number}").startswith(("absent", "unknown"))

    def read_address(self, number):
        assert self.desk.read("ip", _address(0, number, 1), "s0").startswith(("live", "unknown"))

    def read_free_address(self, number):
        assert self.desk.read("ip", _address(0, 200, number), "s0").startswith(("absent", "unknown"))

    def provision(self, number):
        """From the request to its outcome. In a storm it is only asked, and the planner has one turn."""
        desk = self.desk
        request = desk.ask(f"new-{number}", subnet="s0")
        if self.late:
            return desk.plan()
        desk.run(0.05)
        while not (outcome := outcomes.outcome(desk.state, request)):
            assert desk.now < 60
            desk.run(0.05)
        assert outcome.outcome == "created", outcome

    def waiting(self, number):
        """The leader looks at a request that waits for a registrar which has yet to report."""
        if not number:
            self.desk.ask("waiting", subnet=self._last_subnet)
        assert not self._placement.plan(self.desk.world, 0.15 * number, Calls())

    def answer(self, number):
        """One host answers a roll call of everyone."""
        if not number:
            self.desk.commit(entries.CallRound(None))
        self.desk.send(gateway.Answered(self.desk.state.fleet.round, [self.desk.connections[f"h0-{number}"]]))

    def status(self, number):
        assert status.status(self.desk.world, REPLICA, False, {}, exact=not self.late).hosts["expected"]

    def plan(self, number):
        goal = requests.Goal(goal="stop", ref=requests.Ref(kind="vm", id=f"vm-0-{number}-2"))
        assert len(plans.draft(self.desk.world, goal).steps) == 1
