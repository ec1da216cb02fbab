"""See journal/bugs/own-poorer-export-replaces.md."""

import pytest

from tests.outsider.estate import read_table
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt, setting_up

WEB = guest("web", "a", "10.1.0.5")


@pytest.mark.parametrize("backup", ["kept", "dropped"])
def test_an_export_keeps_the_only_record_of_an_owner(tmp_path, backup):
    machines = {"a": ("hypervisor", WEB | {"vms": [WEB["vms"][0] | {"project": ""}]})}
    with rebuilt(tmp_path, machines, in_backup(WEB) | {"subnets": [SUBNET]}) as cloud, setting_up():
        cloud.cli("export", "--out", "export")
        cloud.cli("rebuild", *["--replace-backup"] * (backup == "dropped"))
        cloud.cli("export", "--out", "export", codes=(0, 3))
    assert [cells["project"] for cells in read_table(tmp_path / "export/vms.csv")] == ["p"]
