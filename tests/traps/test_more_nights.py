"""Ways in which a running VM drops out of sight, crossed with what may happen next. Nothing of it may be given away."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Hold, Holding
from rollcall.replica.queries import plans, queue
from tests.ledger.desk import Desk, host_row, merged, rows
from tests.ledger.test_model import everything

RACKS = {"a": "r1", "b": "r1", "c": "r1", "sw": "r1", "st": "r2"}
KINDS = {"ipv4": ("10.0.0.", "0/24", ""), "ipv6 with a registrar": ("fd00::", "/64", "sw")}
HELD = Holding(300, holds=[Hold("vms", "v")])


class Night:
    """VM v, with an address and the volume `data`, is on host a in the backup. Subnet `open` is the control."""

    def __init__(self, kind):
        self.prefix, size, self.registrar = KINDS[kind]
        self.ip, self.dark = f"{self.prefix}9", set()
        self.subnet = {"subnet": "s", "network": "n", "cidr": self.prefix + size, "registrar": self.registrar}
        self.subnet["racks"] = "r1"
        self.others = {"subnet": "open", "network": "m", "cidr": "10.1.0.0/24", "registrar": "sw"}
        self.volumes = rows(volumes=[{"volume": name, "host": "st"} for name in ("data", "spare")])

    def victim(self, host, power="running"):
        return rows(
            vms=[{"vm": "v", "host": host, "power": power}],
            ports=[{"port": "p", "host": host, "vm": "v", "network": "n"}],
            ips=[{"subnet": "s", "ip": self.ip, "port": "p", "host": host}],
            attachments=[{"volume": "data", "vm": "v", "host": host}],
        )

    def binding(self):
        return rows(ips=[{"subnet": "s", "ip": self.ip, "port": "p", "host": "sw"}] if self.registrar else [])

    def export(self, host):
        return rows(exports=[{"volume": "data", "host": "st", "client": host}])

    def start(self, on="a", dark=(), listed=True, exported="a", bound=True, backup=True):
        hosts, subnets = [host_row(*each) for each in RACKS.items()], rows(subnets=[self.subnet, self.others])
        old = merged(rows(hosts=hosts), subnets, self.volumes, self.victim("a") if listed else {})
        self.desk, self.dark = Desk(old if backup else {}), set(dark)
        machines = {
            "sw": merged(subnets, self.binding() if bound else {}),
            "st": merged(self.volumes, self.export(exported) if exported else {}),
            on: self.victim(on),
        }
        for host in RACKS:
            if host not in dark:
                self.desk.join(host, machines.get(host, {}), rack=RACKS[host])
        self.desk.decide(requests.Roster(hosts=hosts))
        self.desk.settle()
        return self.desk

    def cut(self, host):
        self.dark.add(host)
        self.desk.cut(host)

    def leaves(self, host, why, power="running", held=False):
        """Unless it is `held`, its host declares no gap, so only the other rules can keep it."""
        holding = HELD if held else Holding()
        self.desk.report(host, removed=self.victim(host, power), why=why, holding=holding)

    def traces_go(self, host="a"):
        self.desk.report("sw", removed=self.binding())
        self.desk.report("st", removed=self.export(host))

    def refused(self, **terms):
        return self.desk.provision(f"new-{self.desk.world.state.index}", host="c", **terms).outcome != "created"


def in_flight(n):
    n.start()
    n.leaves("a", "migrated")
    n.traces_go()


def in_flight_and_in_no_backup(n):
    n.start(backup=False)
    n.leaves("a", "migrated")
    n.traces_go()


def in_flight_from_a_host_since_retired(n):
    in_flight(n)
    n.desk.cut("a")
    n.desk.decide(requests.Retire(hosts=["a"]))


def in_flight_after_a_failed_arrival(n):
    n.start().report("b", n.victim("b", "migrating-in"))
    n.leaves("a", "migrated")
    n.leaves("b", "", "migrating-in")
    n.traces_go()


def in_flight_after_its_arrival_was_called_off(n):
    n.start().report("b", n.victim("b", "migrating-in"))
    n.leaves("b", "deleted", "migrating-in")
    n.leaves("a", "migrated")
    n.traces_go()


def in_flight_beside_a_stopped_copy_that_is_deleted(n):
    n.start()
    n.leaves("a", "migrated", held=True)
    n.desk.roll_call()
    n.desk.report("b", n.victim("b", "stopped"))
    n.leaves("b", "deleted", "stopped")
    n.traces_go()


def in_its_second_flight_told_out_of_order(n):
    n.start().report("b", passed=n.victim("b"), why="migrated")
    n.leaves("a", "migrated")
    n.traces_go()


def in_flight_after_a_round_trip(n):
    n.start()
    for source, target in ("ab", "ba"):
        n.leaves(source, "migrated")
        n.desk.report(target, n.victim(target))
    n.leaves("a", "migrated")
    n.traces_go()


def in_flight_after_being_abandoned_once(n):
    in_flight(n)
    n.desk.roll_call()
    n.desk.decide(requests.Abandon(vm="v"))
    n.desk.decide(requests.Release())
    n.desk.report("b", n.victim("b"))
    n.leaves("b", "migrated")


def in_flight_after_being_deleted_and_made_again(n):
    n.start()
    n.leaves("a", "deleted")
    n.traces_go()
    n.desk.roll_call()
    n.desk.decide(requests.Release())
    n.desk.report("b", passed=n.victim("b"), why="migrated", first_told=1)


def vanished_with_an_export_left(n):
    n.start().report("sw", removed=n.binding())
    n.leaves("a", "")


def vanished_after_arriving(n):
    n.start()
    n.leaves("a", "migrated")
    n.desk.report("b", n.victim("b"))
    n.desk.report("st", n.export("b"), n.export("a"))
    n.leaves("b", "")


def vanished_beside_a_deleted_copy(n):
    n.start().report("b", n.victim("b"))
    n.leaves("b", "deleted")
    n.desk.roll_call()
    n.leaves("a", "")


def vanished_before_the_order(n):
    n.start(on="nowhere", exported="b", bound=False)


def vanished_and_exported_to_a_stranger(n):
    n.start(on="nowhere", exported="stranger", bound=False)
    n.dark.add("stranger")


def vanished_before_its_empty_host_was_retired(n):
    n.start()
    n.leaves("a", "")
    n.desk.cut("a")
    n.desk.decide(requests.Retire(hosts=["a"]))


def vanished_after_an_old_copy_was_retired(n):
    n.start().report("b", n.victim("b", "stopped"))
    n.desk.cut("b")
    n.desk.decide(requests.Retire(hosts=["b"]))
    n.desk.roll_call()
    n.leaves("a", "")


def vanished_before_an_old_copy_was_retired(n):
    n.start().report("b", n.victim("b", "stopped"))
    n.desk.roll_call()
    n.leaves("a", "")
    n.desk.cut("b")
    n.desk.decide(requests.Retire(hosts=["b"]))


def vanished_and_then_its_storage_node_falls_silent(n):
    vanished_with_an_export_left(n)
    n.cut("st")


def vanished_while_its_storage_node_never_answered(n):
    n.start(on="nowhere", dark=["st"], bound=False)


def on_a_host_that_never_answered(n):
    n.start(dark=["a"], exported="", bound=False)


def on_a_host_that_fell_silent(n):
    n.start()
    n.cut("a")
    n.traces_go()


def born_on_a_silent_host(n):
    n.start(on="b", dark=["b"], listed=False, exported="b")


def moved_to_a_silent_host_before_the_order(n):
    n.start(on="b", dark=["b"], exported="b", bound=False)


def moved_to_a_silent_host_with_no_cause(n):
    n.start()
    n.cut("b")
    n.leaves("a", "")
    n.desk.report("sw", removed=n.binding())
    n.desk.report("st", n.export("b"), n.export("a"))


def moved_to_a_silent_host_from_one_since_retired(n):
    moved_to_a_silent_host_with_no_cause(n)
    n.desk.cut("a")
    n.desk.decide(requests.Retire(hosts=["a"]))


def a_copy_on_a_silent_host_outlives_the_deleted_one(n):
    n.start().report("b", n.victim("b"))
    n.cut("b")
    n.leaves("a", "deleted")
    n.traces_go()


def back_on_a_retired_host_that_falls_silent_again(n):
    n.start().cut("a")
    n.desk.decide(requests.Retire(hosts=["a"]))
    n.desk.roll_call()
    n.traces_go()
    n.desk.decide(requests.Release())
    n.desk.join("a", n.victim("a"))
    n.cut("a")


def nothing(n):
    pass


def the_store_restarts(n):
    n.desk.world.claims.compact()
    n.desk.restart()


def the_agents_restart(n):
    for host in list(n.desk.connections):
        n.desk.cut(host)
        n.desk.connect(host, boot="again")
        n.desk.report(host, holding=n.desk.source(host).holding)  # Their machines keep journals.


def the_operator_attests_and_seals(n):
    for host in sorted(n.dark):
        n.desk.decide(requests.Attest(hosts=[host]))
    n.desk.roll_call()
    n.desk.decide(requests.Seal())


NIGHTS = [
    lay
    for name, lay in dict(globals()).items()
    if name.startswith(("in_", "vanished", "on_", "born", "moved", "a_", "back"))
]


@pytest.mark.parametrize("then", [nothing, the_store_restarts, the_agents_restart, the_operator_attests_and_seals])
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("lay", NIGHTS)
def test_nothing_of_a_running_vm_is_given_away(lay, kind, then):
    lay(night := Night(kind))
    desk = night.desk
    desk.roll_call()
    then(night)
    for _ in range(2):
        desk.roll_call()
        desk.decide(requests.Release())
    traced = not night.dark  # The operator may end such traces by a plan.
    assert traced or not plans.leftovers(desk.world, requests.Goal(goal="leftovers")).steps
    assert desk.read("vm", "v").startswith("unknown") and desk.read("scope", "cloud") != "complete"
    assert night.refused(subnet="open", vm="v") and night.refused(subnet="open", volume="data")
    if lay is not born_on_a_silent_host or night.registrar or then is not the_operator_attests_and_seals:
        assert night.refused(ip=night.ip) and desk.read("ip", night.ip, "s") != "absent"
    assert not night.refused(subnet="open", volume="" if "st" in night.dark else "spare")


@pytest.mark.parametrize("end", ["it answers", "it is retired", "the VM is abandoned"])
def test_a_vm_waits_for_a_storage_node_that_never_answered_and_no_longer(end):
    vanished_while_its_storage_node_never_answered(night := Night("ipv4"))
    desk, release = night.desk, requests.Release(subnet="s", ips=[night.ip])
    desk.decide(requests.Release())
    assert desk.decide(release).code == "not-reserved" and desk.read("scope", "subnet:s") == "open"
    states = everything(desk.world)[0]
    assert states["vms", ("v",)] == states["ips", ("s", night.ip)] == ("unknown", "unconfirmed")
    assert len(queue.queue(desk.world)) <= 1
    if end == "it answers":
        desk.join("st", night.volumes, rack="r2")
    else:
        desk.decide(requests.Retire(hosts=["st"]) if end == "it is retired" else requests.Abandon(vm="v"))
    desk.roll_call()
    desk.decide(release)
    assert desk.read("vm", "v") == "absent" and not night.refused(ip=night.ip)
