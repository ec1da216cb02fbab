"""The signing key may stay on another machine, which is easy to miss in an upgrade."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import row
from tests.outsider.test_upgrade import latest, old  # noqa: F401
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow


@latest
@pytest.mark.parametrize("released", [True, False])
def test_a_plan_does_not_delete_the_last_copy_whoever_approves_it(tmp_path, old, released):  # noqa: F811
    machines = {host: ("hypervisor", {"vms": [row("vms", "v", host, "", "p", 1, 1, "running")]}) for host in "ab"}
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines)
        cloud.rebuild({})
        cloud.cli("resolve", "vm", "v", "--keep", "a")
        cloud.cli("approve", "plan.json", "--yes", source=old if released else None, codes=(0, 2))
        with cloud.editing("a") as tables:
            tables.clear()
        wait(lambda: cloud.read(0, "read", kind="vm", id="v")["state"] == "live")
        cloud.cli("apply", "plan.json", codes=(0, 1, 2, 3))
        assert cloud.tables("b")["vms"] and not cloud.acts(), "the last copy was stopped or deleted"
