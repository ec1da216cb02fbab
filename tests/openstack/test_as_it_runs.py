"""A VM's image, and the order of its cards and volumes. tests/real/cloud shows what nova makes of them."""

import hashlib
import json

from tests.openstack.samples import locked
from tests.openstack.test_understood import OTHER, statements

THIRD = "33333333-3333-4333-8333-333333333333"


def rest_on(export, name, base, **changes):
    """Its root disk rests on that image's file, or on none."""
    row = export.one("vms", name=name)
    root, *rest = json.loads(row["disks"])
    root["base"] = base and hashlib.sha1(base.encode()).hexdigest()
    export.change("vms", {"name": name}, disks=json.dumps([root, *rest]), **changes)
    return row["vm"]


def test_the_image_is_the_one_that_the_disk_rests_on(complete, repair):
    usual = complete.one("vms", name="steady")["image"]
    rebuilt, unshelved = rest_on(complete, "steady", OTHER, image=OTHER), rest_on(complete, "mover", usual, image=THIRD)
    newer, both = rest_on(complete, "pioneer", usual, image=THIRD), rest_on(complete, "holder", OTHER, image=THIRD)
    script, report = repair(complete)
    for vm in (rebuilt, both):
        assert statements(script, vm, f"`image_ref` = '{OTHER}'") and statements(script, vm, "`request_specs`", OTHER)
        assert statements(script, vm, f"'image_base_image_ref', '{OTHER}'")
    assert statements(script, newer, "INTO `nova`.`instances`", usual) and not statements(script, THIRD)
    assert statements(script, newer, "'image_disk_format', 'raw'")
    assert not {rebuilt, unshelved, newer, both} & locked(report)


def test_a_vm_whose_disk_may_rest_on_another_image_is_locked(complete, repair):
    older, newer = rest_on(complete, "steady", THIRD, image=OTHER), rest_on(complete, "pioneer", THIRD, image=OTHER)
    flat, unchanged = rest_on(complete, "mover", "", image=OTHER), rest_on(complete, "traveller", THIRD)
    script, report = repair(complete)
    doubted = {older, newer}
    assert locked(report) & {*doubted, flat, unchanged} == doubted and not statements(script, "`image_ref` =")
    assert all(statements(script, vm, "`vm_state` = 'error'") for vm in doubted)


def test_scsi_volumes_go_by_their_units(complete, repair):
    vm = complete.vm("mover")
    volumes = [complete.one("attachments", vm=vm)["volume"], THIRD, OTHER]
    places = zip(volumes, ("sdd", "sdaa", "sdb"), ("9", "2", "10"), strict=True)
    disks = [{"volume": v, "device": name, "bus": "scsi", "unit": unit} for v, name, unit in places]
    complete.change("vms", {"vm": vm}, scsi_model="virtio-scsi", disks=json.dumps(disks))
    order = "', '".join(volumes[n] for n in (1, 0, 2))
    assert statements(repair(complete)[0], vm, f"FIELD(`volume_id`, '{order}')")


def test_a_card_that_stands_before_the_dumps_gets_the_first_row(complete, repair):
    old = complete.one("ports", vm=complete.vm("steady"))
    complete.change("ports", {"port": old["port"]}, index="1")
    complete.add("ports", **old | {"port": OTHER, "mac": "fa:16:3e:00:00:01", "index": "0"})
    complete.isolate("@unrestored")
    (statement,) = statements(repair(complete)[0], "FIELD(")
    assert f"FIELD(`uuid`, '{OTHER}', '{old['port']}')" in statement
