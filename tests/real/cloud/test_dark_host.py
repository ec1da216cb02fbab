"""With Rollcall, and hv2 cut off until OpenStack is back in use. The tests run in order, on one cloud."""

import pytest

from tests.real.cloud import checks
from tests.real.cloud.checks import refused
from tests.real.cloud.scene import processes
from tests.real.lab.nodes import wait_for


@pytest.fixture(scope="module")
def truth(scene):
    return checks.Truth.of(scene)


@pytest.fixture(scope="module")
def before(cloud, truth):
    return checks.snapshot(cloud, truth)


@pytest.fixture(scope="module")
def first_repair(cloud, scene, operator, before):
    dark = cloud.hypervisors["hv2"]
    dark.cut()
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump, silent=[dark])
    operator.hold(silent=[dark])
    repair = operator.export("first", scene.dump, "--isolated=hv2")
    cloud.restore(scene.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    cloud.start_daemons([cloud.hypervisors["hv1"], cloud.network, cloud.storage])


@pytest.fixture(scope="module")
def in_use(scene, truth, first_repair):
    """The cloud works around what is withheld: a new range takes a new VM."""
    subnet = {"network_id": scene.green, "cidr": "203.0.113.64/28", "ip_version": 4}
    scene.api.post("network", "/subnets", {"subnet": subnet})
    scene.boot("interim", network=scene.green)
    now, vm = checks.Truth.of(scene), scene.vms["interim"]
    truth.servers[vm] = now.servers[vm]
    truth.ports |= {port: row for port, row in now.ports.items() if row[0] == vm}


@pytest.fixture(scope="module")
def healed(cloud, operator, in_use):
    """hv2's old daemons were never held, and now find the message bus and a database that lacks their newer VMs."""
    dark, agent = cloud.hypervisors["hv2"], "neutron-openvswitch-agent"
    mark = cloud.log_size(dark, agent)

    def take_for_dead():
        """As after a long outage. neutron then has the agent check all of its ports when it returns."""
        cloud.database.execute("UPDATE neutron.agents SET heartbeat_timestamp = '2001-01-01' WHERE host = 'hv2'")

    def checks_its_ports():
        # neutron says so in one reply, which is lost if the agent can send before it can receive.
        log = dark.log(agent).read_bytes()[mark:]
        if b"Successfully reported state" in log and b"Agent has just been revived" not in log:
            take_for_dead()
        return b"Agent out of sync with plugin" in log

    take_for_dead()
    dark.heal()
    operator.wait_for_hosts()
    wait_for("neutron's agent on hv2 to check all of its ports", checks_its_ports)
    cloud.wait_for_log(dark, agent, "Configuration for devices up", mark)


@pytest.fixture(scope="module")
def second_repair(cloud, truth, operator, healed):
    planes = checks.snapshot(cloud, truth)
    operator.hold()
    cloud.stop_control_plane()
    operator.wait_until_complete()
    operator.apply(operator.export_approved("second", operator.dump_again()))
    cloud.start_control_plane()
    cloud.start_daemons()
    return planes


def test_the_reachable_host_is_undisturbed(cloud, truth, before, first_repair):
    checks.guests_are_undisturbed(cloud, truth, before, ["hv1"])


def test_dhcp_goes_on_serving_the_dark_hosts_guests(scene, truth, first_repair):
    checks.dhcp_serves_every_guest(scene, truth)


def test_the_dark_host_is_disabled(scene, first_repair):
    services = scene.api.get("compute", "/os-services?binary=nova-compute")
    assert {service["host"]: service["status"] for service in services} == {"hv1": "enabled", "hv2": "disabled"}


def test_unknown_vms_are_locked_and_none_is_deleted(cloud, scene, first_repair):
    locked = {vm for vm, server in scene.listed().items() if server["locked"]}
    assert locked == {scene.vms[label] for label in ("holder", "sleeper", "mover", "doomed", "dozer")}
    # The dump puts this one on hv1. A hard reboot would start a second copy there, on the same volume.
    member, mover = scene.api.as_member(), f"/servers/{scene.vms['mover']}"
    assert refused(lambda: member.post("compute", f"{mover}/action", {"reboot": {"type": "HARD"}})) == 409
    assert refused(lambda: member.call("DELETE", "compute", mover)) == 409
    assert scene.vms["mover"] not in processes(cloud.hypervisors["hv1"])


def test_no_address_or_volume_that_it_could_hold_is_given_out(scene, truth, first_repair):
    four, six = truth.addresses_of(scene.vms["newborn"])
    assert refused(lambda: scene.create_port(scene.blue, four)) == 409
    assert refused(lambda: scene.create_port(scene.blue, six)) == 404
    assert refused(lambda: scene.create_port(scene.green)) == 409
    for volume in ("data", "fresh", "luggage", "spare"):
        assert refused(lambda volume=volume: scene.request_attach(volume, "steady")) == 400


def test_no_segment_that_it_could_use_is_given_out(scene, first_repair):
    assert refused(lambda: scene.api.post("network", "/networks", {"network": {"name": "early"}})) == 503


def test_a_new_vm_boots_meanwhile(scene, truth, in_use):
    assert truth.servers[scene.vms["interim"]][1:3] == ("hv1", "ACTIVE")


def test_healing_harms_nothing(cloud, truth, before, healed):
    checks.guests_are_undisturbed(cloud, truth, before, ["hv2"])


def test_the_second_repair_harms_nothing(cloud, truth, before, second_repair):
    assert second_repair["hv2"] == before["hv2"]
    assert second_repair["hv1"].processes.items() > before["hv1"].processes.items()
    checks.guests_are_undisturbed(cloud, truth, second_repair)


def test_openstack_lists_everything_where_it_is(scene, truth, second_repair):
    checks.openstack_tells_the_truth(scene, truth)


def test_nothing_live_is_given_out(scene, truth, second_repair):
    checks.nothing_live_is_given_out(scene, truth)


def test_networks_can_be_created_again(scene, second_repair):
    network = scene.api.post("network", "/networks", {"network": {"name": "late"}})
    scene.api.call("DELETE", "network", f"/networks/{network['id']}")


def test_every_server_reboots_and_migrates(scene, truth, second_repair):
    checks.every_server_reboots_and_migrates(scene, truth)


def test_new_vms_boot_on_both_hosts(scene, truth, second_repair):
    checks.new_vms_boot(scene, truth)
