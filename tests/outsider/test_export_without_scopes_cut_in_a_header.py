"""See journal/bugs/cut-header-with-a-manifest.md. In the control, the copy broke off just after the first line."""

import shutil

from tests.outsider.small_cloud import CONTROL, SUBNET, guest, in_backup, rebuilt, setting_up


def test_the_copy_is_refused(tmp_path):
    subnets = {"subnets": [SUBNET]}
    backup = subnets | in_backup(guest("gone", "a", "10.1.0.77"))
    with setting_up(), rebuilt(tmp_path, {"a": ("hypervisor", subnets)}, backup) as cloud:
        cloud.cli("export", "--out", "export")
        shutil.copytree(tmp_path / "export", copy := tmp_path / "copy", ignore=shutil.ignore_patterns("scopes.csv"))
        header, _ = (copy / "ips.csv").read_text().splitlines(True)
        (copy / "ips.csv").write_text(header if CONTROL else header[:20])
        said = cloud.cli("rebuild", "--backup", "copy", "--replace-backup", codes=(0, 2))
    assert "Settled" not in said
