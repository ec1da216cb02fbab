"""Host a is retired in copies from before the rebuild. See journal/bugs/retirement-before-the-rebuild.md."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import SUBNET, decide, provision, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

IP = "10.1.0.9"


@pytest.mark.parametrize("reached", ["", "b"])
def test_no_address_is_given_twice(tmp_path, reached):
    """The lost rebuild has `reached` these besides a. Cables prove the list whole, so the next needs no word."""
    with Cloud(tmp_path) as cloud:
        off = [host for host in ("b", "c", "sw") if host != reached]

        def switch_off_and_copy(data, kept):
            for host in cloud.running.keys() & set(off):
                cloud.kill(host)
            copy(data, kept)

        with setting_up():
            cloud.start(*cloud.replicas)
            cables = {"links": [row("links", "sw", host) for host in "abc"]}
            cloud.add_agents({host: ("hypervisor", {}) for host in "abc"} | {"sw": ("switch", cables)})
            write_tables(cloud.folder / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("standby", "--backup", "backup")
            until(lambda: cloud.hosts_are("covered"))
            cloud.silence("a")
            assert (said := decide(cloud, "retire", hosts=["a"])).get("count") == 1, said
            restart_the_store(cloud, switch_off_and_copy)

            cloud.start_agent("a")
            cloud.cli("rebuild")
            settle(cloud, 4 - len(off))
            assert decide(cloud, "readmit", hosts=["a"]).get("count") == 1
            assert decide(cloud, "attest", hosts=off).get("count") == len(off)
            cloud.cli("roster", "confirm")
            settle(cloud, 4 - len(off))
            first = provision(cloud, vm="", host="a", ip=IP)

            cloud.kill("a")  # Any VM runs on.
            restart_the_store(cloud, restore)
            for host in off:
                cloud.start_agent(host)
            until(lambda: cloud.read(0, "status")["hosts"].get("covered") == 3)
            cloud.cli("rebuild")
            settle(cloud, 3)
            answer = provision(cloud, vm="", host="b", ip=IP)
        holders = [host for host in "ab" if cloud.tables(host).get("ips")]
        assert holders == ["a" if reached else "b"], (first, answer)
        assert [first["outcome"], answer["outcome"]] == (["created", "refused"] if reached else ["refused", "created"])
