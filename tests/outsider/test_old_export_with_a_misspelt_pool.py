"""0.3.0 kept `allocation_pools` as plain text and exported it so. Its export must be read as its backup is."""

import pytest

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, roll_call, setting_up

POOLS = {"spaces": "10.1.0.20 - 10.1.0.99", "json": '[{"start": "10.1.0.20", "end": "10.1.0.99"}]'}
ADDED = {"state": "reserved", "reason": "", "source": "backup", "report": "", "from_backup": "", "proof": "roll-call"}


@pytest.mark.parametrize("case", POOLS)
def test_the_pool_is_read(tmp_path, case):
    """The file is the subnets.csv that 0.3.0 exports."""
    subnet = SUBNET | ({} if CONTROL else ADDED) | {"allocation_pools": POOLS[case]}
    with setting_up(), Cloud(tmp_path) as cloud:
        write_tables(tmp_path / "backup", {"subnets": [subnet]})
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        cloud.cli("rebuild", "--backup", "backup/subnets.csv", "--unchecked", *ORDER[2:])
        roll_call(cloud)
        outcomes = [provision(cloud)["outcome"] for _ in range(3)]
    assert outcomes == ["created"] * 3
