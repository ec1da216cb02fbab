"""0.2.0 changed what `retire` does to a migration, and nothing in a log says which of the two wrote it."""

from random import Random

import pytest

from tests.outsider.cloud import slow, until, with_new_fields
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import setting_up
from tests.outsider.test_upgrade import SUBNETS, old, padded, snapshots, stop, vm_on  # noqa: F401
from tests.outsider.test_upgrade_splits_a_stay import Telling

pytestmark = slow
BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/first-release-replayed.md")


def migrating(host, way):
    return vm_on(host, 5) | {"vms": [row("vms", "v5", host, "", "p", 1, 1, f"migrating-{way}")]}


def release_after_the_loss(cloud, old):  # noqa: F811
    """Of a migration's destination."""
    cloud.begin({"a": migrating("a", "out"), "b": migrating("b", "in")}, old)
    cloud.settle(old)
    cloud.kill("b")
    until(lambda: cloud.read(0, "status")["hosts"].get("silent"))
    with cloud.editing("a") as tables:
        tables.clear()
        tables["changes"] = [{"remove": migrating("a", "out"), "why": "migrated"}]
    cloud.settle(old)
    cloud.cli("retire", "--host", "b", source=old)
    cloud.settle(old)
    if cloud.read(0, "read", kind="vm", id="v5")["reason"] == "moving":
        cloud.cli("abandon", "v5", source=old)
    cloud.cli("release", "--subnet", "wide", "10.1.0.5", source=old)


def upgrade(cloud):
    stop(cloud)
    cloud.start(*cloud.replicas)
    cloud.start_agent("a")
    cloud.ready()
    until(lambda: cloud.read(0, "status")["hosts"].get("covered"))


def decisions(cloud):
    return cloud.read(0, "audit", kind="decision")


@pytest.mark.parametrize("old", ["0.1.0", "0.2.0"], indirect=True)
def test_a_release_after_the_loss_of_a_migrations_destination_stands(tmp_path, old):  # noqa: F811
    wish = {"request": "r", "vm": random_id("new"), "vcpus": 1, "ram_mb": 1, "subnet": "wide", "ip": "10.1.0.5"}
    with Telling(tmp_path, source=old) as cloud:
        with setting_up():
            release_after_the_loss(cloud, old)
            granted = cloud.write(0, "provision", **wish)
            assert granted["outcome"] == "created"
            before = decisions(cloud)
            upgrade(cloud)
        assert cloud.write(0, "provision", **wish) == with_new_fields(wish, granted)
        assert decisions(cloud) == before


@pytest.mark.parametrize("old", [pytest.param("0.1.0", marks=BUG), "0.2.0"], indirect=True)
def test_so_it_does_if_nothing_was_provisioned_since(tmp_path, old):  # noqa: F811
    with Telling(tmp_path, source=old) as cloud:
        with setting_up():
            release_after_the_loss(cloud, old)
            before = decisions(cloud)
            upgrade(cloud)
        assert decisions(cloud) == before


@pytest.mark.parametrize("old", ["0.1.0"], indirect=True)
def test_replicas_agree_although_only_some_have_that_release_in_a_snapshot(tmp_path, old):  # noqa: F811
    with Telling(tmp_path, source=old) as cloud:
        with setting_up():
            release_after_the_loss(cloud, old)
            (scratch := cloud.site / "replica-2/data/scratch").touch()  # So it can write no snapshot.
            with cloud.editing("a") as tables:
                tables["vms"] = padded(Random(1), "big", "a")
            until(lambda: snapshots(cloud, 0) and snapshots(cloud, 1))
            cloud.settle(old)
            stop(cloud)
            assert not snapshots(cloud, 2)
            scratch.unlink()
            upgrade(cloud)
        audits = [cloud.read(replica, "audit", kind="decision") for replica in cloud.replicas]
        assert audits == [audits[0]] * 3
