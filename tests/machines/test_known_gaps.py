"""Old daemons and guests in containers, and nova's shared folders: what agents find."""

import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import keeper, processes
from rollcall.agent.machines.hypervisor import qemu
from rollcall.agent.machines.legacy import Legacy
from rollcall.model.ids import folder_mark
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import APART, Guest

A = Guest(11)


@pytest.fixture
def start(tmp_path):
    """A daemon that echoes the first order that it gets."""
    name, started = f"daemon-{uuid.uuid4()}", []
    (tmp_path / name).write_text("print(flush=True); print(input())")

    def start(*launcher):
        command = [*launcher, sys.executable, tmp_path / name]
        started.append(daemon := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        daemon.stdout.readline()
        return daemon, Legacy([name])

    yield start
    for daemon in started:
        with daemon:
            daemon.kill()


def test_a_daemon_with_a_network_and_a_name_of_its_own_is_found(start):
    _, legacy = start("unshare", "--user", "--net", "--uts")
    assert legacy.survey()[0]


def test_also_if_it_has_none_of_the_hosts_sockets(start):
    assert start(*APART)[1].survey()[0]


@pytest.mark.parametrize("has_kvm", [True, False])
def test_a_guest_in_such_a_container_is_a_doubt_until_that_has_an_agent(start, monkeypatch, has_kvm):
    guest = processes.Process(start(*APART)[0].pid, ["qemu-system-x86_64"])
    running = [guest]
    monkeypatch.setattr(processes, "everywhere", lambda wanted: list(filter(wanted, running)))
    monkeypatch.setattr(keeper, "has_kvm_machine", lambda _: has_kvm)
    monkeypatch.setattr(qemu.Path, "is_char_device", lambda _: True)
    assert qemu.unwatched() == [guest.pid] and not qemu.running()
    running.append(processes.Process(guest.pid, ["python3", "/usr/local/bin/rollcall", "agent"]))
    assert not qemu.unwatched()


CONTAINER = [*APART, "unshare", "--pid", "--kill-child", "--mount-proc"]
LOOK_AT_A_CONTAINER = f"""
import subprocess, sys
from rollcall.agent.machines.hypervisor import qemu
from rollcall.agent.machines.legacy import Legacy
from rollcall.model.machine import ActionFailed
script = " | ".join(f"(exec -a {{name}} cat)" for name in sys.argv[1:])
with subprocess.Popen({CONTAINER} + ["bash", "-c", script], stdin=-1, stdout=-1, bufsize=0) as container:
    container.stdin.write(b"."), container.stdout.read(1)
    print(*(legacy := Legacy(["podded"])).survey()[0], len(qemu.unwatched()))
    try:
        legacy.hold()
    except ActionFailed:
        print("refused")
"""


@pytest.mark.parametrize(("agents", "seen"), [([], "podded 1 refused"), (["/etc/agent.toml"], "0")])
def test_a_container_with_its_own_process_table_is_a_doubt_until_it_has_an_agent(agents, seen):
    command = [*CONTAINER, sys.executable, "-", *agents, "podded", "qemu-system-x86_64"]
    assert subprocess.check_output(command, input=LOOK_AT_A_CONTAINER, text=True).split() == seen.split()


def beside_a_folder(vm, mark=folder_mark, domains=()):
    """A's folder is on shared storage. The backup has this VM."""
    desk = Desk(rows(hosts=[host_row("hv1")], vms=[{"vm": vm, "host": "hv1"}]))
    desk.connect("hv1")
    desk.report("hv1", rows(hosts=[host_row("hv1") | {"folders": mark(A.vm)}], vms=list(domains)))
    desk.settle()
    return desk


def test_the_cloud_is_not_complete_beside_a_vm_that_has_only_a_folder():
    assert beside_a_folder(A.vm).read("scope", "cloud") != "complete"


def test_a_deleted_vm_is_not_taken_for_another_whose_id_begins_alike():
    deleted = A.vm[:8] + Guest(12).vm[8:]
    assert beside_a_folder(deleted).read("vm", deleted) == "absent"
    assert beside_a_folder(deleted, domains=[{"vm": A.vm, "host": "hv1"}]).read("scope", "cloud") == "complete"


def test_the_shorter_marks_of_older_agents_still_count():
    desk = beside_a_folder(A.vm, lambda vm: vm[:8])
    assert desk.read("vm", A.vm).startswith("unknown") and desk.read("scope", "cloud") != "complete"


def test_the_cloud_is_not_complete_beside_the_folder_of_a_vm_that_is_newer_than_the_backup():
    assert beside_a_folder(Guest(12).vm).read("scope", "cloud") != "complete"


@pytest.mark.parametrize(("racks", "waits"), [("", True), ("r1", True), ("r2", False)])
@pytest.mark.parametrize("is_defined", [False, True])
def test_nor_is_a_subnet_that_reaches_its_host(racks, waits, is_defined):
    hosts = [host_row("hv1") | {"rack": "r1"}, host_row("hv2") | {"rack": "r2"}]
    desk = Desk(rows(hosts=hosts))
    subnet = {"subnet": "s", "cidr": "10.0.0.0/24", "racks": racks}
    desk.connect("hv1"), desk.connect("hv2")
    desk.report("hv1", rows(hosts=[hosts[0] | {"folders": folder_mark(A.vm)}]))
    desk.report("hv2", rows(hosts=hosts[1:], subnets=[subnet], vms=[{"vm": A.vm, "host": "hv2"}] * is_defined))
    desk.settle()
    assert (desk.read("scope", "subnet:s") == "complete") == (is_defined or not waits)
