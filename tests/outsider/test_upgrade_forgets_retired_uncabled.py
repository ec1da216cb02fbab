"""Retiring a hypervisor that had no cable does not make its rack's list whole, even if 0.3.0 retired it."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import random_id, row, write_tables
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow


@latest
@pytest.mark.parametrize("upgraded", [True, False])
def test_a_list_of_cables_that_was_shown_to_be_partial_proves_nothing(tmp_path, old, upgraded):  # noqa: F811
    """The switch lists only `a`. `b` shows that it misses hosts, and so it may miss a dark one with 10.1.0.3."""
    source = old if upgraded else None
    machines = {
        "a": ("hypervisor", {}),
        "b": ("hypervisor", {}),
        "sw": ("switch", {"links": [row("links", "sw", "a")]}),
    }
    with Cloud(tmp_path, source=source) as cloud:
        cloud.start(*cloud.replicas, source=source)
        cloud.add_agents(machines, source=source)
        subnets = [row("subnets", "s", "n", "10.1.0.0/24", "r1", "")]
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": subnets})
        cloud.ready()
        wait(lambda: cloud.hosts_are("connected"))
        cloud.cli("rebuild", "--backup", "backup", source=source)
        cloud.kill("b")
        wait(lambda: cloud.read(0, "status")["hosts"].get("silent"))
        cloud.cli("retire", "--host", "b", source=source)
        stop(cloud)
        cloud.start(*cloud.replicas)
        for host in ("a", "sw"):
            cloud.start_agent(host)
        cloud.ready()
        wait(lambda: cloud.read(0, "status")["hosts"].get("covered") == 2)
        wish = {
            "request": request_id(cloud),
            "vm": random_id("new"),
            "vcpus": 1,
            "ram_mb": 1,
            "subnet": "s",
            "ip": "10.1.0.3",
        }
        answer = cloud.write(0, "provision", **wish)
        assert (cloud.read(0, "status")["hosts_whole"], answer["outcome"]) == (False, "refused"), answer
