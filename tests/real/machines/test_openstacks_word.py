"""What OpenStack's databases tell a hand-back, on a real server that has the lab's dump."""

from types import SimpleNamespace

import pytest

from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.handback import Question
from rollcall.openstack.live import heartbeats
from rollcall.openstack.live.plane import OpenStack
from tests.openstack.samples import dump_text


@pytest.fixture(scope="module")
def server():
    with scratch_server() as server:
        server.execute([dump_text()], "the dump")
        yield server


@pytest.fixture
def plane(server):
    run(server, "DELETE FROM nova.instance_actions_events", "DELETE FROM nova.instance_actions")
    (plane := OpenStack(server, "http://neutron")).begin()
    return plane


def run(server, *statements):
    return server.execute([f"{each};" for each in statements], "the test's statement")


def first(server, columns, source):
    return server.select(columns, f"{source} LIMIT 1")[0]


def is_excused(plane, table, row, *, change="changed", fields=(), members=(), vms=(), is_released=True):
    about = {"table": table, "row": row, "change": change, "fields": [*fields], "members": [*members], "vms": [*vms]}
    question = Question(id="q", index=1, host="hv1", words="", **about)
    duties = SimpleNamespace(questions=[question], changes_age_s=1500, is_released=is_released)
    duties.within_s = lambda _: 100
    return bool(plane.asked_for(duties))


@pytest.mark.parametrize("before", [(0, "NULL"), (0, "'a note'"), (0, "''"), (1, "'broken'"), (1, "NULL")])
@pytest.mark.parametrize("cancels", [False, True])
def test_a_host_is_put_back_exactly_by_any_later_command(server, plane, before, cancels):
    def services():
        return run(server, "SELECT * FROM nova.services", "SELECT * FROM cinder.services")

    run(server, "UPDATE nova.services SET disabled = {}, disabled_reason = {} WHERE host = 'hv1'".format(*before))
    hosts, was = {"renamed": ["hv1"], "ceph1": []}, services()
    for _ in range(2):
        plane.close(hosts)
    closed = (server.select(["host"], f"{name}.services WHERE disabled") for name in ("nova", "cinder"))
    assert [host.partition("@")[0] for rows in closed for (host,) in rows] == ["hv1", "ceph1"]
    later = OpenStack(server)
    later.open_all([]) if cancels else later.open(hosts)
    assert services() == was


def test_one_that_an_operator_has_disabled_meanwhile_stays_so(server, plane):
    plane.close({"hv2": []})
    run(server, "UPDATE nova.services SET disabled_reason = 'a bad disk' WHERE host = 'hv2'")
    plane.open({"hv2": []})
    assert server.select(["disabled_reason"], "nova.services WHERE host = 'hv2' AND disabled") == [("a bad disk",)]


@pytest.mark.parametrize(
    ("actions", "row", "change", "excused"),
    [
        ("", {}, "changed", False),
        ("stop", {}, "changed", True),
        ("stop:by-nova", {}, "changed", False),
        ("start stop:by-nova", {}, "changed", False),
        ("stop:by-nova delete", {}, "gone", True),
        ("stop:long-ago", {}, "changed", False),
        ("stop:spent", {}, "changed", False),
        ("stop", {}, "gone", False),
        ("stop", {"power": "running"}, "changed", False),
        ("lock attach_volume", {}, "changed", False),
        ("", {"stopped_by": "shutdown"}, "changed", True),
        ("stop:by-nova", {"stopped_by": "shutdown"}, "changed", False),
    ],
)
def test_only_a_users_recent_request_for_such_a_change_excuses_it(server, plane, actions, row, change, excused):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    for action, _, how in (each.partition(":") for each in actions.split()):
        user, age_s = "NULL" if how == "by-nova" else "'ana'", {"spent": 1000, "long-ago": 2000}.get(how, 10)
        values = f"'{vm}', '{action}', {user}, UTC_TIMESTAMP() - INTERVAL {age_s} SECOND"
        run(server, f"INSERT INTO nova.instance_actions (instance_uuid, action, user_id, created_at) VALUES ({values})")
    row = {"vm": vm, "power": "stopped"} | row
    assert is_excused(plane, "vms", row, change=change, fields=["power"], vms=[vm]) == excused


def test_a_reboot_does_not_excuse_the_destruction_of_a_guest_that_is_wrongly_deleted(server, plane):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    values = f"'{vm}', 'reboot', 'ana', UTC_TIMESTAMP()"
    run(server, f"INSERT INTO nova.instance_actions (instance_uuid, action, user_id, created_at) VALUES ({values})")
    assert is_excused(plane, "vms", {"vm": vm}, change="gone", vms=[vm])
    run(server, f"UPDATE nova.instances SET deleted = id WHERE uuid = '{vm}'")
    assert not is_excused(plane, "vms", {"vm": vm}, change="gone", vms=[vm])
    run(server, f"UPDATE nova_api.instance_mappings SET queued_for_delete = 1 WHERE instance_uuid = '{vm}'")
    assert is_excused(plane, "vms", {"vm": vm}, change="gone", vms=[vm])


def test_a_record_that_agrees_excuses_only_a_host_that_is_still_held(server, plane):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'stopped'")
    about = "vms", {"vm": vm, "power": "stopped"}
    found = [is_excused(plane, *about, fields=["power"], vms=[vm], is_released=each) for each in (True, False)]
    assert found == [False, True]


def test_an_edit_of_neutrons_excuses_its_own_changes_and_an_agents_start_none(server, plane):
    source = "neutron.securitygroupportbindings JOIN neutron.ipallocations USING (port_id)"
    port, group, ip, network = first(server, ["port_id", "security_group_id", "ip_address", "network_id"], source)

    def excused():
        return [
            is_excused(plane, "ports", {"port": port, "vm": "v"}, fields=["firewall"]),
            is_excused(plane, "ports", {"port": "other", "vm": "v"}, members=[ip]),
            is_excused(plane, "ips", {"subnet": f"{network}-v4", "ip": ip}, change="gone"),
            is_excused(plane, "ips", {"subnet": "another-v4", "ip": ip}, change="gone"),
            is_excused(plane, "ports", {"port": "other", "vm": "v"}, members=[ip], fields=["firewall"]),
        ]

    touch = "UPDATE neutron.standardattributes SET revision_number = revision_number + 1, updated_at = UTC_TIMESTAMP()"
    run(server, "UPDATE neutron.ports SET status = 'BUILD'", touch)
    assert excused() == [False] * 5
    run(server, f"DELETE FROM neutron.securitygrouprules WHERE security_group_id = '{group}' LIMIT 1")
    assert excused() == [True, False, False, False, False]
    run(server, f"DELETE FROM neutron.ports WHERE id = '{port}'")
    assert excused() == [True, True, True, False, False]


def test_a_volume_that_was_wrongly_to_be_deleted_from_the_start_is_no_request(server, plane):
    (asked,), (wrong,) = server.select(["id"], "cinder.volumes WHERE NOT deleted LIMIT 2")
    run(server, f"UPDATE cinder.volumes SET status = 'deleting' WHERE id = '{wrong}'")
    plane.begin()
    run(server, f"UPDATE cinder.volumes SET status = 'deleted', deleted = 1 WHERE id IN ('{asked}', '{wrong}')")
    assert [is_excused(plane, "volumes", {"volume": each}, change="gone") for each in (asked, wrong)] == [True, False]


def test_a_daemon_is_at_work_from_its_next_heartbeat_while_those_go_on_and_neutron_answers(server, plane, monkeypatch):
    now = SimpleNamespace(s=0, has_neutron=True)
    monkeypatch.setattr(heartbeats, "time", SimpleNamespace(monotonic=lambda: now.s))
    monkeypatch.setattr(heartbeats.Heartbeats, "_answers", lambda *_: now.has_neutron)
    duties = SimpleNamespace(attempt=1, daemons={"hv1": ["nova-compute"]}, aliases={}, has_server=False)

    def is_at_work(after_s, beats=False):
        now.s += after_s
        run(server, f"UPDATE nova.services SET report_count = report_count + {int(beats)}")
        return not plane.idle(duties)

    assert [is_at_work(0), is_at_work(70), is_at_work(1, True), is_at_work(10, True)] == [False, False, True, True]
    assert [is_at_work(55), is_at_work(10), is_at_work(1, True)] == [True, False, True]
    now.has_neutron = False
    assert not is_at_work(10, True)
    now.has_neutron, duties.attempt = True, 2
    assert [is_at_work(1), is_at_work(10, True)] == [False, True]
