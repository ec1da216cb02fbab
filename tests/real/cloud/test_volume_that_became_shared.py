"""A volume is retyped to multi-attach, before the dump or after it, and two VMs get it."""

# Clouds: 2025.1-ovs

import pytest

from tests.open_bugs import bug
from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import Scene, processes
from tests.real.cloud.test_between_repairs import repair
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together


def share(scene, volume):
    retype = {"os-retype": {"new_type": "multi"}}
    scene.api.post("volumev3", f"/volumes/{scene.volumes[volume]}/action", retype)
    wait_for("the retyping", lambda: scene.volume(volume)["multiattach"])
    scene.wait_for_volume(volume, "available")
    for vm in (volume, "partner"):
        scene.attach(volume, vm)


def resize(scene, vm, flavor):
    scene.request(vm, "resize", {"flavorRef": flavor})
    wait_for("the resize to end", lambda: scene.server(vm)["status"] in ("VERIFY_RESIZE", "ERROR"))


@pytest.fixture(scope="module")
def resized(cloud, operator):
    scene = Scene(cloud)
    with setting_up():
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue, large = scene.create_network("blue", "198.51.100.0/26"), scene.create_flavor("large", 96)
        multi = {"name": "multi", "extra_specs": {"multiattach": "<is> True"}}
        cloud.api.post("volumev3", "/types", {"volume_type": multi})
        hosts = {"before": "hv2", "after": "hv2", "partner": "hv1"}
        together(
            *(lambda vm=vm: scene.boot(vm, hosts[vm]) for vm in hosts),
            lambda: (scene.create_volume("before"), scene.create_volume("after")),
        )
        share(scene, "before")
        cloud.database.dump(scene.dump, *cloud.lost_databases)
        share(scene, "after")
        cloud.lose_databases()
        operator.install(scene.dump)
        operator.rebuild(scene.dump)
        repair(cloud, operator, "repair", scene.dump)
        free = [vm for vm in ("before", "after") if not scene.server(vm)["locked"]]
        together(*(lambda vm=vm: resize(scene, vm, large) for vm in free))
    return scene


@pytest.mark.parametrize("retyped", ["before", bug("after", "repair-makes-a-volume-multi-attach")])
def test_a_guest_that_shares_a_volume_runs_after_a_resize(cloud, resized, retyped):
    assert any(resized.vms[retyped] in processes(node) for node in cloud.hypervisors.values())
