"""A VM that the backup has as stopped is not gone merely because no machine shows it."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import diff, drift, queue
from rollcall.replica.queries.scopes import Scopes
from tests.handback.compared import findings
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.plain import exported, fields, refusal, states
from tests.sim.truth import merged
from tests.standby.nights import SUBNET, Nights

IP, WEB = "10.0.0.3", vm("web", "a", ip="10.0.0.2")
OMITTING = rows(hosts=[host_row("a") | {"omits": "stopped"}])
DISK = rows(volumes=[{"volume": "disk", "host": "st", "multiattach": "false"}])
BINDING = rows(ips=[{"subnet": "s", "ip": IP, "port": "idle-port", "host": "sw"}])
HOSTS = pytest.mark.parametrize("host", ["", "a"])


def idle(host, power="stopped", **more):
    own = {"vm": "idle", "host": host, "project": "acme", "vcpus": "2", "ram_mb": "1024", "power": power}
    return vm("idle", host, ip=IP, volume="disk") | rows(vms=[own | more])


def database(*listed, registrar=""):
    hosts = [host_row(name) for name in ("a", "st", *filter(None, [registrar]))]
    return merged(rows(hosts=hosts, subnets=[SUBNET | {"registrar": registrar}]), WEB, DISK, *listed)


def join(desk, *parts, own=OMITTING):
    desk.connect("a")
    desk.report("a", merged(own, WEB, *parts))
    desk.join("st", DISK)


def rebuilt(backup, *parts, **options):
    join(desk := Desk(backup), *parts, **options)
    desk.settle()
    return desk


def all_of_it(desk):
    return [states(desk, kind).get(id) for kind, id in (("vm", "idle"), ("port", "idle-port"), ("ip", IP))] + [
        desk.read("attachment", "idle", "disk")
    ]


def titles(desk):
    return [item.title for item in queue.queue(desk.world)]


@HOSTS
def test_it_keeps_all_that_it_has_until_it_is_abandoned(host):
    desk = rebuilt(database(idle(host)))
    assert "Stopped VMs that no host has: 1" in titles(desk) and len(titles(desk)) == 1
    desk.decide(requests.Release())
    desk.restart()
    assert all_of_it(desk) == ["reserved"] * 4 and Scopes(desk.world).get("cloud").state == "complete"
    assert {row["vm"]: row["state"] for row in exported(desk, "vms")} == {"web": "live", "idle": "reserved"}
    assert diff.diff(desk.world, "", 100).differences == []
    assert refusal(desk, "one", subnet="s", ip=IP) and refusal(desk, "two", subnet="s", volume="disk")

    desk.decide(requests.Abandon(vm="idle"))
    desk.roll_call()
    desk.decide(requests.Release())
    assert all_of_it(desk) == ["absent"] * 4 and titles(desk) == []
    assert refusal(desk, "three", subnet="s", ip=IP, volume="disk") == ""


@HOSTS
def test_only_the_right_database_passes(host):
    desk = rebuilt(database(idle(host)))
    assert findings(desk, database(idle(host))) == {}
    assert "vm idle" in findings(desk, database(idle(host) | {"vms": []}))
    assert "vm idle" in findings(desk, database(idle(host, project="bolt")))
    assert "vm idle" in findings(desk, database(idle(host, power="running")))
    assert "port idle-port" in findings(desk, database(idle(host) | {"ports": []}))
    assert "vm ghost" in findings(desk, database(idle(host), vm("ghost", host, power="stopped")))


@HOSTS
def test_its_binding_is_neither_a_trace_nor_a_leftover(host):
    join(desk := Desk(database(idle(host), registrar="sw")))
    bound = rows(
        subnets=[SUBNET | {"registrar": "sw"}],
        ips=[{"subnet": "s", "ip": "10.0.0.2", "port": "web-port", "host": "sw"}],
    )
    desk.join("sw", bound, BINDING)
    desk.settle()
    assert all_of_it(desk) == ["reserved"] * 4 and titles(desk) == ["Stopped VMs that no host has: 1"]
    assert diff.diff(desk.world, "", 100).differences == []
    assert findings(desk, database(idle(host), registrar="sw")) == {}


@pytest.mark.parametrize(("why", "state"), [("", "reserved"), ("deleted", "absent")])
def test_one_that_was_started_since_is_gone_only_if_it_was_seen_deleted(why, state):
    desk = rebuilt(database(idle("")), running := idle("a", "running"))
    desk.report("a", removed=running, why=why)
    desk.roll_call()
    assert states(desk, "vm")["idle"] == states(desk, "port")["idle-port"] == state


def test_its_export_says_that_it_is_stopped_so_that_a_reload_and_the_next_store_keep_it():
    desk = rebuilt(database(idle("")), running := idle("a", "running", vcpus="4"))
    desk.report("a", removed=running)
    desk.roll_call()
    (row,) = (row for row in exported(desk, "vms") if row["vm"] == "idle")
    assert (row["power"], row["vcpus"], fields(desk, "vm", "idle")["power"]) == ("stopped", "4", "stopped")
    assert findings(desk, reloaded := database(idle("a", vcpus="4"))) == {}
    assert "vm idle" in findings(desk, database(idle("a", vcpus="8")))
    assert all_of_it(rebuilt(reloaded)) == ["reserved"] * 4


@pytest.mark.parametrize(
    ("listed", "own"),
    [
        (idle("a", manager="nova"), OMITTING),
        (idle("a", keeps_domain="true"), OMITTING),
        (idle("a"), rows(hosts=[host_row("a")])),
        (idle("a", "running"), OMITTING),
    ],
)
def test_it_is_gone_if_its_host_would_show_it(listed, own):
    assert states(rebuilt(database(listed), own=own), "vm")["idle"] == "absent"


@HOSTS
@pytest.mark.parametrize("why", ["", "deleted"], ids=["destroyed", "undefined"])
def test_a_standby_finds_nothing_wrong_with_one_that_it_saw_powered_off(host, why):
    desk = Nights(WEB, DISK, running := idle("a", "running"), hosts=("a", "st"))
    join(desk, running)
    desk.report("a", removed=running, why=why)
    desk.nights(3, WEB, DISK, idle(host))
    assert drift.find(desk.world) == [] and findings(desk, database(idle(host))) == {}
    desk.rebuild()
    Desk.decide(desk, requests.Release())
    assert all_of_it(desk) == ["reserved"] * 4 and findings(desk, database(idle(host))) == {}


LIBVIRT = rows(hosts=[host_row("a") | {"omits": "deletions stopped"}])


def undefined(listed, own=LIBVIRT):
    desk = rebuilt(database(listed), running := idle("a", "running"), own=own)
    desk.report("a", removed=running, why="deleted")
    desk.roll_call()
    return desk


@HOSTS
def test_an_undefine_may_be_its_clouds_way_to_stop_it(host):
    desk = undefined(idle(host))
    desk.decide(requests.Release())
    assert all_of_it(desk) == ["reserved"] * 4 and findings(desk, database(idle(host))) == {}
    desk.decide(requests.Abandon(vm="idle"))
    desk.roll_call()
    desk.decide(requests.Release())
    assert all_of_it(desk) == ["absent"] * 4


def test_one_that_ran_in_the_backup_keeps_its_volume_after_an_undefine():
    desk = undefined(idle("a", "running"))
    assert [row["state"] for row in exported(desk, "attachments")] == ["reserved"]
    assert refusal(desk, subnet="s", volume="disk")


@pytest.mark.parametrize("power", ["stopped", "running"])
@pytest.mark.parametrize(("more", "own"), [({"keeps_domain": "true"}, LIBVIRT), ({}, OMITTING)])
def test_a_deletion_is_believed_of_a_script_and_of_a_cloud_that_keeps_domains(power, more, own):
    desk = undefined(idle("a", power, **more), own)
    assert (states(desk, "vm")["idle"], desk.read("attachment", "idle", "disk")) == ("absent", "absent")


@HOSTS
def test_it_keeps_a_volume_that_no_agent_lists(host):
    disk = rows(volumes=[{"volume": "disk", "host": host, "multiattach": "false"}])
    desk = Desk(merged(rows(hosts=[host_row("a")], subnets=[SUBNET]), WEB, disk, idle("a")))
    desk.connect("a")
    desk.report("a", merged(rows(hosts=[host_row("a") | {"omits": "stopped volumes"}]), WEB))
    desk.settle()
    assert (states(desk, "volume"), all_of_it(desk)) == ({"disk": "unknown"}, ["reserved"] * 4)
    assert [row["state"] for row in exported(desk, "attachments")] == ["reserved"]


@pytest.mark.parametrize(
    ("had", "has", "size", "passes"),
    [("", "", "1", True), ("", "", "2", False), ("st", "", "1", False), ("", "a", "1", False)],
)
def test_a_database_need_not_name_a_volumes_host_if_the_backup_did_not(had, has, size, passes):
    def disk(host, size="1"):
        return rows(volumes=[{"volume": "disk", "host": host, "size_gb": size, "multiattach": "false"}])

    rest = database() | {"volumes": []}
    (desk := Desk(merged(rest, disk(had)))).connect("a")
    desk.report("a", merged(OMITTING, WEB))
    desk.join("st", disk("st"))
    desk.settle()
    assert list(findings(desk, merged(rest, disk(has, size)))) == ["volume disk"] * (not passes)
