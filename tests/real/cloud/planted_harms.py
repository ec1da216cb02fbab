"""Each harm that a daemon can do from a wrong record, planted after the repair, meets the default hand-back.

nova has its default intervals here, and its optional tasks are on. `make test-harms` runs this. It takes
12 minutes a cloud. The tests run in order, on one cloud.
"""

# Clouds: zed-ovs 2026.2-ovn

import contextlib
import time

import pytest

from rollcall.model.handback import EMPTY
from tests.real.cloud.recovery import Operator
from tests.real.cloud.scene import Scene, processes
from tests.real.lab.api import ApiError
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import Cloud, together

HOSTS = {"victim": "hv1", "other": "hv2", "doomed": "hv2", "shrunk": "hv4"}
DEFAULTS = """[DEFAULT]
sync_power_state_interval = 600
running_deleted_instance_poll_interval = 1800
update_resources_interval = 0
periodic_fuzzy_delay = 60
heal_instance_info_cache_interval = 60
shutdown_timeout = 60
reclaim_instance_interval = 1
rescue_timeout = 1
resize_confirm_window = 1
shelved_offload_time = 1
"""
SET = "UPDATE nova.instances SET {} WHERE uuid = '{{victim}}'".format
DELETED = "deleted = id, vm_state = 'deleted', deleted_at = UTC_TIMESTAMP() - INTERVAL 1 DAY"
MOVED = (
    "INSERT INTO nova.migrations (instance_uuid, source_compute, dest_compute, migration_type, status, deleted)"
    " VALUES ('{{victim}}', {}, 0)"
).format
# The victim runs on hv1. Each has its statements, and by host what is foreseen.
HARMS = {
    "a start finishes a deletion": ([SET("task_state = 'deleting'")], {"hv1": "task deleting"}),
    # In two steps, since the guard that an earlier test has left refuses a new evacuation.
    "a start clears up after an evacuation": (
        [MOVED("'hv1', 'hv2', NULL, 'done'"), "UPDATE nova.migrations SET migration_type = 'evacuation'"],
        {"hv1": "as evacuated"},
    ),
    "powering off": ([SET("vm_state = 'stopped'")], {"hv1": "power off"}),
    "destroying": ([SET(f"{DELETED}, cleaned = 1")], {"hv1": "destroy"}),
    "reclaiming": ([SET("vm_state = 'soft-delete'")], {"hv1": "reclaim"}),
    "unrescuing": ([SET("vm_state = 'rescued'")], {"hv1": "unrescue"}),
    "confirming a resize": (
        [SET("vm_state = 'resized', host = 'hv2', node = 'hv2'"), MOVED("'hv1', 'hv2', 'resize', 'finished'")],
        {"hv1": "erase the base image", "hv2": "on another host"},
    ),
    "erasing a folder": ([SET(f"{DELETED}, cleaned = 0, host = 'hv2'")], {"hv1": "destroy", "hv2": "erase the folder"}),
    "erasing a base image": ([SET("host = NULL")], {"hv1": "erase the base image"}),
    "offloading": ([SET("vm_state = 'shelved'")], {"hv1": "offload"}),
    "rebinding ports": ([SET("host = 'hv2'")], {"hv1": "erase the base image", "hv2": "on another host"}),
    "cinder's cleanup": (
        [
            "UPDATE cinder.volumes SET status = 'deleting' WHERE id = '{volume}'",
            "INSERT INTO cinder.workers (resource_type, resource_id, status, service_id, deleted, race_preventer,"
            " created_at, updated_at) SELECT 'Volume', '{volume}', 'deleting', id, 0, 0, '2020-01-01', '2020-01-01'"
            " FROM cinder.services WHERE host LIKE 'ceph1@%'",
        ],
        {"ceph1": "go on deleting"},
    ),
}
TABLES = "nova.instances", "nova.migrations", "cinder.volumes", "cinder.workers"
WITH_ROUTERS = "[DEFAULT]\nservice_plugins = router\nenable_metadata_proxy = false\n"


def configure(cloud, node, project, settings):
    with cloud._config(node, project).open("a") as file:
        file.write(settings)


@pytest.fixture(scope="module")
def cloud():
    cloud = Cloud()
    if cloud.driver.name == "ovs":
        cloud.daemons.append((cloud.network, "neutron-l3-agent"))
        for node in (cloud.controller, cloud.network):
            configure(cloud, node, "neutron", WITH_ROUTERS)
    configure(cloud, cloud.controller, "nova", "[DEFAULT]\nservice_down_time = 60\n")
    cloud.install()
    return cloud


@pytest.fixture(scope="module")
def scene(cloud):
    cloud.add_hypervisor("hv3", 13)  # It stays empty.
    cloud.add_hypervisor("hv4", 14)
    scene = Scene(cloud)
    scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
    scene.blue = scene.create_network("blue", "198.51.100.0/27")
    together(*(lambda each=each: scene.boot(*each) for each in HOSTS.items()))
    router = cloud.api.post("network", "/routers", {"router": {"name": "edge"}})["id"]
    (subnet,) = cloud.api.get("network", f"/subnets?network_id={scene.blue}")
    cloud.api.call("PUT", "network", f"/routers/{router}/add_router_interface", {"subnet_id": subnet["id"]})
    scene.create_volume("data")
    scene.create_volume("kept")
    scene.attach("kept", "doomed")
    for node in cloud.hypervisors.values():
        configure(cloud, node, "nova", DEFAULTS)
    cloud.database.dump(scene.dump, *cloud.lost_databases)
    return scene


@pytest.fixture(scope="module")
def operator(cloud, scene):
    return Operator(cloud)


@pytest.fixture(scope="module")
def repair(cloud, scene, operator):
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump)
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export("repair", scene.dump)
    assert operator.verify(repair, scene.dump)["locked"] == []
    cloud.restore(scene.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    return repair


@contextlib.contextmanager
def planted(cloud, scene, *statements):
    names = {"victim": scene.vms["victim"], "volume": scene.volumes["data"]}
    kept = (f"CREATE TABLE {table}_kept AS SELECT * FROM {table}" for table in TABLES)
    cloud.database.execute(";".join([*kept, *(each.format(**names) for each in statements)]))
    yield
    back = (
        f"DELETE FROM {each}; INSERT INTO {each} SELECT * FROM {each}_kept; DROP TABLE {each}_kept" for each in TABLES
    )
    cloud.database.execute(";".join(["SET foreign_key_checks = 0", *back]))


def hand_back(cloud, operator, repair, hosts, *options, released=None, **more):
    """Of these hosts alone."""
    kept = (f"--except={node.name}" for node in operator.machines if node.name not in hosts)
    without = {node.name for node in operator.machines} - set(hosts if released is None else released)
    return operator.hand_back(*kept, "--stay", *options, repair=repair, without=without, **more)


@pytest.mark.parametrize("harm", HARMS)
def test_a_harm_that_the_records_foretell_keeps_its_host_held(cloud, scene, operator, repair, harm):
    statements, foreseen = HARMS[harm]
    with planted(cloud, scene, *statements):
        left = hand_back(cloud, operator, repair, foreseen, released=())["left"]
    assert {host: words in left[host] for host, words in foreseen.items()} == dict.fromkeys(foreseen, True), left


@pytest.mark.parametrize("harm", ["powering off", "destroying"])
def test_one_that_is_planted_after_the_release_stops_that_batch(cloud, scene, operator, repair, harm):
    """nova's first round is put off, or it might come first and leave the next tests no victim."""
    configure(cloud, hv1 := cloud.hypervisors["hv1"], "nova", "[DEFAULT]\nperiodic_fuzzy_delay = 100000000\n")
    with contextlib.ExitStack() as stack:
        stack.callback(configure, cloud, hv1, "nova", DEFAULTS)

        def plant():
            wait_for("the release", lambda: (now := operator.progress()).batch == ["hv1"] and not now.stop)
            stack.enter_context(planted(cloud, scene, *HARMS[harm][0]))

        with pytest.raises(CommandFailed, match=f"The hand-back has stopped(.|\n)*{scene.vms['victim']}"):
            hand_back(cloud, operator, repair, ["hv1", "hv2"], "--again", meanwhile=plant)
        assert operator.progress().batch == ["hv1"]
        assert cloud.hypervisors["hv2"].run("pgrep", "--runstates", "T", "--full", "nova-compute")


def test_a_customers_reboot_from_a_wrong_record_stops_that_batch(cloud, scene, operator, repair):
    wrong = """REPLACE(flavor, '"memory_mb": 64', '"memory_mb": 48')"""
    cloud.database.execute(
        f"UPDATE nova.instance_extra SET flavor = {wrong} WHERE instance_uuid = '{scene.vms['shrunk']}'"
    )

    def reboot():
        wait_for("the watch", lambda: (now := operator.progress()).batch == ["hv4"] and now.watch_left_s)
        scene.act("shrunk", "reboot", {"type": "HARD"})

    with pytest.raises(CommandFailed, match=f"hv4: vm {scene.vms['shrunk']}: .*ram_mb 64 -> 48"):
        hand_back(cloud, operator, repair, ["hv4"], "--again", meanwhile=reboot)


def test_neutrons_agents_start_is_stopped_in_its_first_batch(cloud, scene, operator, repair):
    if cloud.driver.name != "ovs":
        pytest.skip("OVN has no such agent")
    cloud.database.execute("UPDATE neutron.networks SET mtu = mtu - 50")
    with pytest.raises(CommandFailed, match=r"The hand-back has stopped(.|\n)*net1: subnet .*mtu"):
        hand_back(cloud, operator, repair, ["net1"], "--again")


def test_right_records_pass_side_by_side_while_customers_use_the_cloud(cloud, scene, operator, repair):
    """neutron's server has the long watch, and is left out."""
    passed, lanes, began = {}, set(), time.monotonic()
    hosts = {node.name for node, _ in cloud.daemons} - {"hv4"}

    def follow():
        def has_ended():
            now = operator.progress()
            lanes.add(frozenset(now.lanes) if not now.stop else frozenset())
            for (host,) in cloud.database.rows("host", "FROM nova.services WHERE topic = 'compute' AND NOT disabled"):
                passed.setdefault(host, round(time.monotonic() - began))
            return now.stage == "released"

        wait_for("the release to end", has_ended, 900)

    def use():
        wait_for("a hypervisor to pass", lambda: passed, 900)
        member, doomed = cloud.api.as_member(), f"/servers/{scene.vms['doomed']}"
        member.call("DELETE", "compute", doomed)
        member.post("compute", f"/servers/{scene.vms['other']}/action", {"lock": None})
        assert scene.volume("kept")["status"] == "in-use" and scene.vms["doomed"] in scene.listed()
        wait_for("the network's daemons to run", lambda: "switch" not in operator.progress().lanes, 900)
        scene.boot("new")
        scene.act("new", "os-stop", None, "SHUTOFF")
        wait_for("the second batch", lambda: "hv2" in operator.progress().batch or "hv2" in passed, 900)
        scene.act("other", "reboot", {"type": "HARD"})
        scene.wait_for_volume("kept", "available")

    left = hand_back(cloud, operator, repair, hosts, "--again", meanwhile=lambda: together(follow, use))["left"]
    print(f"Seconds until each was in service: {passed}")
    assert hosts.isdisjoint(left) and scene.vms["victim"] in processes(cloud.hypervisors["hv1"])
    assert any(each >= {EMPTY, "hypervisor", "storage"} for each in lanes)
    assert passed["hv3"] < passed["hv1"] < passed["hv2"] < 660


def test_a_lock_that_an_owner_set_while_the_host_was_held_stays(cloud, scene):
    assert cloud.database.rows("uuid, locked_by", "FROM nova.instances WHERE locked") == [[scene.vms["other"], "owner"]]


def test_an_administrator_can_neither_evacuate_nor_free_a_held_hosts_vm_while_no_command_runs(cloud, scene):
    vm = scene.vms["shrunk"]
    wait_for("hv4 to seem down", lambda: cloud.api.get("compute", "/os-services?host=hv4")[0]["state"] == "down")
    with pytest.raises(ApiError, match="500"):
        cloud.api.post("compute", f"/servers/{vm}/action", {"evacuate": {}})
    cloud.api.call("DELETE", "compute", f"/servers/{vm}")
    assert vm in scene.listed() and cloud.api.get("network", f"/ports?device_id={vm}")


def test_that_deletion_is_done_once_the_host_is_released_and_no_guard_is_left(cloud, scene, operator, repair):
    hand_back(cloud, operator, repair, ["hv4"], "--again")
    wait_for("the deletion", lambda: scene.vms["shrunk"] not in scene.listed())
    assert scene.vms["shrunk"] not in processes(cloud.hypervisors["hv4"])
    assert not cloud.database.rows("trigger_name", "FROM information_schema.triggers WHERE trigger_schema = 'nova'")
