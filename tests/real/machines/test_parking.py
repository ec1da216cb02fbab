"""Parking and the statuses, on a real database with no neutron. ../cloud/test_parked_start.py has one."""

import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollcall.backup.openstack.schema import DECOYS_HOST
from rollcall.cli.control_plane import attending_its_start
from rollcall.client.stamps import StampWatch
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import Refused, Unavailable
from rollcall.model.views import PortStates
from rollcall.openstack.live import invitation, parking
from rollcall.openstack.live.databases import LiveDatabases
from rollcall.openstack.live.plane import OpenStack
from rollcall.openstack.live.statuses import Statuses
from tests.openstack.tenants import DUMP, IDS
from tests.real.lab.nodes import wait_for

STEADY, RENEWED = IDS["steady"], "updated_at > UTC_TIMESTAMP() - INTERVAL 1 HOUR"
WORKER = "INSERT INTO neutron.ovn_hash_ring VALUES ('worker', 'mechanism_driver', 'controller', NOW(), '2100-01-01')"
LONG_AGO = "UPDATE neutron.ovn_hash_ring SET updated_at = '2020-01-01'"


@pytest.fixture(scope="module")
def server():
    with scratch_server() as server:
        server.restore(DUMP)
        yield server


@pytest.fixture
def large(server, monkeypatch):
    for name, value in {"FEWEST_PORTS": 1, "PORTS_PER_DECOY": 1, "CACHE_S": 0, "PASS_S": 0, "_RENEWAL_S": 0}.items():
        monkeypatch.setattr(parking, name, value)
    server.execute([f"{LONG_AGO}; UPDATE nova.services SET last_seen_up = '2020-01-01'"], "the night")


def count(server, condition="TRUE"):
    return len(server.select(["node_uuid"], f"neutron.ovn_hash_ring WHERE hostname = '{DECOYS_HOST}' AND {condition}"))


def status(server):
    return server.select(["status"], f"neutron.ports WHERE id = '{STEADY}'")[0][0]


def steady(is_up):
    return lambda: PortStates(up=[STEADY] * is_up, down=[STEADY] * (not is_up))


def test_the_decoys_are_renewed_until_neutron_answers_and_no_host_opens_before(server, large):
    answers, said = threading.Event(), []
    parked = parking.Parking(LiveDatabases(server), answers.is_set)
    with parked.attending(steady(False), said.append, bool, print) as finish:
        decoys = count(server)
        assert decoys
        server.execute([LONG_AGO], "time")
        wait_for("their renewal", lambda: count(server, RENEWED) == decoys)
        assert not parked.why()  # A server that is held may be released only once other hosts are open.
        server.execute([WORKER], "a start")
        assert parked.why()
        answers.set()
        finish()
        assert not parked.why() and not count(server) and status(server) == "DOWN"


@pytest.mark.parametrize("has_a_late_one", [False, True])
def test_no_host_waits_for_workers_that_came_through_a_gate(server, large, monkeypatch, has_a_late_one):
    monkeypatch.setattr(parking, "CACHE_S", 3600)
    monkeypatch.setattr(parking, "_IS_ALIVE", RENEWED)
    late = invitation.ENTER + " ('late', 'mechanism_driver', 'another', NOW(), UTC_TIMESTAMP());"
    joining = invitation.joining([invitation.Member("early", "mechanism_driver", "spare", "2030-01-01")])
    parked = parking.Parking(LiveDatabases(server), bool)
    with parked.attending(steady(True), print, bool, print):
        assert count(server, invitation.DECOYS)
        parked.invite()
        wait_for("the invitation", lambda: server.select(["hostname"], invitation.INVITATIONS, "neutron"))
        server.execute(["USE neutron;", *[late] * has_a_late_one, *joining], "a gate's opening")
        assert not count(server, invitation.DECOYS) and bool(parked.why()) == has_a_late_one
    monkeypatch.setattr(parking, "CACHE_S", 0)
    with (again := parking.Parking(LiveDatabases(server), bool)).attending(steady(True), print, bool, print) as finish:
        assert not count(server, invitation.DECOYS)
        finish()
    assert not count(server) and not again.why()


def test_an_interruption_leaves_none_and_says_what_is_undone(server, large):
    said = []
    with (
        pytest.raises(KeyboardInterrupt),
        parking.Parking(LiveDatabases(server), bool).attending(steady(True), said.append, bool, print),
    ):
        raise KeyboardInterrupt
    assert not count(server) and "not checked" in said[-1]


def test_a_cloud_in_use_is_not_parked_and_loses_a_dead_commands_decoys(server, large):
    left = f"INSERT INTO neutron.ovn_hash_ring VALUES ('x', 'mechanism_driver', '{DECOYS_HOST}', NOW(), NOW());"
    server.execute([left, "UPDATE nova.services SET last_seen_up = '2100-01-01'"], "a heartbeat")
    with parking.Parking(LiveDatabases(server), bool).attending(steady(True), print, bool, print) as finish:
        assert count(server) <= 1
        finish()
        assert not count(server) and status(server) == "ACTIVE"


def test_no_gate_is_invited_into_a_database_that_was_lost_and_restored(server, large):
    parked, looks = parking.Parking(LiveDatabases(server), bool), []

    def require_stamps():
        looks.append(is_shown := bool(count(server, f"node_uuid = '{stamp.name}'")))
        if not is_shown:
            raise Refused("no stamp")

    (stamp,) = parked.stamp()
    with parked.attending(steady(True), print, require_stamps, print):
        parked.invite()
        wait_for("the invitation", lambda: server.select(["hostname"], invitation.INVITATIONS, "neutron"))
        parked.remove_stamps([stamp])
        wait_for("a look", lambda: not looks[-1])
        parked.clear()
        seen = len(looks)
        wait_for("further looks", lambda: len(looks) > seen + 3)
        assert not server.select(["hostname"], invitation.INVITATIONS, "neutron")


@pytest.mark.parametrize("then", ["again", "--cancel"])
def test_nothing_of_a_killed_command_outlasts_the_next(server, then):
    parked, member = (
        parking.Parking(LiveDatabases(server), bool),
        invitation.Member("gone", "mechanism_driver", "a", "2030-01-01"),
    )
    parked.stamp()
    server.execute(["USE neutron;", invitation.INVITE, *invitation.joining([member]), LONG_AGO], "a killed command")
    assert count(server) == 3
    plane, stamps = OpenStack(server), StampWatch(parked.stamp(), "", None)
    if then == "--cancel":
        plane.open_all([])
    else:
        with attending_its_start(plane, SimpleNamespace(port_states=steady(True)), stamps, Path()) as end:
            end()
    assert not count(server)


def test_a_small_cloud_is_left_to_neutron(server):
    parked = parking.Parking(LiveDatabases(server), bool)
    with parked.attending(steady(True), print, bool, print):
        assert not count(server) and not parked.why()


def test_no_status_is_written_over_a_change_of_neutrons(server, monkeypatch):
    server.execute([f"UPDATE neutron.ports SET status = 'ACTIVE' WHERE id = '{STEADY}'"], "a start")
    edit = ["UPDATE neutron.standardattributes SET revision_number = revision_number + 1"]
    statuses = Statuses(LiveDatabases(server), steady(False), print)
    assert statuses.correct() == 0
    server.execute(edit, "an edit")
    assert statuses.correct() == 0
    write = statuses._write
    monkeypatch.setattr(statuses, "_write", lambda lags: (server.execute(edit, "an edit"), write(lags)))
    assert statuses.correct() == 1 and status(server) == "ACTIVE"
    with pytest.raises(Unavailable):
        Statuses(LiveDatabases(server), lambda: PortStates(up=[], down=[]), print).correct()


def test_a_port_that_came_up_unheard_names_its_floating_ip(server):
    ((port, address),) = server.select(
        ["fixed_port_id", "floating_ip_address"], "neutron.floatingips WHERE fixed_port_id IS NOT NULL LIMIT 1"
    )
    server.execute([f"UPDATE neutron.ports SET status = 'DOWN' WHERE id = '{port}'"], "a stop")
    said = []
    statuses = Statuses(LiveDatabases(server), lambda: PortStates(up=[port], down=[]), said.append)
    assert [statuses.correct() for _ in range(3)] == [0, 1, 0] and f"--port {port} {address}" in said[0]
