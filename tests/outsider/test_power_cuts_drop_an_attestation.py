"""Host a is attested as off. No history is lost, and every agent that was in service comes back with its memory."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import SUBNET, decide, provision, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import restart_the_store, settle


def cut_the_power(cloud):
    restart_the_store(cloud, lambda *_: None)


def rebuild_with_no_roster(cloud, hosts):
    switch = ("switch", {"links": [row("links", "sw", host) for host in hosts]})
    cloud.start(*cloud.replicas)
    cloud.add_agents({host: ("hypervisor", {}) for host in hosts} | {"sw": switch})
    write_tables(cloud.folder / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
    cloud.ready()
    until(lambda: cloud.hosts_are("connected"))
    cloud.cli("rebuild", "--backup", "backup")


@pytest.mark.parametrize("cuts", [1, 2])
def test_a_host_is_late_after_a_power_cut(tmp_path, cuts):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            rebuild_with_no_roster(cloud, "abc")
            cloud.silence("a")
            assert decide(cloud, "attest", hosts=["a"]).get("count") == 1
            settle(cloud, 3)
            assert provision(cloud, vm="", host="b")["outcome"] == "created"
            restart_the_store(cloud, lambda *_: "c" in cloud.running and cloud.kill("c"))
            settle(cloud, 2)
            for _ in range(cuts - 1):
                cut_the_power(cloud)
            cloud.start_agent("c")
            settle(cloud, 3)
            answer = provision(cloud, vm="", host="b")
        assert answer["outcome"] == "created", str(answer)


@pytest.mark.parametrize("hosts", ["abc", "ab"])
def test_no_host_is_late(tmp_path, hosts):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {}) for host in hosts})
            cloud.rebuild({"subnets": [SUBNET]})
            cloud.silence("a")
            assert decide(cloud, "attest", hosts=["a"]).get("count") == 1
            settle(cloud, len(hosts) - 1)
            assert provision(cloud, vm="", host="b")["outcome"] == "created"
            cut_the_power(cloud)
            settle(cloud, len(hosts) - 1)
            answer = provision(cloud, vm="", host="b")
        assert answer["outcome"] == "created", str(answer)
