"""Customers use the cloud while it is handed back. The tests run in order, on one cloud."""

# Clouds: zed-ovs 2026.2-ovn

import sys

import pytest

from tests.real.cloud.scene import Scene, processes
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import together

HOSTS = {"victim": "hv1", "stop1": "hv1", "delete1": "hv1", "stop2": "hv2", "delete2": "hv2", "sleeper": "hv2"}
STAND_IN = 9697  # For neutron's API. While nothing listens there, a hypervisor's watch cannot end.
BY_STAND_IN = "--watch=5", f"--neutron=http://127.0.0.1:{STAND_IN}"


@pytest.fixture(scope="module")
def scene(cloud):
    scene = Scene(cloud)
    scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
    scene.blue = scene.create_network("blue", "198.51.100.0/27")
    together(*(lambda name=name: scene.boot(name, HOSTS[name]) for name in HOSTS))
    scene.spare = cloud.api.post("network", "/ports", {"port": {"network_id": scene.blue}})["id"]
    scene.act("sleeper", "os-stop", None, "SHUTOFF")
    for name in ("data", "junk"):
        scene.create_volume(name)
    cloud.database.execute("UPDATE nova.services SET disabled_reason = 'it''s a note' WHERE host = 'hv2'")
    scene.services = services(cloud)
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
    cloud.restore(scene.dump)
    operator.apply(repair)
    return repair


def services(cloud):
    columns, where = "SUBSTRING_INDEX(host, '@', 1), disabled, disabled_reason", "topic IN ('compute', 'cinder-volume')"
    rows = (
        row
        for name in ("nova", "cinder")
        for row in cloud.database.rows(columns, f"FROM {name}.services WHERE {where}")
    )
    return {host: state for host, *state in rows}


def disabled(cloud):
    return {host for host, (is_disabled, _) in services(cloud).items() if is_disabled}


def wait_for_batch(operator, host):
    wait_for(f"the batch of {host}", lambda: (now := operator.progress()).batch == [host] and not now.stop)


def wait_for_watch(operator, host):
    wait_for(f"the watch of {host}", lambda: (now := operator.progress()).batch == [host] and now.watch_left_s)


def wait_until_up(cloud, host):
    def count():
        return cloud.database.rows("report_count", f"FROM nova.services WHERE host = '{host}'")

    before = count()
    wait_for(f"a heartbeat from {host}", lambda: count() != before)


def answer_for_neutron(cloud):
    cloud.controller.start("stand-in", sys.executable, "-m", "http.server", "--bind", "127.0.0.1", STAND_IN)


def explained(operator):
    """What the control plane has given a cause for. It is worth keeping with the logs."""
    records = (each["what"] for each in operator.ask("audit", "--kind", "decision", "--limit", 1000))
    text = "\n".join(each.partition("nobody asked")[0] for each in records if "the cause" in each)
    (operator.folder / "explained.txt").write_text(text)
    return text


def test_a_wrong_record_stops_it_in_the_first_batch_of_hypervisors(cloud, scene, operator, repair):
    """The hand-back begins before the control plane. Customers change the network and storage during their batches."""
    victim, before = scene.vms["victim"], processes(cloud.hypervisors["hv2"])
    second = scene.vms["stop2"]
    cloud.database.execute(f"UPDATE nova.instances SET vm_state = 'stopped' WHERE uuid IN ('{victim}', '{second}')")

    def start_and_use():
        wait_for("the held hosts to be disabled", lambda: disabled(cloud) == {"hv1", "hv2", "ceph1"})
        cloud.start_control_plane()
        wait_for_watch(operator, "controller" if cloud.driver.name == "ovn" else "net1")
        if cloud.driver.name == "ovs":  # Its first heartbeat comes before it listens.
            cloud.wait_for_log(cloud.network, "neutron-dhcp-agent", "DHCP agent started", 0, times=2)
        cloud.api.call("DELETE", "network", f"/ports/{scene.spare}")
        scene.create_network("green", "203.0.113.0/28")
        wait_for_watch(operator, "ceph1")
        cloud.api.call("DELETE", "volumev3", f"/volumes/{scene.volumes['junk']}")
        wait_for_batch(operator, "hv1")
        scene.create_volume("fresh")

    with pytest.raises(CommandFailed, match=f"hv1: vm {victim}: power running -> stopped"):
        operator.hand_back("--watch=20", repair=repair, meanwhile=start_and_use)
    assert victim not in explained(operator)
    assert {path.name for path in (operator.folder / "handback").iterdir()} == {"export", "changes.jsonl", "customers"}
    assert processes(cloud.hypervisors["hv2"]) == before and disabled(cloud) == {"hv1", "hv2"}
    cloud.database.execute(
        f"UPDATE nova.instances SET task_state = NULL WHERE uuid = '{victim}';"
        f"UPDATE nova.instances SET vm_state = 'active' WHERE uuid = '{second}'"
    )


def test_a_watched_host_takes_no_build_and_one_that_has_changed_stays_held(cloud, scene, operator, repair):
    hv2, sleeper = cloud.hypervisors["hv2"], scene.vms["sleeper"]
    hv2.run("virsh", "start", sleeper)
    wait_for("its start to be seen", lambda: operator.ask("get", "vm", sleeper)["fields"]["power"] == "running")

    def use():
        wait_for_batch(operator, "hv1")
        cloud.controller.stop("stand-in")
        wait_until_up(cloud, "hv1")
        scene.request_boot("early")
        scene.wait_for_server("early", "ERROR")
        assert "No valid host" in scene.server("early")["fault"]["message"]
        together(lambda: scene.act("stop1", "os-stop", None, "SHUTOFF"), lambda: scene.delete("delete1"))
        assert operator.progress().batch == ["hv1"]
        answer_for_neutron(cloud)

    answer_for_neutron(cloud)
    others = {node.name for node, _ in cloud.daemons} - {"hv1"}
    answer = operator.hand_back(*BY_STAND_IN, "--again", "--stay", repair=repair, without=others, meanwhile=use)
    # The first change is the one named, and libvirt starts every guest paused.
    assert list(answer["left"]) == ["hv2"]
    assert any(f"vm {sleeper}: power stopped -> {seen}" in answer["left"]["hv2"] for seen in ("paused", "running"))
    assert sleeper in processes(hv2) and disabled(cloud) == {"hv2"}
    scene.boot("first")  # At once.
    hv2.run("virsh", "destroy", sleeper)
    wait_for("its end to be seen", lambda: operator.ask("get", "vm", sleeper)["fields"]["power"] == "stopped")


def test_it_passes_while_customers_create_stop_and_delete_servers(cloud, scene, operator, repair):
    def use():
        wait_for_batch(operator, "hv2")
        cloud.controller.stop("stand-in")
        wait_until_up(cloud, "hv2")
        group = cloud.api.get("network", f"/ports?device_id={scene.vms['first']}")[0]["security_groups"][0]
        rule = {"security_group_id": group, "direction": "ingress", "protocol": "icmp"}
        cloud.api.post("network", "/security-group-rules", {"security_group_rule": rule})
        together(
            lambda: (scene.boot("second"), scene.delete("first")),
            lambda: (scene.attach("data", "stop2"), scene.act("stop2", "os-stop", None, "SHUTOFF")),
            lambda: scene.delete("delete2"),
            lambda: scene.act("sleeper", "os-start", None),
        )
        assert operator.progress().batch == ["hv2"]
        answer_for_neutron(cloud)

    others = {node.name for node, _ in cloud.daemons} - {"hv2"}
    assert operator.hand_back(*BY_STAND_IN, repair=repair, without=others, meanwhile=use)["left"] == {}
    assert all(scene.vms[name] in explained(operator) for name in ("stop1", "delete1", "stop2", "delete2", "sleeper"))
    assert scene.vms["second"] in processes(cloud.hypervisors["hv1"])
    assert services(cloud) == scene.services and operator.ask("status")["phase"] == "standby"
