"""A confirmed roster stays when the backup is replaced, even if 0.3.0 confirmed it."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import random_id, row, write_tables
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow


@latest
@pytest.mark.parametrize("upgraded", [True, False])
def test_a_dark_host_on_the_confirmed_list_is_still_waited_for(tmp_path, old, upgraded):  # noqa: F811
    source, subnets = old if upgraded else None, [row("subnets", "s", "n", "10.1.0.0/24", "", "")]
    with Cloud(tmp_path, source=source) as cloud:
        cloud.start(*cloud.replicas, source=source)
        cloud.add_agents({"a": ("hypervisor", {})}, source=source)
        dark = row("hosts", "dark", "hypervisor", "r1", 8, 8192)
        write_tables(tmp_path / "backup", {"hosts": [*cloud.hosts, dark], "subnets": subnets})
        write_tables(tmp_path / "other", {"subnets": subnets})
        cloud.ready()
        wait(lambda: cloud.hosts_are("connected"))
        cloud.cli("rebuild", "--backup", "backup", source=source)
        cloud.cli("roster", "confirm", source=source)  # "Confirmed the list of 2 hosts"
        stop(cloud)
        cloud.start(*cloud.replicas)
        cloud.start_agent("a")
        cloud.ready()
        wait(lambda: cloud.hosts_are("covered"))
        cloud.cli("rebuild", "--replace-backup", "--backup", "other")
        wish = {
            "request": request_id(cloud),
            "vm": random_id("new"),
            "vcpus": 1,
            "ram_mb": 1,
            "subnet": "s",
            "ip": "10.1.0.3",
        }
        outcome = cloud.write(0, "provision", **wish)["outcome"]
        scope = cloud.read(0, "read", kind="scope", id="cloud")["state"]
        assert (outcome, scope == "complete") == ("refused", False)
