"""See journal/bugs/host-named-late-after-a-restore.md. In the controls, the host is named before the store settles."""

import json
import shutil

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, guest, roll_call, same_request, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

FULL = guest("old", "a", "10.1.0.200") | {"vms": [row("vms", "old", "a", "old", "p", 100_000, 1, "running")]}
CABLES = {"links": [row("links", "sw", "a")]}
MACHINES = {"a": ("hypervisor", FULL), "new": ("hypervisor", {}), "sw": ("switch", CABLES)}


def lose_a_new_host_and_its_vm(cloud):
    """The host is put in after the copy was made, gets the VM, and is switched off. The other then has room."""
    cloud.add_agents(MACHINES)
    cloud.kill("new")
    cloud.hosts = [cells for cells in cloud.hosts if cells["host"] != "new"]
    shutil.rmtree(cloud.folder / "roster")
    write_tables(cloud.folder / "roster", {"hosts": cloud.hosts})
    cloud.start(*cloud.replicas)
    cloud.rebuild({"subnets": [SUBNET]})
    restart_the_store(cloud, copy)
    with cloud.editing("sw") as tables:
        tables["links"].append(row("links", "sw", "new"))
    cloud.start_agent("new")
    settle(cloud, 3)
    first = json.loads(cloud.cli(*same_request(cloud)))
    assert first["host"] == "new"
    cloud.kill("new")
    with cloud.editing("a") as tables:
        tables["vms"][0]["vcpus"] = "1"
    return first


@pytest.mark.parametrize("is_attested", [False, True])
def test_a_repeat_is_neither_refused_nor_made_again_if_the_switch_was_silent_at_the_advance(tmp_path, is_attested):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            first = lose_a_new_host_and_its_vm(cloud)
            if not CONTROL:
                cloud.kill("sw")
            restart_the_store(cloud, restore)
            until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            until(lambda: cloud.get(0, "status")[1].get("phase") == "settled")
            roll_call(cloud)
            if not CONTROL:
                cloud.start_agent("sw")
            settle(cloud, 2)
            assert cloud.read(0, "status")["hosts"]["silent"] == 1
            if is_attested:
                until(lambda: decide(cloud, "attest", hosts=["new"]).get("count"))
                roll_call(cloud)
            second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
        made = [host for host in ("a", "new") if first["vm"] in json.dumps(cloud.tables(host))]
        assert made == ["new"] and second["outcome"] != "refused", json.dumps([first, second])
