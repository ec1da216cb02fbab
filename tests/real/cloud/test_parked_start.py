"""A large cloud's neutron starts without its sweep of every port. The tests run in order, on one cloud."""

# Clouds: 2026.2-ovn

import pytest

from rollcall.backup.openstack.schema import DECOYS_HOST
from rollcall.openstack.live import invitation
from tests.real.cloud.scene import Scene
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together

# Rows that only make the cloud count as large.
PADDING = """USE neutron;
INSERT INTO standardattributes (id, resource_type) SELECT 1000000 + seq, 'ports' FROM seq_1_to_20000;
INSERT INTO ports (id, network_id, mac_address, admin_state_up, status, device_id, device_owner, standard_attr_id)
SELECT UUID(), '{network}', CONCAT('padding ', seq), 1, 'DOWN', '', '', 1000000 + seq FROM seq_1_to_20000;"""
CAME_UP = """USE neutron; UPDATE ports SET status = 'DOWN' WHERE id = '{port}';
INSERT INTO provisioningblocks SELECT standard_attr_id, 'L2' FROM ports WHERE id = '{port}';"""


@pytest.fixture(scope="module")
def scene(cloud):
    scene = Scene(cloud)
    scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
    scene.blue = scene.create_network("blue", "198.51.100.0/26")
    together(*(lambda name=name: scene.boot(name, "hv2") for name in ("risen", "cut")))
    scene.spares = [scene.create_port(scene.blue)["id"] for _ in range(20)]
    scene.router = cloud.api.post("network", "/routers", {"router": {}})["id"]
    scene.port = {name: cloud.api.get("network", f"/ports?device_id={vm}")[0]["id"] for name, vm in scene.vms.items()}
    cloud.database.dump(scene.dump, *cloud.lost_databases)
    return scene


@pytest.fixture(scope="module")
def repair(cloud, scene, operator):
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump)
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export("repair", scene.dump)
    assert operator.verify(repair, scene.dump)["locked"] == []
    operator.run("backup", "restore", scene.dump, "--repair", repair)
    cloud._start_bus()
    cloud.database.execute(PADDING.format(network=scene.blue) + CAME_UP.format(port=scene.port["risen"]))
    cloud.database.execute("UPDATE nova.services SET last_seen_up = last_seen_up - INTERVAL 1 DAY")  # As in any dump.
    return repair


def decoys(cloud):
    return [host for (host,) in cloud.database.rows("hostname", "FROM neutron.ovn_hash_ring") if host == DECOYS_HOST]


def status(cloud, port):
    return cloud.api.get("network", f"/ports/{port}")["status"]


def test_the_first_server_is_built_as_soon_as_its_host_is_open_and_no_port_is_swept(cloud, scene, operator, repair):
    server = cloud.neutron_servers[0]
    mark = cloud.log_size(cloud.controller, server)

    def is_open():
        return cloud.database.rows("disabled", "FROM nova.services WHERE host = 'hv1'") == [[0]]

    def start_and_use():
        wait_for("the held hosts to be disabled", lambda: not is_open())
        assert cloud.database.rows("hostname", f"FROM neutron.ovn_hash_ring WHERE {invitation.DECOYS}")
        cloud.start_control_plane()
        # neutron hears of neither in OVN, unless it has been very slow to answer.
        (subnet,) = cloud.api.get("network", f"/networks/{scene.blue}")["subnets"]
        cloud.api.call("PUT", "network", f"/routers/{scene.router}/add_router_interface", {"subnet_id": subnet})
        cloud.api.call("PUT", "network", f"/ports/{scene.port['cut']}", {"port": {"admin_state_up": False}})
        wait_for("hv1 to pass", is_open)
        scene.boot("first", "hv1")

    operator.hand_back("--watch=5", repair=repair, meanwhile=start_and_use)
    log = cloud.controller.log(server).read_bytes()[mark:].decode()
    (first,) = cloud.api.get("network", f"/ports?device_id={scene.vms['first']}")
    assert first["status"] == "ACTIVE" and f"OVN reports status up for port: {first['id']}" in log
    assert sum(f"OVN reports status down for port: {port}" in log for port in scene.spares) < 10  # Each has 1 in 200.


def test_the_statuses_that_neutron_missed_are_put_right_and_nothing_is_left(cloud, scene):
    (interface,) = cloud.api.get("network", f"/ports?device_id={scene.router}")
    ports = scene.port["risen"], scene.port["cut"], interface["id"], scene.spares[0]
    assert [status(cloud, port) for port in ports] == ["ACTIVE", "DOWN", "ACTIVE", "DOWN"]
    blocked = "FROM neutron.provisioningblocks JOIN neutron.ports USING (standard_attr_id) WHERE status = 'ACTIVE'"
    assert not cloud.database.rows("id", blocked) and not decoys(cloud)
