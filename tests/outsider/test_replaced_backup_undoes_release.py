"""docs/backups.md: when a backup is replaced, "your decisions" stay."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import row, write_tables

pytestmark = slow


@pytest.mark.parametrize("replaced", [True, False])
def test_a_released_address_stays_free(tmp_path, replaced):
    backup = {
        "subnets": [row("subnets", "s", "n", "10.1.0.0/24", "", "")],
        "ips": [row("ips", "s", "10.1.0.3", "gone", "", "false")],
    }
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        cloud.rebuild(backup)
        cloud.cli("release", "--subnet", "s", "10.1.0.3")
        write_tables(
            tmp_path / "other", backup | {"hosts": cloud.hosts, "volumes": [row("volumes", "x", "", 1, "", "")]}
        )
        cloud.cli("rebuild", "--replace-backup", "--backup", "other" if replaced else "backup")
        cloud.cli("call")
        assert cloud.read(0, "read", kind="ip", id="10.1.0.3", within="s")["state"] == "absent"
