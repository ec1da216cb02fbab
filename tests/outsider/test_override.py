"""`rollcall override` on real replicas, under load."""

import shutil

import pytest

from tests.outsider.cloud import LATER, Cloud, Load, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import request_id

SUBNETS = [row("subnets", "wide", "n", "10.1.0.0/16", "", "")]


def rebuilt(cloud):
    cloud.start(*cloud.replicas)
    cloud.add_agents({host: ("hypervisor", {}) for host in "ab"})
    cloud.rebuild({"subnets": SUBNETS})


def override(cloud, replica, codes=(0,)):
    config = cloud.site / f"replica-{replica}/server.toml"
    return cloud.cli("override", "--config", config, "--accept-data-loss", codes=codes)


def awaits_an_override(cloud, replica, unheard):
    words = cloud.get(replica, "status")[1].get("replica", {}).get("waiting_for", "")
    return "rollcall override" in words and ("cannot be heard" in words) == unheard


def makes_nothing(answer):
    """Both answers are final."""
    code = (answer["problem"] or {}).get("code")
    return answer["outcome"] == "refused" or code == "vm-may-exist"


def still_granted(cloud, load, replica):
    granted = [(wish, answer) for wish, answer in load.provisions if answer.get("outcome") == "created"]
    return all(cloud.write(replica, "provision", **wish) | LATER == answer | LATER for wish, answer in granted)


@pytest.mark.parametrize(
    ("replicas", "on"),
    [(3, 0), *(pytest.param(*each, marks=slow) for each in [(3, 1), (5, 0), (5, 1)])],
)
def test_an_override_that_names_every_replica_loses_nothing_that_a_disk_holds(tmp_path, replicas, on):
    """Replica 0 lags, the last has the only whole log, and the others have lost their disks."""
    with Cloud(tmp_path, replicas) as cloud:
        rebuilt(cloud)
        with Load(cloud, [("wide", "10.1")]) as load:
            override(cloud, on, codes=(2,))
            assert "has a quorum" in cloud.log("cli")
            cloud.kill(0)
            load.goes_on()
            for number in cloud.replicas[1:-1]:
                cloud.kill(number)
                shutil.rmtree(cloud.site / f"replica-{number}/data")
            cloud.kill(whole := replicas - 1)
            cloud.start(*cloud.replicas)
            until(lambda: awaits_an_override(cloud, on, unheard=False))
            override(cloud, on)
            cloud.ready()
            assert cloud.read(0, "status")["phase"] == "rolled-back"
            cloud.advance()
            load.goes_on()
        load.judge()
        assert still_granted(cloud, load, 0) and still_granted(cloud, load, whole)
        assert not cloud.tracebacks()


@slow
def test_after_an_override_that_loses_history_no_address_is_given_twice(tmp_path):
    with Cloud(tmp_path) as cloud:
        rebuilt(cloud)
        cloud.kill(0)
        with Load(cloud, [("wide", "10.1")]) as load:
            load.goes_on()
        for number in (1, 2):
            cloud.kill(number)
        shutil.rmtree(cloud.site / "replica-1/data")
        cloud.start(0, 1)
        until(lambda: "empty disk" in str(cloud.get(0, "status")[1]) and awaits_an_override(cloud, 0, unheard=True))
        override(cloud, 0)
        cloud.ready(0)
        wishes = [
            {"request": request_id(cloud), "vm": f"v{n}", "vcpus": 1, "ram_mb": 1, "subnet": "wide", "ip": grant["ip"]}
            for n, grant in enumerate(load.granted)
        ]
        assert makes_nothing(cloud.write(0, "provision", **wishes[0]))
        until(lambda: cloud.read(0, "status")["phase"] == "rolled-back")
        cloud.start(2)
        cloud.advance()
        cloud.ready()
        assert all(makes_nothing(cloud.write(2, "provision", **wish)) for wish in wishes)
        until(lambda: cloud.hosts_are("covered"))
        again = [wish | {"request": request_id(cloud)} for wish in wishes]
        assert {cloud.write(2, "provision", **wish)["outcome"] for wish in again} == {"refused"}
        assert "live" not in {cloud.read(2, "read", kind="vm", id=wish["vm"])["state"] for wish in wishes}
        assert {cloud.read(2, "read", kind="vm", id=grant["vm"])["state"] for grant in load.granted} == {"live"}
        load.judge()
