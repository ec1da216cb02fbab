"""A copy of an export broke off in the first line of ips.csv. In the control it broke off just after that line."""

import shutil

from tests.outsider.small_cloud import CONTROL, SUBNET, guest, in_backup, rebuilt, setting_up


def test_the_copy_is_refused(tmp_path):
    subnets = {"subnets": [SUBNET]}
    backup = subnets | in_backup(guest("gone", "a", "10.1.0.77"))
    with setting_up(), rebuilt(tmp_path, {"a": ("hypervisor", subnets)}, backup) as cloud:
        cloud.cli("export", "--out", "export")
        (copy := tmp_path / "copy").mkdir()
        for name in ("attachments.csv", "epoch.txt", "hosts.csv"):
            shutil.copy(tmp_path / "export" / name, copy)
        header = (tmp_path / "export/ips.csv").read_text().splitlines(True)[0]
        (copy / "ips.csv").write_text(header if CONTROL else header[:20])
        said = cloud.cli("rebuild", "--backup", "copy", "--replace-backup", codes=(0, 2))
    assert "Settled" not in said
    assert "is a part of an export" in cloud.log("cli")
