"""A volume that names no project is reserved for another project's VM, which its builder then defines."""

import uuid

import pytest

from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, rebuilt, request_id, roll_call, setting_up


@pytest.mark.parametrize("owner", ["p", ""])
def test_a_reservation_stands_once_its_vm_is_defined(tmp_path, owner):
    old, volumes = guest("old", "a", "10.1.0.5", volume="v"), {"volumes": [VOLUME | {"project": owner}]}
    machines = {"a": ("hypervisor", old | {"attachments": []}), "st": ("storage", volumes | {"exports": []})}
    with rebuilt(tmp_path, machines, in_backup(old) | volumes | {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
            wish |= {"volume": "v", "project": "q", "volume_project": "p", "reserve": True}
            (port,) = cloud.write(0, "provision", **wish)["ports"]
            new = guest(wish["vm"], "a", port["ip"], volume="v")
            new["vms"][0] |= {"power": "stopped", "project": "q"}
            new["ports"][0] |= {"port": port["port"], "mac": port["mac"]}
            new["ips"][0]["port"] = port["port"]
            with cloud.editing("a") as tables:
                for table, rows in new.items():
                    tables[table] += rows
            roll_call(cloud)
        assert (answer := cloud.write(0, "provision", **wish))["outcome"] == "reserved", answer
