"""A pool may be one address, as the store reads it. A backup that has one must not be refused."""

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, roll_call, setting_up


def test_the_backup_is_read(tmp_path):
    pools = "10.1.0.20-10.1.0.29 10.1.0.40" + "-10.1.0.40" * CONTROL
    with Cloud(tmp_path) as cloud:
        with setting_up():
            write_tables(tmp_path / "backup", {"subnets": [SUBNET | {"allocation_pools": pools}]})
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {})})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            said = cloud.cli("rebuild", *ORDER, codes=(0, 2))
        assert "Settled" in said, cloud.log("cli")
        roll_call(cloud)
        assert [provision(cloud, ip=f"10.1.0.{last}")["outcome"] for last in (40, 41)] == ["created", "refused"]
