"""A hand-back with a control plane: its scheduler, its word on the daemons, and its word on each change."""

import json
import random
from functools import partial
from types import SimpleNamespace

import pytest

from rollcall.client import control_plane
from rollcall.client.scripted_plane import ScriptedPlane, run_script
from rollcall.replica.decide import batches, causes
from tests.handback.served import Plane, Served
from tests.ledger.desk import rows, vm

WATCH_S = 20


@pytest.fixture
def desk(monkeypatch):
    desk = Served(3)
    monkeypatch.setattr(control_plane, "time", SimpleNamespace(monotonic=lambda: desk.now))
    desk.start_command(Plane())
    return desk


def begin(desk, **terms):
    desk.hand_back(control_plane="script", **{"watch_s": WATCH_S} | terms)


def watching(desk):
    begin(desk)
    return desk.work_until(lambda progress: progress.watch_left_s).batch[0]


def start_vm(desk, host):
    desk.tell(host, *({"vms": vm(f"on-{host}", host, power)["vms"]} for power in ("running", "stopped")))


@pytest.mark.parametrize("seed", range(8))
def test_no_scheduler_uses_a_host_before_it_has_passed_whatever_dies(desk, seed):
    faults, plane = random.Random(seed), desk.plane
    begin(desk, kept=["hv02"], watch_s=5)
    while desk.progress.stage == "releasing":
        fault = faults.choices(["none", "command", "plane", "store"], [25, 1, 1, 1])[0]
        if fault == "store":
            desk.restart()
        plane.is_down, desk.liaison = fault == "plane", None if fault == "command" else desk.liaison
        desk.work(1 if fault == "none" else 4)
        if not desk.liaison:
            desk.start_command(plane)
        if desk.acts and desk.progress.in_incident:
            assert plane.closed >= desk.daemons.keys() - desk.state.handback.released
    assert (desk.progress.stage, plane.closed, desk.held) == ("open", {"hv02"}, {"hv02"})


def test_a_host_is_put_back_before_the_next_batch_begins(desk):
    begin(desk)
    desk.work_until(lambda progress: "hv01" in progress.batch)
    assert desk.plane.closed == {"hv01", "hv02"}


def test_the_hosts_are_closed_at_once_and_released_only_to_a_control_plane_that_is_up(desk):
    desk.plane.has_started = False
    begin(desk)
    desk.work(200)
    assert desk.plane.closed == desk.held == set(desk.daemons)
    desk.plane.has_started = True
    assert desk.finish().stage == "open" and not desk.held


def test_the_watch_counts_from_the_first_heartbeat(desk):
    desk.plane.silent = {"hv00"}
    begin(desk)
    desk.work(3 * WATCH_S)
    desk.plane.silent = set()
    desk.work(WATCH_S - 1)
    assert not desk.progress.released and "hv00" in desk.said[-1]
    assert desk.finish().stage == "open"


@pytest.mark.parametrize("lapse", ["silence", "outage", "new command", "paused command"])
def test_a_lapse_begins_the_watch_anew(desk, lapse):
    watching(desk)
    desk.work(WATCH_S - 8)
    plane, liaison = desk.plane, desk.liaison
    plane.silent, plane.is_down = {"hv00"} if lapse == "silence" else set(), lapse == "outage"
    desk.liaison = None if "command" in lapse else liaison
    desk.work(70 if lapse == "paused command" else 4)
    plane.silent, plane.is_down, desk.liaison = set(), False, liaison
    if lapse == "new command":
        desk.start_command(plane)
    desk.work(WATCH_S - 1)
    assert not desk.progress.released
    assert desk.finish().stage == "open"


def test_a_batch_that_nobody_vouches_for_is_held_again(desk):
    host, desk.liaison = watching(desk), None
    desk.work(int(batches.START_S) + 2 * WATCH_S)
    assert "has not vouched" in desk.progress.stop.why and host in desk.held


@pytest.mark.parametrize("restarts", [False, True])
def test_a_request_excuses_its_own_change_and_no_later_one(desk, restarts):
    host = watching(desk)
    desk.plane.requested = {f"on-{host}"}
    for change in (desk.stop_vm, lambda host: start_vm(desk, host)):
        change(host)
        desk.work(3)
    if restarts:
        desk.restart()
        desk.work(3)
    assert desk.progress.stage == "releasing" and len(desk.plane.questions) == 2
    desk.plane.requested = set()
    desk.stop_vm(host)
    assert desk.finish().stop.evidence == [f"{host}: vm on-{host}: power running -> stopped"]


def test_a_question_reaches_back_only_to_the_last_change_that_had_a_cause(desk):
    host = watching(desk)
    desk.plane.requested = {f"on-{host}"}
    desk.work(10)
    desk.stop_vm(host)
    desk.work(4)
    start_vm(desk, host)
    desk.work(3)
    first, second = desk.plane.windows
    assert first >= 10 and 4 <= second <= 7


def test_a_request_excuses_nothing_of_another_vm(desk):
    host = watching(desk)
    desk.plane.requested = {"new"}
    desk.tell(host, vm("new", host, ip="10.0.0.7"))
    desk.stop_vm(host)
    assert desk.finish().stop.evidence == [f"{host}: vm on-{host}: power running -> stopped"]


def test_a_batch_passes_with_what_a_deletion_takes_along(desk):
    desk.tell("hv00", doomed := vm("doomed", "hv00", ip="10.0.0.7", volume="data"))
    desk.plane.requested = desk.plane.meant = {"doomed"}
    desk.tell(watching(desk), removed=doomed, why="deleted")
    assert desk.finish().stage == "open"
    assert {each.table for each in desk.plane.questions} == {"vms", "ports", "ips", "attachments"}


def rebuilt(before, fault):
    """Returns a VM's rows as a daemon builds them from a record with this fault."""
    (row,), (port,) = before["vms"], before["ports"]
    return (
        before
        | {
            "none": {},
            "name": {"vms": [(*row[:2], "renamed", *row[3:])]},
            "memory": {"vms": [(*row[:5], "64", *row[6:])]},
            "mac": {"ports": [(*port[:4], "02:00:00:00:00:99", port[5])]},
            "volume": {"attachments": []},
        }[fault]
    )


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("fault", ["none", "name", "memory", "mac", "volume"])
def test_a_reboot_excuses_only_a_vm_that_comes_back_as_it_was(desk, fault, restarts):
    before = vm("web", "hv00", ip="10.0.0.7", volume="data")
    before["ports"] = [(*port[:4], "02:00:00:00:00:01", port[5]) for port in before["ports"]]
    desk.tell("hv00", before)
    desk.plane.requested = {"web"}
    desk.tell(watching(desk), removed=before, why="deleted")
    desk.work(4)
    desk.tell("hv00", rebuilt(before, fault))
    desk.work(4)
    if restarts:
        desk.restart()
    stop = desk.finish().stop
    said = {"memory": "-> 64", "mac": "-> 02:00:00:00:00:99", "volume": "attachment data web: is gone"}
    assert [said[fault] in each for each in stop.evidence] == [True] if fault in said else not stop


def local_disk(source, *volumes):
    return json.dumps([{"device": "vda", "source": source}, *({"volume": each} for each in volumes)])


@pytest.mark.parametrize(
    ("table", "name", "old", "new", "stops"),
    [
        ("attachments", "source", "pool/a", "pool/b", True),
        ("attachments", "source", "/dev/sdb", "/dev/dm-3", False),
        ("attachments", "readonly", "true", "", True),
        ("attachments", "servers", "mon1", "mon1 mon2", False),
        ("ports", "model", "e1000", "virtio", True),
        ("ports", "index", "1", "0", False),
        ("vms", "firmware", "uefi", "", True),
        ("vms", "features", "devices/tpm", "", True),
        ("vms", "machine_type", "pc-q35-7.2", "pc-i440fx-7.2", True),
        ("vms", "machine_type", "pc-q35-7.1", "pc-q35-7.2", False),
        ("vms", "disks", local_disk("/a"), local_disk("/b"), True),
        ("vms", "disks", local_disk("/a"), local_disk("/a", "v"), False),
    ],
)
def test_nor_one_that_comes_back_with_other_hardware(desk, table, name, old, new, stops):
    row = {"vm": "web", "host": "hv00"} | {"attachments": {"volume": "v"}, "ports": {"port": "p"}}.get(table, {})
    before, after = (rows(**{table: [row | {name: each}]}) for each in (old, new))
    desk.tell("hv00", before)
    desk.plane.requested = {"web"}
    desk.tell(watching(desk), after, before)
    assert bool(desk.finish().stop) == stops
    assert {(*each.fields,) for each in desk.plane.questions if each.lasts} == ({(name,)} if stops else set())


def test_a_resize_may_leave_it_otherwise(desk):
    desk.tell("hv00", before := vm("web", "hv00"))
    desk.plane.requested = desk.plane.meant = {"web"}
    desk.tell(watching(desk), {"vms": rebuilt(before, "memory")["vms"]}, {"vms": before["vms"]})
    assert desk.finish().stage == "open"


@pytest.mark.parametrize("fault", ["command", "plane"])
def test_with_no_answer_a_change_stops_the_batch(desk, fault):
    host = watching(desk)
    desk.plane.requested, desk.plane.is_down = {f"on-{host}"}, True
    desk.liaison = None if fault == "command" else desk.liaison
    desk.stop_vm(host)
    desk.work(int(causes.ANSWER_S) + 5)
    assert "has not said why" in desk.progress.stop.why and host in desk.held


def test_a_firewalls_new_member_is_asked_about_by_its_address(desk):
    def port(rules):
        return rows(ports=[{"port": "p", "host": "hv00", "firewall": f"ingress,4,,,,@self{rules}"}])

    desk.tell("hv00", port(""))
    watching(desk)
    desk.tell("hv01", vm("new", "hv01", ip="10.0.0.5"))
    desk.tell("hv00", port("+10.0.0.5"), port(""))
    assert desk.finish().stop
    assert [(each.members, each.fields) for each in desk.plane.questions] == [(["10.0.0.5"], [])]


@pytest.mark.parametrize(("old", "new", "asked"), [("+10.0.0.9", "", [("10.0.0.9",)]), ("", "+10.0.0.9", [])])
def test_openstack_is_asked_about_a_lost_member_that_no_host_has(desk, old, new, asked):
    old, new = (rows(ports=[{"port": "p", "host": "hv00", "firewall": f"ingress,4,,,,@self{it}"}]) for it in (old, new))
    desk.tell("hv00", old)
    desk.hand_back(control_plane="openstack", watch_s=WATCH_S)
    desk.work_until(lambda progress: progress.watch_left_s)
    desk.tell("hv00", new, old)
    assert bool(desk.finish().stop) == bool(asked)
    assert [each.unheld for each in desk.plane.questions] == asked


SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
case $1 in
close) xargs touch ;;
open) xargs rm -f ;;
at-work) cat ;;
asked) tee -a asked | grep '"vms":\\["on-hv00"\\]' | cut -d'"' -f4 ;;
esac
"""


def test_a_script_speaks_for_any_other_control_plane(desk, tmp_path):
    (script := tmp_path / "plane").write_text(SCRIPT)
    script.chmod(0o700)
    desk.start_command(ScriptedPlane(partial(run_script, script)))
    desk.stop_vm(watching(desk))
    desk.work_until(lambda progress: "hv01" in progress.batch and progress.watch_left_s)
    assert sorted(path.name for path in tmp_path.glob("hv*")) == ["hv01", "hv02"]
    desk.stop_vm("hv01")
    assert desk.finish().stop.evidence == ["hv01: vm on-hv01: power running -> stopped"]
    question = json.loads((tmp_path / "asked").read_text().splitlines()[0])
    assert (question["change"], question["fields"], question["row"]["power"]) == ("changed", ["power"], "stopped")
