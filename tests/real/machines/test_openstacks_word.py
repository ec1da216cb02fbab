"""What OpenStack's databases tell a hand-back, on a real server that has the lab's dump."""

import json
from itertools import count
from types import SimpleNamespace

import pytest

from rollcall.backup.verdict import Firewalls
from rollcall.client import control_plane
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput
from rollcall.model.handback import EMPTY, Question
from rollcall.openstack.live import heartbeats
from rollcall.openstack.live.plane import OpenStack
from tests.openstack.samples import dump_text

KINDS = "table", "trigger"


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


def duties(by_evidence=True):
    found = SimpleNamespace(by_evidence=by_evidence, oldest_request_s=600)
    found.names = lambda batch: {host: {host} for host in batch.daemons}
    return found


def batch(lane="hypervisor", **daemons):
    return SimpleNamespace(lane=lane, number=1, has_server=False, daemons={h: d.split() for h, d in daemons.items()})


def is_excused(plane, table, row, *, change="changed", fields=(), members=(), vms=(), is_released=True, **more):
    about = {"table": table, "row": row, "change": change, "fields": [*fields], "members": [*members], "vms": [*vms]}
    question = Question(id="q", index=1, host="hv1", words="", **about, **more)
    duties = SimpleNamespace(questions=[question], changes_age_s=1500, oldest_request_s=1500, is_released=is_released)
    duties.within_s = lambda _: 100
    return bool(plane.asked_for(duties))


@pytest.mark.parametrize("before", [(0, "NULL"), (0, "'a note'"), (0, "''"), (1, "'broken'"), (1, "NULL")])
@pytest.mark.parametrize("cancels", [False, True])
def test_a_host_is_put_back_exactly_by_any_later_command(server, plane, before, cancels):
    def services():
        run(server, "UPDATE nova.services SET last_seen_up = NULL")
        return run(
            server, *(f"SELECT * FROM {each}" for each in ("nova.services", "nova.instances", "cinder.services"))
        )

    run(server, "UPDATE nova.services SET disabled = {}, disabled_reason = {} WHERE host = 'hv1'".format(*before))
    hosts, was = {"renamed": ["hv1"], "ceph1": []}, services()
    for _ in range(2):
        plane.close(hosts)
    closed = (server.select(["host"], f"{name}.services WHERE disabled") for name in ("nova", "cinder"))
    assert [host.partition("@")[0] for rows in closed for (host,) in rows] == ["hv1", "ceph1"]
    later = OpenStack(server)
    later.open_all([]) if cancels else later.open(hosts)
    assert services() == was
    later.open(hosts)


def ours(server):
    """Returns the names of the tables and triggers that a hand-back has left."""
    lists = (([f"{kind}_name"], f"information_schema.{kind}s WHERE {kind}_name LIKE 'rollcall%'") for kind in KINDS)
    return [name for each in lists for (name,) in server.select(*each)]


def finds_up(server, host, task):
    """Gives the host's VMs a task as nova's API does, long after its last heartbeat, and looks at its service."""
    rest = "UPDATE nova.instances SET task_state = NULL"
    run(server, rest, "UPDATE nova.services SET last_seen_up = '2020-01-01'")
    run(server, f"UPDATE nova.instances SET task_state = '{task}' WHERE host = '{host}'", rest)
    return bool(server.select(["host"], f"nova.services WHERE host = '{host}' AND last_seen_up > '2020-01-02'"))


@pytest.mark.parametrize("task", ["deleting", "soft-deleting"])
@pytest.mark.parametrize("disabled", [0, 1])
def test_a_deletion_finds_a_held_host_up_with_no_command_running(server, plane, disabled, task):
    run(server, f"UPDATE nova.services SET disabled = {disabled}, disabled_reason = NULL")
    plane.close({"hv1": [], "hv2": []})
    assert [finds_up(server, "hv1", task), finds_up(server, "hv2", task)] == [True, True]
    assert not finds_up(server, "hv2", "powering-off") and not server.select(["uuid"], "nova.instances WHERE locked")
    OpenStack(server).open({"hv1": []})
    assert [finds_up(server, "hv1", task), finds_up(server, "hv2", task)] == [False, True]
    OpenStack(server).open({"hv2": []})
    assert not finds_up(server, "hv2", task) and not ours(server)


def test_what_cannot_wait_for_a_held_host_is_refused_until_that_is_forced_down(server, plane):
    run(server, "UPDATE nova.services SET disabled = 0")
    plane.close({"hv2": []})
    plane.keep_closed()
    run(server, "UPDATE nova.instances SET task_state = 'rebuilding'")  # It seems up, so that is no evacuation.
    run(server, "UPDATE nova.services SET report_count = 0")  # As with heartbeats in memcached.
    for task in ("rebuilding", "deleting"):
        with pytest.raises(BadInput, match="Rollcall holds the host"):
            finds_up(server, "hv2", task)
    run(server, "UPDATE nova.services SET forced_down = 1")
    assert not finds_up(server, "hv2", "rebuilding") and not finds_up(server, "hv2", "deleting")
    run(server, "UPDATE nova.services SET forced_down = 0, report_count = 1")
    plane.open({"hv2": []})


@pytest.mark.parametrize("task", ["powering-off", "rebuilding"])
def test_so_is_the_evacuation_of_a_vm_that_has_a_task(server, plane, task):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE host = 'hv2'")
    run(server, SET(f"task_state = '{task}'").format(vm=vm), "UPDATE nova.services SET last_seen_up = NULL")
    plane.close({"hv2": []})
    run(server, "UPDATE nova.services SET last_seen_up = NULL", SET("display_name = 'renamed'").format(vm=vm))
    steps = SET("task_state = 'rebuilding'"), MOVED("'hv2', 'evacuation', 'accepted'")
    with pytest.raises(BadInput, match="Rollcall holds the host"):
        run(server, *(each.format(vm=vm) for each in steps))
    assert server.select(["task_state"], f"nova.instances WHERE uuid = '{vm}'") == [(task,)]
    run(server, "UPDATE nova.instances SET task_state = NULL")
    plane.open({"hv2": []})
    assert not ours(server)


def test_a_cancel_leaves_a_host_guarded_until_its_daemon_has_run_as_long_as_a_watch(server, plane):
    def beat(more):
        run(server, f"UPDATE nova.services SET report_count = report_count + {more}")

    plane.close({"hv2": []})
    for more in (0, 0, 5):
        plane.open_all([])
        beat(more)
        assert finds_up(server, "hv2", "deleting")
    beat(70)
    assert not finds_up(server, "hv2", "deleting")
    plane.open_all([])
    assert not ours(server)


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
        ("stop:spent+taken-up", {}, "changed", True),
        ("stop:long-ago+taken-up", {}, "changed", False),
        ("stop", {}, "gone", False),
        ("stop", {"power": "running"}, "changed", False),
        ("lock attach_volume", {}, "changed", False),
        ("", {"stopped_by": "shutdown"}, "changed", True),
        ("stop:by-nova", {"stopped_by": "shutdown"}, "changed", False),
    ],
)
def test_only_a_users_recent_request_for_such_a_change_excuses_it(server, plane, actions, row, change, excused):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    for action, _, how in (each.partition(":") for each in actions.removesuffix("+taken-up").split()):
        user, age_s = "NULL" if how == "by-nova" else "'ana'", {"spent": 1000, "long-ago": 2000}.get(how, 10)
        values = f"'{vm}', '{action}', {user}, UTC_TIMESTAMP() - INTERVAL {age_s} SECOND"
        run(server, f"INSERT INTO nova.instance_actions (instance_uuid, action, user_id, created_at) VALUES ({values})")
    if actions.endswith("+taken-up"):
        event = "SELECT id, UTC_TIMESTAMP() FROM nova.instance_actions"
        run(server, f"INSERT INTO nova.instance_actions_events (action_id, created_at) {event}")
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


@pytest.mark.parametrize(
    ("action", "table", "change", "is_meant"),
    [
        *((each, "vms", "changed", each == "resize") for each in ("reboot", "start", "rebuild", "migrate", "resize")),
        *((each, "vms", "gone", each != "reboot") for each in ("reboot", "live-migration", "shelve", "rebuild")),
        *((each, "attachments", "gone", False) for each in ("reboot", "resize", "rebuild", "attach_volume")),
        *((each, "attachments", "gone", True) for each in ("detach_volume", "swap_volume", "rescue")),
        *((each, "ports", "created", each == "attach_interface") for each in ("reboot", "attach_interface")),
        ("reboot", "ports", "changed", False),
    ],
)
def test_what_nova_builds_from_a_record_stays_excused_only_if_it_was_asked_for(
    server, plane, action, table, change, is_meant
):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    run(server, ACTED(f"'{action}', 'ana', UTC_TIMESTAMP()").format(vm=vm))
    row, fields = {"vm": vm, "port": "p", "volume": "v", "power": "running"}, ["ram_mb"] * (change == "changed")
    found = [
        is_excused(plane, table, row, change=change, fields=fields, vms=[vm], lasts=each) for each in (False, True)
    ]
    assert found == [True, is_meant]


@pytest.mark.parametrize(
    ("actions", "table", "fields", "is_meant"),
    [
        *((each, "ports", "model", each == "rebuild") for each in ("reboot", "resize", "rebuild")),
        *((each, "attachments", "source", each == "swap_volume") for each in ("reboot", "rebuild", "swap_volume")),
        *((each, "vms", "firmware ram_mb", " " in each) for each in ("rebuild", "resize", "rebuild resize")),
    ],
)
def test_so_does_other_hardware(server, plane, actions, table, fields, is_meant):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    run(server, *(ACTED(f"'{each}', 'ana', UTC_TIMESTAMP()").format(vm=vm) for each in actions.split()))
    row = {"vm": vm, "port": "p", "volume": "v"}
    assert is_excused(plane, table, row, fields=fields.split(), vms=[vm], lasts=True) == is_meant


@pytest.mark.parametrize(
    ("edit", "table", "field"),
    [
        ("UPDATE portsecuritybindings SET port_security_enabled = 0 WHERE port_id = '{port}'", "ports", "exact_pairs"),
        ("INSERT INTO qos_network_policy_bindings VALUES ('gold', '{network}')", "ports", "qos"),
        ("INSERT INTO trunks (id, port_id, standard_attr_id) VALUES ('t', '{port}', 0)", "ports", "features"),
        ("INSERT INTO allowedaddresspairs VALUES ('{port}', 'fa:16:3e:00:00:01', '192.0.2.9')", "subnets", "kept_back"),
    ],
)
def test_an_edit_of_neutrons_excuses_the_attributes_that_follow_from_it(server, plane, edit, table, field):
    port, network = first(server, ["id", "network_id"], "neutron.ports WHERE device_owner LIKE 'compute:%'")
    row = {"network": network} | ({"port": port, "vm": "v"} if table == "ports" else {})
    assert not is_excused(plane, table, row, fields=[field])
    run(server, "USE neutron", "SET foreign_key_checks = 0", edit.format(port=port, network=network))
    assert is_excused(plane, table, row, fields=[field])
    assert table == "ports" or not is_excused(plane, table, row, fields=[field, "gateway"])


def test_a_routers_new_port_excuses_a_subnet_and_its_gateway_but_no_other_address(server, plane):
    port, network = first(server, ["id", "network_id"], "neutron.ports")
    gateway = {"subnet": f"{network}-v4", "ip": "192.0.2.1"}
    things = ("subnets", {"network": network}), ("ips", gateway), ("ips", gateway | {"port": "p"})
    assert not any(is_excused(plane, *each, change="created") for each in things)
    run(server, "SET foreign_key_checks = 0", f"INSERT INTO neutron.routerports VALUES ('edge', '{port}', 'gateway')")
    assert [is_excused(plane, *each, change="created") for each in things] == [True, True, False]


def test_a_subnets_last_port_takes_its_gateway_along_and_no_earlier_one_does(server, plane):
    ports = server.select(["id", "network_id"], "neutron.ports WHERE device_owner NOT LIKE 'network:%'")
    own = [port for port, network in ports if network == ports[0][1]]
    for port in own:
        assert not is_excused(plane, "subnets", {"network": ports[0][1]}, fields=["gateways"])
        run(server, f"UPDATE neutron.ports SET device_owner = 'network:gone' WHERE id = '{port}'")
    assert len(own) > 1 and is_excused(plane, "subnets", {"network": ports[0][1]}, fields=["gateways"])
    run(server, "UPDATE neutron.ports SET device_owner = 'compute:nova' WHERE device_owner = 'network:gone'")


def test_a_new_card_may_bring_a_vms_new_name_but_no_new_size(server, plane):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    run(server, ACTED("'attach_interface', 'ana', UTC_TIMESTAMP()").format(vm=vm))
    row = {"vm": vm, "power": "running"}
    assert [is_excused(plane, "vms", row, fields=[each], vms=[vm]) for each in ("name", "vcpus")] == [True, False]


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


@pytest.mark.parametrize("is_verified", [False, True])
def test_a_member_that_no_host_has_may_go_unless_it_is_a_ports(server, is_verified):
    network, appliance = first(server, ["network_id", "ip_address"], "neutron.ipallocations")
    (plane := OpenStack(server, firewalls=Firewalls(members={appliance}) if is_verified else None)).begin()

    def may_go(ip, *unheld):
        return is_excused(plane, "ports", {"port": "p", "vm": "v", "network": network}, members=[ip], unheld=unheld)

    assert [may_go("10.9.9.9", "10.9.9.9"), may_go(appliance, appliance), may_go("10.9.9.9")] == [True, False, False]


def test_a_firewall_may_change_where_verify_found_it_lagging(server):
    (plane := OpenStack(server, firewalls=Firewalls(lagging={"p"}))).begin()
    cases = ("p", "firewall"), ("q", "firewall"), ("p", "mac")
    found = [is_excused(plane, "ports", {"port": port, "vm": "v"}, fields=[field]) for port, field in cases]
    assert found == [True, False, False]


def test_a_repairs_notes_on_flows_go_with_their_host(server, plane):
    table = "neutron.rollcall_admissions"
    run(server, f"CREATE TABLE {table} AS SELECT 'flows' kind, 'hv1' host UNION SELECT 'flows', 'hv2'")
    plane.close({"hv1": [], "hv2": []})
    plane.open({"hv1": []})
    assert server.select(["host"], table) == [("hv2",)]
    plane.open({"hv2": []})
    assert not ours(server)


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
    attempt = batch(hv1="nova-compute")

    def is_at_work(after_s, beats=False):
        now.s += after_s
        run(server, f"UPDATE nova.services SET report_count = report_count + {int(beats)}")
        return not plane.idle(duties(by_evidence=False), attempt)

    assert [is_at_work(0), is_at_work(70), is_at_work(1, True), is_at_work(10, True)] == [False, False, True, True]
    assert [is_at_work(55), is_at_work(10), is_at_work(1, True)] == [True, False, True]
    now.has_neutron = False
    assert not is_at_work(10, True)
    now.has_neutron, attempt.number = True, 2
    assert [is_at_work(1), is_at_work(10, True)] == [False, True]


def undone_afterwards(server, *tables):
    for number, table in enumerate(tables):
        run(server, f"CREATE TABLE nova.kept_{number} AS SELECT * FROM {table}")
    yield
    for number, table in enumerate(tables):
        back = f"DELETE FROM {table}", f"INSERT INTO {table} SELECT * FROM nova.kept_{number}"
        run(server, "SET foreign_key_checks = 0", *back, f"DROP TABLE nova.kept_{number}")


@pytest.fixture
def records(server):
    """Each VM that nova has is at rest, and on hv1."""
    run(server, "UPDATE nova.instances SET host = 'hv1', task_state = NULL, cleaned = deleted <> 0")
    tables = "nova.instances nova.migrations nova.services nova_api.instance_mappings cinder.workers neutron.agents"
    yield from undone_afterwards(server, *tables.split(), "nova.alembic_version")


def store_with(guests):
    def read(ref):
        fields = {"disks": '[{"base": "a1"}]'}
        host = next((host for host, own in guests.items() if ref.id in own), "")
        return SimpleNamespace(
            state="live" if host else "absent", source=f"agent:{host}" * bool(host), host=host, fields=fields
        )

    return SimpleNamespace(guests=lambda _: guests, read=read)


SET = "UPDATE nova.instances SET {} WHERE uuid = '{{vm}}'".format
ACTED = "INSERT INTO nova.instance_actions (instance_uuid, action, user_id, created_at) VALUES ('{{vm}}', {})".format
MOVED = (
    "INSERT INTO nova.migrations (instance_uuid, source_compute, migration_type, status) VALUES ('{{vm}}', {})".format
)
STOPPING = SET("task_state = 'powering-off'")


@pytest.mark.parametrize(
    ("where", "statements", "harm"),
    [
        ("hv1 running", [], ""),
        ("hv1 stopped", [], ""),
        ("hv1 running", [SET("vm_state = 'stopped'")], "power off"),
        ("hv1 paused", [SET("vm_state = 'stopped'")], "power off"),
        ("hv1 stopped", [SET("vm_state = 'stopped'")], ""),
        ("hv1 running", [SET("vm_state = 'soft-delete'")], "reclaim"),
        ("hv1 running", [SET("vm_state = 'shelved'")], "offload"),
        ("hv1 stopped", [SET("vm_state = 'deleted'")], "destroy"),
        ("hv1 stopped", [SET("deleted = id, cleaned = 1, host = 'hv2'")], "destroy"),
        ("hv1 running", [SET("deleted = id"), "UPDATE nova_api.instance_mappings SET queued_for_delete = 1"], ""),
        ("hv2 running", [SET("deleted = id")], "erase the folder"),
        ("hv2 running", [SET("deleted = id, cleaned = 1")], ""),
        ("hv2 running", [SET("deleted = id, cleaned = 1"), MOVED("'hv1', 'resize', 'error'")], "erase the folder"),
        ("nowhere", [SET("deleted = id")], ""),
        ("hv2 running", [], "take vm"),
        ("hv2 running", [SET("task_state = 'deleting'"), ACTED("'delete', 'ana', UTC_TIMESTAMP()")], "take vm"),
        ("hv2 running", [SET("task_state = 'migrating'"), ACTED("'live-migration', 'ana', UTC_TIMESTAMP()")], ""),
        ("hv1 running", [SET("task_state = 'deleting'"), ACTED("'delete', 'ana', UTC_TIMESTAMP()")], ""),
        ("nowhere", [], ""),
        ("hv2 stopped", [SET("vm_state = 'error'")], ""),
        ("hv2 stopped", [SET("vm_state = 'error', task_state = 'deleting'")], "take vm"),
        ("hv1 stopped", [SET("vm_state = 'error', host = 'hv2'")], ""),
        ("hv1 running", [SET("vm_state = 'rescued'")], "unrescue"),
        ("hv1 running", [SET("host = NULL")], "erase the base image"),
        ("hv1 running", [MOVED("'hv1', 'evacuation', 'done'")], "as evacuated"),
        ("hv1 running", [MOVED("'hv1', 'evacuation', 'completed'")], ""),
        ("hv1 running", [STOPPING], "task powering-off"),
        ("hv1 running", [STOPPING, ACTED("'stop', NULL, UTC_TIMESTAMP()")], "task powering-off"),
        ("hv1 running", [STOPPING, ACTED("'create', 'ana', UTC_TIMESTAMP() - INTERVAL 5 DAY")], "task powering-off"),
        ("hv1 running", [STOPPING, ACTED("'stop', 'ana', UTC_TIMESTAMP() - INTERVAL 5 MINUTE")], ""),
        ("hv1 stopped", [STOPPING, ACTED("'stop', NULL, UTC_TIMESTAMP()")], ""),
        ("hv1 stopped", [SET("task_state = 'deleting'")], "task deleting"),
    ],
)
def test_what_nova_would_do_to_a_live_guest_is_foreseen(server, plane, records, where, statements, harm):
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0 AND vm_state = 'active'")
    run(
        server,
        "UPDATE nova_api.instance_mappings SET queued_for_delete = 0",
        *(each.format(vm=vm) for each in statements),
    )
    host, _, power = where.partition(" ")
    store = store_with({"hv1": {}} | ({host: {vm: power}} if power else {}))
    found = plane.foresee(duties(), batch(hv1="nova-compute"), store)
    assert [harm in words and vm in words for words in found.harms.values()] == [True] * bool(harm)
    assert (found.occupied, found.needs_start) == (["hv1"], False)


@pytest.mark.parametrize(("age_s", "is_harm"), [(5000, True), (100, False)])
def test_so_is_a_deletion_that_cinder_would_finish_unasked(server, plane, records, age_s, is_harm):
    values = f"'Volume', 'v', 'deleting', id, 0, 0, UTC_TIMESTAMP() - INTERVAL {age_s} SECOND"
    columns = "resource_type, resource_id, status, service_id, deleted, race_preventer, created_at"
    run(
        server, f"INSERT INTO cinder.workers ({columns}) SELECT {values} FROM cinder.services WHERE host LIKE 'ceph1@%'"
    )
    assert list(plane.foresee(duties(), batch(ceph1="cinder-volume"), None).harms) == ["ceph1"] * is_harm


def test_nova_compute_waits_for_a_conductor_but_only_neutrons_agents_for_neutron(server, plane, records):
    def needs(daemons):
        found = plane.foresee(duties(), batch(hv2=daemons), store_with({"hv2": {}}))
        return bool(found.waits), found.needs_start

    assert [needs("nova-compute"), needs("neutron-openvswitch-agent")] == [(True, False), (False, True)]
    run(server, "UPDATE nova.services SET report_count = report_count + 1 WHERE `binary` = 'nova-conductor'")
    assert needs("nova-compute") == (False, False)


@pytest.fixture
def done_after(plane, monkeypatch):
    def done_after(attempt):
        """Returns the seconds from its daemons' heartbeats to the word that their first round is done, if any."""
        attempt.number = next(numbers)
        for now.s in range(0, 200, 5):
            if plane.has_done_first_round(duties(), attempt):
                return now.s
        return None

    now, numbers = SimpleNamespace(s=0), count(1)
    monkeypatch.setattr(control_plane, "time", SimpleNamespace(monotonic=lambda: now.s))
    return done_after


def test_a_known_daemons_first_round_is_timed_from_its_heartbeat(records, done_after):
    attempts = batch(hv1="nova-compute"), batch(ceph1="cinder-volume"), batch(EMPTY, hv2="nova-compute")
    assert list(map(done_after, attempts)) == [85, 60, 0]
    assert [done_after(batch(hv1=each)) for each in ("nova-compute neutron-sriov-nic-agent", "")] == [None, None]


@pytest.mark.parametrize("change", ["nova.services SET version = 99", "nova.alembic_version SET version_num = 'next'"])
def test_an_unknown_release_keeps_the_long_watch_and_waits_for_neutron(server, plane, records, done_after, change):
    run(server, f"UPDATE {change}")
    found = plane.foresee(duties(), attempt := batch(EMPTY, hv2="nova-compute"), store_with({"hv2": {}}))
    assert (found.occupied, found.needs_start, done_after(attempt)) == (["hv2"], True, None)


def test_the_open_vswitch_agent_has_done_its_round_once_it_no_longer_reports_its_start(server, records, done_after):
    attempt, found = batch(hv1="nova-compute neutron-openvswitch-agent"), []
    for ago_s in (0, 30):
        run(server, f"UPDATE neutron.agents SET started_at = heartbeat_timestamp - INTERVAL {ago_s} SECOND")
        found.append(done_after(attempt))
    assert found == [None, 85]


@pytest.mark.parametrize(("daemon", "counts"), [("dhcp", ["networks", "subnets"]), ("l3", ["routers"])])
def test_a_network_nodes_agent_has_once_it_counts_all_that_it_should_serve(server, records, done_after, daemon, counts):
    attempt = batch("switch", net1=f"neutron-{daemon}-agent")
    table = "networkdhcpagentbindings" if daemon == "dhcp" else "routerl3agentbindings"
    router = "INSERT IGNORE INTO neutron.routers (id, admin_state_up, standard_attr_id) VALUES ('r', 1, 0)"
    binding = "SELECT 'r', id FROM neutron.agents WHERE topic = 'dhcp_agent'"
    run(server, f"UPDATE neutron.agents SET `binary` = 'neutron-{daemon}-agent' WHERE topic = 'dhcp_agent'")
    run(
        server,
        "SET foreign_key_checks = 0",
        router,
        f"INSERT IGNORE INTO neutron.routerl3agentbindings (router_id, l3_agent_id) {binding}",
    )
    ((bound,),) = server.select(["CAST(COUNT(*) AS CHAR)"], f"neutron.{table}")
    for lacking in [*counts, None]:
        says = json.dumps({name: int(bound) - (name == lacking) for name in counts})
        run(server, f"UPDATE neutron.agents SET configurations = '{says}'")
        assert done_after(attempt) == (None if lacking else 60)


@pytest.mark.parametrize(("age_s", "excused"), [(1510, False), (1400, True)])
def test_a_request_of_the_lost_control_plane_excuses_no_start_on_a_held_host(server, plane, age_s, excused):
    """Provisioning was closed 1,500 s ago. See journal/bugs/request-before-the-loss-excuses-a-start.md."""
    (vm,) = first(server, ["uuid"], "nova.instances WHERE deleted = 0")
    run(
        server,
        f"UPDATE nova.instances SET vm_state = 'stopped', task_state = NULL WHERE uuid = '{vm}'",
        "INSERT INTO nova.instance_actions (instance_uuid, action, user_id, deleted, created_at) "
        f"VALUES ('{vm}', 'create', 'someone', 0, UTC_TIMESTAMP() - INTERVAL {age_s} SECOND)",
    )
    about = {"table": "vms", "row": {"vm": vm, "power": "running"}, "change": "changed", "fields": ["power"]}
    question = Question(id="q", index=1, host="hv1", words="", members=[], vms=[vm], **about)
    held = SimpleNamespace(questions=[question], changes_age_s=1500, oldest_request_s=1500, is_released=False)
    held.within_s = lambda _: 1500
    assert bool(plane.asked_for(held)) == excused
