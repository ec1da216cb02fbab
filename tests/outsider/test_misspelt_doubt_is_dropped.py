"""A hypervisor's script can no longer list its VMs, and says so in its `hosts` row."""

import pytest

from tests.outsider.small_cloud import SUBNET, guest, in_backup, provision, rebuilt, roll_call, setting_up, state


@pytest.mark.parametrize("word", ["vms ports", "vms,ports", True])
def test_its_doubt_counts_or_makes_it_blind(tmp_path, word):
    machines = {"a": ("hypervisor", {"hosts": [{"unsure": "vms"}], "vms": []}), "b": ("hypervisor", {"vms": []})}
    with rebuilt(tmp_path, machines, in_backup(guest("old", "a", "10.1.0.5")) | {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            with cloud.editing("a") as tables:
                tables["hosts"] = [{"unsure": word, "unsure_why": "its manager does not answer"}]
            roll_call(cloud)
            answers = state(cloud, "vm", "old"), provision(cloud, ip="10.1.0.9", host="b")["outcome"]
        assert answers == ("unknown", "refused")
