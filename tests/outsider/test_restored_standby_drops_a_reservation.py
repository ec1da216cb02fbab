"""A reservation is made in an incident. The store is then restored from a snapshot of the standby before it."""

import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, provision, request_id, roll_call, setting_up

IP = "10.1.0.9"


def restore(cloud, file):
    for number in cloud.replicas:
        cloud.kill(number)
    for number in cloud.replicas:
        config = cloud.site / f"replica-{number}/server.toml"
        cloud.cli("snapshot", "restore", file, "--config", config, "--accept-data-loss")
    cloud.start(*cloud.replicas)
    cloud.ready()


@pytest.mark.parametrize("nights", [1, 2])
def test_its_address_is_not_given_out_again(tmp_path, nights):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({f"a{cloud.port}": ("hypervisor", {})})
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            for _ in range(nights):
                for path in (tmp_path / "backup").iterdir():
                    path.touch()
                cloud.cli("standby", "--backup", "backup")
            cloud.cli("snapshot", "save", "last-night")
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
            until(lambda: cloud.write(0, "provision", ip=IP, reserve=True, **wish)["outcome"] == "reserved")
            restore(cloud, "last-night")
            until(lambda: cloud.hosts_are("covered"))
            reported = cloud.read(0, "status")["index"]
            roll_call(cloud)
            until(lambda: any(each["index"] > reported for each in cloud.read(0, "history")))
            roll_call(cloud)
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            rival = provision(cloud, ip=IP)
        assert rival["outcome"] == "refused", (rival, cloud.write(0, "provision", ip=IP, reserve=True, **wish))
