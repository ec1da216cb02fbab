"""A backup with no VMs and no subnets is borne out by no report. In the control it has another cloud's VM as well."""

from tests.outsider.estate import read_table, row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, in_backup, rebuilt, setting_up


def test_the_last_good_export_stays(tmp_path):
    machines, export = {"a": ("hypervisor", guest("web", "a", "10.1.0.5"))}, tmp_path / "export"
    ours = {"subnets": [SUBNET]} | in_backup(guest("gone", "a", "10.1.0.77"))
    ours["vms"] += machines["a"][1]["vms"]
    only_hosts = {"vms": [row("vms", "theirs", "a", "", "p", 1, 1, "running")]} if CONTROL else {}
    for name, backup in (("first", ours), ("next", only_hosts)):
        (tmp_path / name).mkdir()
        with setting_up(), rebuilt(tmp_path / name, machines, backup) as cloud:
            cloud.cli("export", "--out", export, codes=(0,) if backup is ours else (0, 3))
    assert "10.1.0.77" in [cells["ip"] for cells in read_table(export / "ips.csv")]
    assert [cells["subnet"] for cells in read_table(export / "subnets.csv")] == ["s"]
