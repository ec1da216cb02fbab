"""The backup keeps a printer's address back. The store's export is the next store's backup."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, roll_call, setting_up

PRINTER = "10.1.0.5"


@pytest.mark.parametrize("own", [{}, {"allocation_pools": "10.1.0.2-10.1.0.99"}])
def test_the_next_store_keeps_it_back_too(tmp_path_factory, own):
    reported = SUBNET | own
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [reported]})}
    backup = {"subnets": [SUBNET | {"kept_back": PRINTER}]}
    with setting_up(), rebuilt(tmp_path_factory.mktemp("first"), machines, backup) as first:
        assert provision(first, ip=PRINTER)["outcome"] == "refused"
        first.export(0)
    with Cloud(tmp_path_factory.mktemp("next")) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines)
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", first.folder / "export", "--roster", "roster/hosts.csv")
            roll_call(cloud)
            assert provision(cloud, ip="10.1.0.7")["outcome"] == "created"
        assert provision(cloud, ip=PRINTER)["outcome"] == "refused"
