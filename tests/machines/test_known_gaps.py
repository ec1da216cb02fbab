"""What agents still miss of old daemons and of nova's shared folders."""

import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines.legacy import Legacy
from rollcall.model.ids import folder_mark
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import Guest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/gaps-around-old-daemons.md")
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


def test_an_order_that_came_during_a_hold_is_not_carried_out(start, monkeypatch):
    monkeypatch.setattr("rollcall.agent.machines.legacy._HOLD_WITHIN_S", 300)
    daemon, legacy = start()
    legacy.hold()
    daemon.stdin.write(b"delete\n")
    legacy.unhold()
    assert not daemon.stdout.read()


def test_a_daemon_with_a_network_and_a_name_of_its_own_is_found(start):
    _, legacy = start("unshare", "--user", "--net", "--uts")
    assert legacy.survey()[0]


def beside_a_folder(vm):
    """A's folder is on shared storage. The backup has this VM, and no host has a domain."""
    desk = Desk(rows(hosts=[host_row("hv1")], vms=[{"vm": vm, "host": "hv1"}]))
    desk.connect("hv1")
    desk.report("hv1", rows(hosts=[host_row("hv1") | {"folders": folder_mark(A.vm)}]))
    desk.settle()
    return desk


def test_the_cloud_is_not_complete_beside_a_vm_that_has_only_a_folder():
    assert beside_a_folder(A.vm).read("scope", "cloud") != "complete"


def test_a_deleted_vm_is_not_taken_for_another_whose_id_begins_alike():
    deleted = A.vm[:8] + Guest(12).vm[8:]
    assert beside_a_folder(deleted).read("vm", deleted) == "absent"
