"""A VM that the dump has as shelved was unshelved, used, and shelved again."""

# Clouds: 2025.1-ovs

import pytest

from tests.open_bugs import bug
from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import Scene
from tests.real.cloud.test_between_repairs import repair
from tests.real.lab.openstack import together


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    scene = Scene(cloud)

    def shelve(vm):
        scene.act(vm, "shelve", None, "SHELVED_OFFLOADED")

    with setting_up():
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue = scene.create_network("blue", "198.51.100.0/26")
        together(*(lambda vm=vm: (scene.boot(vm, "hv1"), shelve(vm)) for vm in ("once", "twice")))
        cloud.database.dump(scene.dump, *cloud.lost_databases)
        scene.act("twice", "unshelve", None)
        shelve("twice")
        cloud.lose_databases()
        operator.install(scene.dump)
        operator.rebuild(scene.dump)
        repair(cloud, operator, "repair", scene.dump)
    return scene


@pytest.mark.parametrize("shelved", ["once", bug("twice", "shelved-again-loses-its-disk")])
def test_its_record_names_its_disk_or_the_report_warns(cloud, operator, repaired, shelved):
    vm = repaired.vms[shelved]
    note = f"FROM nova.instance_system_metadata WHERE instance_uuid = '{vm}' AND `key` = 'shelved_image_id'"
    ((image,),) = cloud.database.rows("value", note)
    is_there = image in {each["id"] for each in cloud.api.get("image", "/images")["images"]}
    assert is_there or vm in (operator.folder / "repair/report.txt").read_text()
