"""neutron's API starts at the loss, behind its gate. The tests run in order, on one cloud."""

# Clouds: 2026.2-ovn

import json

import pytest

from rollcall.backup.openstack.schema import DECOYS_HOST
from tests.real.cloud.scene import Scene
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together
from tests.real.lab.releases import APIS

WORKERS = 2


class Writers:
    """Who has changed OVN's databases since now. Each of OVN's programs signs its transactions."""

    def __init__(self, cloud):
        files = (cloud.network.path(f"/run/ovn/ovn{side}_db.db") for side in ("nb", "sb"))
        self._sizes = {file: file.stat().st_size for file in files}

    def __call__(self):
        lines = (line for file, size in self._sizes.items() for line in file.read_bytes()[size:].splitlines())
        signatures = (json.loads(line).get("_comment", "unsigned") for line in lines if line.endswith(b"}"))
        return {each.split()[0].rstrip(":") for each in signatures}


@pytest.fixture(scope="module")
def scene(cloud):
    scene = Scene(cloud)
    scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
    scene.blue = scene.create_network("blue", "198.51.100.0/26")
    scene.boot("old", "hv2")
    cloud.database.dump(scene.dump, *cloud.lost_databases)
    together(*(lambda name=name: scene.boot(name, "hv2") for name in ("newer", "flapped")))
    scene.port = {name: cloud.api.get("network", f"/ports?device_id={vm}")[0]["id"] for name, vm in scene.vms.items()}
    return scene


@pytest.fixture(scope="module")
def writers(cloud, scene):
    cloud.lose_databases()
    APIS["neutron-api"] = (*APIS["neutron-api"][:2], WORKERS)
    with cloud._config(cloud.controller, "neutron").open("a") as file:  # One of its servers is down.
        file.write(f"[ovn]\novn_nb_connection = tcp:{cloud.network.address}:6643,tcp:{cloud.network.address}:6641\n")
    writers = Writers(cloud)
    scene.log_mark = cloud.log_size(cloud.controller, "neutron-api")
    cloud.start_neutron_early()
    return writers


@pytest.fixture(scope="module")
def repair(cloud, scene, writers, operator):
    operator.install(scene.dump)
    wait_for("neutron to have read OVN", lambda: cloud.gate_has_said("neutron has read OVN"))
    port = scene.port["flapped"]  # A neutron that heard of this would write to OVN.
    for state, name in (("down", "none"), ("up", port)):
        cloud.hypervisors["hv2"].run(
            "ovs-vsctl", "set", "Interface", f"tap{port[:11]}", f"external_ids:iface-id={name}"
        )
        wait_for(state, lambda state=state: cloud.network.run("ovn-nbctl", "lsp-get-up", port).strip() == state)
    operator.rebuild(scene.dump)
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export("repair", scene.dump)
    operator.verify(repair, scene.dump)
    operator.run("backup", "restore", scene.dump, "--repair", repair)
    cloud._start_bus()
    return repair


def neutrons_tables(cloud):
    tables = cloud.database.rows("table_name", "FROM information_schema.tables WHERE table_schema = 'neutron'")
    return cloud.database.execute(f"CHECKSUM TABLE {', '.join(f'neutron.{name}' for (name,) in tables)}")


def heard(cloud, scene):
    log = cloud.controller.log("neutron-api").read_bytes()[scene.log_mark :].decode()
    return [line.partition("OVN reports status ")[2] for line in log.splitlines() if "OVN reports status " in line]


def test_until_the_hand_back_it_serves_nobody_and_changes_neither_ovn_nor_the_database(cloud, scene, writers, repair):
    before = neutrons_tables(cloud)
    wait_for("neutron to be ready", lambda: cloud.gate_has_said("waits for `rollcall handback`.\n"))
    with pytest.raises(OSError):
        cloud.api.get("network", "/networks")
    assert writers() == {"ovn-controller", "ovn-northd"} and not heard(cloud, scene)
    assert neutrons_tables(cloud) == before and "ports" in before


def test_the_hand_back_opens_it_and_the_first_server_is_built_at_once(cloud, scene, writers, operator, repair):
    def is_open():
        return cloud.database.rows("disabled", "FROM nova.services WHERE host = 'hv1'") == [[0]]

    def start_and_use():
        wait_for("the gate to open", lambda: cloud.gate_has_said("The gate is open"))
        cloud.start_control_plane()
        wait_for("hv1 to pass", is_open)
        scene.boot("first", "hv1")

    cloud.database.execute(f"UPDATE neutron.ports SET status = 'DOWN' WHERE id = '{scene.port['old']}'")
    operator.hand_back("--watch=5", repair=repair, meanwhile=start_and_use)
    (first,) = cloud.api.get("network", f"/ports?device_id={scene.vms['first']}")
    assert first["status"] == "ACTIVE" and f"up for port: {first['id']}" in heard(cloud, scene)
    assert "unsigned" in writers() and not any(
        port in line for port in scene.port.values() for line in heard(cloud, scene)
    )


def test_the_statuses_are_put_right_and_the_ring_has_only_its_workers(cloud, scene):
    statuses = {name: cloud.api.get("network", f"/ports/{port}")["status"] for name, port in scene.port.items()}
    assert statuses == dict.fromkeys(scene.port, "ACTIVE")
    hosts = [host for (host,) in cloud.database.rows("hostname", "FROM neutron.ovn_hash_ring")]
    assert DECOYS_HOST not in hosts and len(hosts) == WORKERS
    assert {each["host"] for each in cloud.api.get("network", "/agents")} >= set(cloud.hypervisors)


def test_its_next_start_is_an_ordinary_one(cloud, scene):
    cloud.controller.stop("neutron-api")
    cloud.start(cloud.controller, "neutron-api")
    wait_for("neutron", lambda: cloud.api.answers("network", "/networks"))
    scene.boot("second", "hv1")
