"""An export may be the only backup, so it must keep what the store knew."""

import shutil

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import read_table
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, provision, rebuilt, setting_up

GATEWAY, POOL = {"gateway_ip": "10.1.0.1"}, {"allocation_pools": "10.1.0.100-10.1.0.110"}
# What the backup and the agents a and b say of the subnet, with the trigger and without.
SOURCES = {
    "gateway-of-the-backup": ((GATEWAY, {"gateway_ip": "10.1.0.254"}, None), (GATEWAY, {}, None)),
    "gateway-of-one-agent": (({}, {}, GATEWAY), ({}, None, GATEWAY)),
    "pool-of-one-agent": (({}, {}, POOL), ({}, None, POOL)),
}


def hypervisor(says):
    return "hypervisor", {"subnets": [] if says is None else [SUBNET | says]}


@pytest.mark.parametrize("case", SOURCES)
def test_what_one_store_never_gives_out_the_next_does_not(tmp_path, case):
    backup, a, b = SOURCES[case][CONTROL]
    for name in ("first", "next"):
        (tmp_path / name).mkdir()
    machines = {"a": hypervisor(a), "b": hypervisor(b)}
    with setting_up(), rebuilt(tmp_path / "first", machines, {"subnets": [SUBNET | backup]}) as cloud:
        assert provision(cloud, ip="10.1.0.1")["outcome"] == "refused"
        cloud.cli("export", "--out", tmp_path / "export")
    with Cloud(tmp_path / "next") as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": hypervisor(a), "b": hypervisor(None)})  # b no longer has an address there.
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", tmp_path / "export", "--roster", "roster/hosts.csv")
        assert provision(cloud, ip="10.1.0.1")["outcome"] == "refused"


def test_a_store_that_was_rolled_back_does_not_replace_a_newer_export(tmp_path):
    """Its log grows again, and so passes the export's index."""
    with rebuilt(tmp_path, {"a": hypervisor({})}, {"subnets": [SUBNET]}) as cloud:
        folders = [cloud.site / f"replica-{number}/data/log" for number in cloud.replicas]

        def restart(change):
            for number in cloud.replicas:
                cloud.kill(number)
            for folder in folders:
                change(folder, folder.parents[1] / "copy")
            cloud.start(*cloud.replicas)
            cloud.ready()

        def restore(folder, copy):
            shutil.rmtree(folder)
            copy.rename(folder)

        with setting_up():
            restart(shutil.copytree)
            until(lambda: cloud.hosts_are("covered"))
            cloud.cli("subnet", "add", "added", "--network", "m", "--cidr", "10.2.0.0/24")
            made = provision(cloud, subnet="added")
            assert made["outcome"] == "created"
            cloud.cli("export", "--out", "export")
            index = cloud.read(0, "status")["index"]
            if not CONTROL:
                restart(restore)
                until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            until(lambda: decide(cloud, "rollcall") and cloud.get(0, "status")[1].get("index", 0) > index)
            cloud.cli("export", "--out", "export", codes=(0, 3))
        assert made["vm"] in [cells["vm"] for cells in read_table(tmp_path / "export/vms.csv")]
        assert "added" in [cells["subnet"] for cells in read_table(tmp_path / "export/subnets.csv")]
