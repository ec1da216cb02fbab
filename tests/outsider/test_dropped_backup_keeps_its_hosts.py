"""docs/backups.md: when a backup is replaced, what only the old one named is forgotten."""

import pytest

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row, write_tables

pytestmark = slow


@pytest.mark.parametrize("at_once", [True, False])
def test_going_on_with_a_roster_and_no_backup(tmp_path, at_once):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        strangers = [row("hosts", f"other-{n}", "hypervisor", "r9", 8, 8192) for n in range(5)]
        write_tables(tmp_path / "wrong", {"hosts": strangers})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        cloud.cli("rebuild", "--backup", "wrong")
        if not at_once:
            cloud.cli("rebuild", "--replace-backup")
        cloud.cli("rebuild", "--replace-backup", "--roster", "roster/hosts.csv")
        hosts = [host["host"] for host in cloud.read(0, "hosts")]
        assert (hosts, cloud.read(0, "read", kind="scope", id="cloud")["state"]) == (["a"], "complete")
