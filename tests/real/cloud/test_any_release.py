"""What holds on every release and driver, up to the applying of the repair. The tests run in order, on one cloud."""

# Clouds: 2025.1-ovn-cells 2026.2-ovs

import csv

import psutil
import pytest

from tests import live
from tests.openstack.test_policy import untreated
from tests.real.cloud import checks
from tests.real.cloud.scene import Scene, addresses, processes
from tests.real.lab.nodes import CommandFailed, wait_for

OTHER_APIS = ("nova-api", "cinder-api", "placement-api")


class InEveryCell(Scene):
    def before_the_backup(self):
        super().before_the_backup()
        if self.cloud.second_cell:
            self.boot("outpost", "hv3")

    def after_the_backup(self):
        super().after_the_backup()
        if self.cloud.second_cell:
            self.boot("settler", "hv3")
            self.attach("spare", "settler")


@pytest.fixture(scope="module")
def scene(cloud):
    scene = InEveryCell(cloud)
    scene.play()
    return scene


@pytest.fixture(scope="module")
def truth(scene):
    return checks.Truth.of(scene)


@pytest.fixture(scope="module")
def dhcp_ports(scene):
    """In the form of `Scene.ports`. OVN has none."""
    ports = scene.api.get("network", "/ports?device_owner=network:dhcp")
    return {port["id"]: ("", port["binding:host_id"], port["mac_address"], addresses(port)) for port in ports}


@pytest.fixture(scope="module")
def guests(cloud, scene):
    return running(cloud)


@pytest.fixture(scope="module")
def rebuilt(cloud, scene, truth, dhcp_ports, guests, operator):
    """Nobody has stopped neutron or the other APIs."""
    cloud.lose_databases(survivors=(*cloud.neutron_servers, *OTHER_APIS))
    operator.install(scene.dump)
    operator.rebuild(scene.dump)


@pytest.fixture(scope="module")
def held(operator, rebuilt):
    operator.hold()
    operator.wait_until_complete()


@pytest.fixture
def under_ovn(cloud):
    if cloud.driver.name != "ovn":
        pytest.skip("only under OVN does neutron's server change a host without a daemon there")


def running(cloud):
    return {name: processes(node) for name, node in cloud.hypervisors.items()}


def family(node, *programs):
    """Every process that these services have now, by descent and not by name."""
    services = [node.services[program] for program in programs]
    found = [process for service in services for process in (service, *service.children(recursive=True))]
    return live.those(found, lambda each: each.name() != "unshare")  # The lab's own parent of neutron's server.


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


def fenced(operator):
    return {name for name, host in operator.hosts().items() if host["fenced"]}


def wait_until_all_are_fenced(operator):
    wait_for("every host to be fenced", lambda: fenced(operator) == {node.name for node in operator.machines})


def refusal(operator, scene, *options):
    out = operator.folder / "refused"
    with pytest.raises(CommandFailed) as error:
        operator.run("export", "--format", "openstack", "--dump", scene.dump, *options, "--out", out)
    assert not (out / "repair.sql").exists()
    return str(error.value)


def test_the_cloud_is_of_the_chosen_kind(cloud, scene):
    drivers = cloud.database.rows("driver", "FROM neutron.ml2_port_binding_levels GROUP BY driver")
    assert drivers == [[{"ovs": "openvswitch", "ovn": "ovn"}[cloud.driver.name]]]
    if cloud.second_cell:
        in_it = cloud.database.rows("display_name", "FROM nova_cell2.instances ORDER BY id")
        assert in_it == [["outpost"], ["settler"]]


def test_vms_have_booted_and_one_has_migrated(scene, truth, guests):
    wanted = {vm: host for vm, (_, host, status, *_) in truth.servers.items() if status == "ACTIVE"}
    assert {vm: host for host, vms in guests.items() for vm in vms} == wanted
    assert (wanted[scene.vms["mover"]], wanted[scene.vms["steady"]]) == ("hv2", "hv1")


def test_only_zed_heals_its_cache_of_ports(cloud, scene):
    """A lab that healed it would hide a repair that leaves the cache wrong."""
    node = cloud.hypervisors["hv1"]
    cloud.wait_for_periodic_tasks(node)
    heals = b"Running periodic task ComputeManager._heal_instance_info_cache" in node.log("nova-compute").read_bytes()
    assert heals == (cloud.release.name == "zed")


def test_the_conversion_lists_every_machine(cloud, scene, operator, rebuilt):
    said = operator.run("backup", "convert", scene.dump, "--out", operator.folder / "again")
    assert "will write no repair" not in " ".join(said.split())
    with (operator.folder / "again/hosts.csv").open() as file:
        assert {row["host"] for row in csv.DictReader(file)} == {node.name for node in operator.machines}


def test_no_host_is_fenced_before_the_hold(operator, rebuilt):
    assert not fenced(operator)


def test_the_rebuilt_map_is_what_openstack_knew(scene, truth, dhcp_ports, operator, held):
    def live(table, *columns):
        with (operator.folder / "map" / f"{table}.csv").open() as file:
            return {tuple(row[each] for each in columns) for row in csv.DictReader(file) if row["state"] == "live"}

    operator.run("export", "--format", "csv", "--out", operator.folder / "map")
    print((operator.folder / "map" / "ips.csv").read_text(), truth.ports, scene.vms)  # The lab's files end with it.
    power = {"ACTIVE": "running", "SHUTOFF": "stopped"}
    vms = {(vm, name, host, power[status]) for vm, (name, host, status, *_) in truth.servers.items()}
    assert live("vms", "vm", "name", "host", "power") == vms
    assert operator.vm(scene.vms["doomed"])[0] == "absent"
    ports = truth.ports | dhcp_ports
    assert live("ports", "port", "vm", "host", "mac") == {(port, *row[:3]) for port, row in ports.items()}
    assert live("ips", "port", "ip") == {(port, ip) for port, (*_, ips) in ports.items() for ip in ips}
    assert live("volumes", "volume") == {(volume,) for volume in truth.volumes}
    attached = {(volume, vm) for volume, (*_, users) in truth.volumes.items() for vm, _ in users}
    assert live("attachments", "volume", "vm") == attached


def test_the_hold_stops_each_daemon_and_no_guest(cloud, guests, held):
    for node, program in cloud.daemons:
        workers = live.those(
            family(node, program), lambda each: "python" in each.exe() and "privsep" not in each.name()
        )
        assert workers and all(map(is_stopped, workers)), [each.cmdline() for each in workers]
    assert running(cloud) == guests
    for node in cloud.hypervisors.values():
        states = node.run("ps", "-o", "stat=", "-p", ",".join(str(pid) for pid, _ in guests[node.name].values()))
        assert "T" not in states


def test_the_hold_stops_all_of_neutron_and_no_other_api(under_ovn, cloud, held):
    neutron = family(cloud.controller, *cloud.neutron_servers)
    assert [each.cmdline() for each in neutron if not is_stopped(each)] == []
    assert not live.those(family(cloud.controller, *OTHER_APIS, "keystone", "glance-api"), is_stopped)


def test_no_host_is_fenced_while_any_one_process_of_neutron_runs(under_ovn, cloud, scene, operator, held):
    for process in family(cloud.controller, *cloud.neutron_servers):
        process.resume()
        wait_for(f"no host to be fenced while {process.cmdline()} runs", lambda: not fenced(operator))
        assert "neutron's server on controller" in " ".join(operator.ask("status")["notices"])
        assert "neutron-not-held" in refusal(operator, scene, "--isolated=@ovn", "--isolated=controller")
        operator.hold()


def test_no_host_is_fenced_while_the_controller_is_silent(under_ovn, cloud, operator, held):
    agent = cloud.controller.services["rollcall-agent"]
    agent.suspend()
    wait_for("no host to be fenced", lambda: not fenced(operator))
    agent.resume()
    wait_until_all_are_fenced(operator)


def test_every_column_has_a_treatment(scene):
    assert not untreated(scene.dump.read_text())


def test_a_repair_is_written_for_this_release_and_under_ovn_only_on_the_operators_word(cloud, scene, operator, held):
    word = ["--isolated=@ovn"] * (cloud.driver.name == "ovn")
    if word:
        assert "ovn-not-compared" in refusal(operator, scene)
    repair = operator.export("repair", scene.dump, *word)
    assert f"repair of openstack {cloud.release.name}," in (repair / "repair.sql").read_text().lower()
    cloud.restore(scene.dump)
    operator.apply(repair, release=False)
    assert cloud.database.rows("host", f"FROM nova.instances WHERE uuid = '{scene.vms['newborn']}'") == [["hv2"]]
