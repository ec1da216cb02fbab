"""A standby is down while another store serves. It then takes over, beside the silent host of that store's VM."""

import shutil
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import provision, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle

MACHINES = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}


def begin_anew(data, kept):
    """Keeps the data, and puts back what `init` left. That becomes another store."""
    shutil.rmtree(kept, ignore_errors=True)
    data.rename(kept)
    copy(data.with_name("unused"), data)


def replace_the_store(cloud):
    restart_the_store(cloud, begin_anew)
    shutil.rmtree(cloud.folder / "backup")
    cloud.rebuild({"subnets": [SUBNET]})


@pytest.mark.parametrize("replaced_one_before", [False, True])
def test_a_uuid_that_another_store_gave_is_not_given_again(tmp_path, replaced_one_before):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            for data in cloud.site.glob("replica-*/data"):
                copy(data, data.with_name("unused"))
            cloud.start(*cloud.replicas)
            cloud.add_agents(MACHINES)
            cloud.rebuild({"subnets": [SUBNET]})
            if replaced_one_before:
                replace_the_store(cloud)
            roll_call(cloud)
            cloud.hand_back()

            replace_the_store(cloud)
            vm = str(uuid.uuid4())
            assert provision(cloud, vm=vm, host="b")["outcome"] == "created"
            cloud.kill("b")

            restart_the_store(cloud, restore)
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent") == 1)
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            settle(cloud, 2)
            second = provision(cloud, vm=vm, host="a")
        assert [host for host in "ab" if cloud.tables(host).get("vms")] == ["b"], second
