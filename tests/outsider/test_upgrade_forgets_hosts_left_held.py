"""A hand-back leaves a host out. The standby takes a snapshot, and is upgraded from 0.5.0."""

from random import Random

import pytest

from tests.outsider import released
from tests.outsider.cloud import until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, setting_up
from tests.outsider.test_upgrade import padded, snapshots, stop


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_host_that_was_left_is_still_named(tmp_path, tmp_path_factory, upgraded):
    build = released.build(tmp_path_factory.mktemp("build")) if upgraded else None
    with released.Installed(tmp_path, build) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(dict.fromkeys("ab", ("hypervisor", {})))
            cloud.kill("b")
            both, cloud.hosts = cloud.hosts, cloud.hosts[:1]
            cloud.rebuild({"subnets": [SUBNET]})
            said = cloud.cli("handback", "--no-compare", "--watch", 0) if upgraded else cloud.hand_back()
            assert "Left for later: b" in said
            write_tables(tmp_path / "night", {"hosts": both, "subnets": [SUBNET], "vms": padded(Random(1), "v", "a")})
            cloud.cli("standby", "--backup", "night", "--trust-backup")
            until(lambda: all(snapshots(cloud, number) for number in cloud.replicas))
            stop(cloud)
            cloud.installed, cloud.hosts = None, both
            cloud.start(*cloud.replicas)
            for host in "ab":
                cloud.start_agent(host)
            cloud.ready()
            until(lambda: cloud.hosts_are("reported", "covered"))
            queue = cloud.cli("queue", "--json")
        assert (list(cloud.read(0, "handback")["left"]), "rollcall handback" in queue) == (["b"], True)
