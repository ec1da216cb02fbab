"""What an operator decided under a release still has its effect, and not only its audit record."""

import pytest

from tests.outsider.cloud import Cloud, slow, until, with_new_fields
from tests.outsider.estate import random_id
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import SUBNETS, WISH, beside_a_scrapped_host, old, upgrade, vm_on  # noqa: F401

pytestmark = slow


@pytest.mark.parametrize("old", ["0.1.0", "0.2.0"], indirect=True)
def test_a_released_address_of_a_sealed_subnet_is_given_out(tmp_path, old):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        beside_a_scrapped_host(cloud, old)
        cloud.cli("release", "--subnet", "s2", "10.2.0.9", source=old)
        cloud.cli("seal", "s2", source=old)
        upgrade(cloud)
        wish = WISH | {"request": request_id(cloud), "vm": random_id("new"), "ip": "10.2.0.9"}
        early = cloud.write(0, "provision", **wish | {"request": request_id(cloud), "vm": random_id("early")})
        assert "since every replica was restarted" in str(early)  # The folder may be an old copy.
        cloud.cli("attest", "--host", "scrapped")
        granted = cloud.write(0, "provision", **wish)
        assert (granted["outcome"], granted["proof"]) == ("created", "sealed")


@pytest.mark.parametrize("old", ["0.2.0"], indirect=True)
def test_an_address_that_the_release_freed_after_a_retirement_stays_granted(tmp_path, old):  # noqa: F811
    """Releases differ on whether a VM that migrated to a host that was then retired is still moving.

    0.2.0 takes a departure that is told again for a new one.
    """
    with Cloud(tmp_path, source=old) as cloud:
        cloud.start(*cloud.replicas, source=old)
        cloud.add_agents({"a": ("hypervisor", vm_on("a", 5)), "b": ("hypervisor", {})}, source=old, tells_once=True)
        cloud.rebuild({"subnets": SUBNETS[:1]}, source=old)
        with cloud.editing("b") as tables:
            tables.update(vm_on("b", 5))
        cloud.cli("call", source=old)
        cloud.kill("b")
        with cloud.editing("a") as tables:
            tables.clear()
            tables["changes"] = [{"remove": vm_on("a", 5), "why": "migrated"}]
        until(lambda: cloud.read(0, "status")["rows"]["vms"] == 1)
        for command in ("call", "retire --host b", "call", "release --subnet wide 10.1.0.5"):
            cloud.cli(*command.split(), source=old)
        wish = WISH | {"subnet": "wide", "ip": "10.1.0.5"}
        granted = cloud.write(0, "provision", **wish)
        assert granted["outcome"] == "created"
        upgrade(cloud)
        assert cloud.write(0, "provision", **wish) == with_new_fields(wish, granted)
