"""Host a is attested as off in the copies. It comes back while every witness is off, and is asked for a VM."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, decide, provision, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

IP = "10.1.0.9"


@pytest.mark.parametrize("witnesses", ["up", "retired"])
def test_no_address_is_given_twice(tmp_path, witnesses):
    with Cloud(tmp_path) as cloud:
        off = "bc" if witnesses == "retired" else ""

        def switch_off_and_copy(data, kept):
            for host in cloud.running.keys() & set(off):
                cloud.kill(host)
            copy(data, kept)

        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {}) for host in "abc"})
            cloud.rebuild({"subnets": [SUBNET]})
            cloud.silence("a")
            assert decide(cloud, "attest", hosts=["a"]).get("count") == 1
            settle(cloud, 2)
            restart_the_store(cloud, switch_off_and_copy)

            cloud.start_agent("a")
            assert decide(cloud, "readmit", hosts=["a"]).get("count") == 1
            if off:
                assert (said := decide(cloud, "retire", hosts=list(off))).get("count") == 2, said
            cloud.cli("roster", "confirm")
            settle(cloud, 3 - len(off))
            first = provision(cloud, vm="", host="a", ip=IP)

            cloud.kill("a")  # Any VM runs on.
            restart_the_store(cloud, restore)
            for host in off:
                cloud.start_agent(host)
            until(
                lambda: (now := cloud.read(0, "status"))["hosts"].get("covered") == 2 or now["phase"] == "rolled-back"
            )
            cloud.advance()
            settle(cloud, 2)
            answer = provision(cloud, vm="", host="b", ip=IP)
        holders = [host for host in "ab" if cloud.tables(host).get("ips")]
        assert holders == ["b" if off else "a"], (first, answer)
        assert [first["outcome"], answer["outcome"]] == (["refused", "created"] if off else ["created", "refused"])
