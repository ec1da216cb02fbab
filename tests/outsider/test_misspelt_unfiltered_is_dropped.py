"""A hypervisor's script says that guests on network `n` may use addresses that it does not report."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, setting_up


@pytest.mark.parametrize("word", ["n m", "n,m", True])
def test_its_doubt_counts_or_makes_it_blind(tmp_path, word):
    machines = {"a": ("hypervisor", {"vms": []}), "b": ("hypervisor", {"vms": []})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            with cloud.editing("a") as tables:
                tables["hosts"] = [{"unfiltered": word}]

            def has_told():
                host = cloud.get(0, "read", kind="host", id="a")[1]
                return "unfiltered" in host.get("fields", ()) or host.get("state", "covered") != "covered"

            until(has_told)
            outcome = provision(cloud, host="b")["outcome"]
        assert outcome == "refused"
