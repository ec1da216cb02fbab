"""Seven of a backup's twelve VMs were deleted before the loss. The rebuild proves it, and the cloud is handed back."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt, setting_up, state


def guests(count):
    each = [guest(f"g{number}", "a", f"10.1.0.{100 + number}") for number in range(count)]
    return {table: [cells for one in each for cells in one[table]] for table in each[0]}


@pytest.mark.parametrize("listed", [6, 12])
def test_the_standby_takes_the_database_that_was_handed_back(tmp_path, listed):
    subnets = {"subnets": [SUBNET]}
    with rebuilt(tmp_path, {"a": ("hypervisor", guests(5))}, subnets | in_backup(guests(listed))) as cloud:
        with setting_up():
            until(lambda: state(cloud, "vm", "g5") == "absent")
            cloud.cli("release", "--all")
            write_tables(tmp_path / "reloaded", {"hosts": cloud.hosts} | subnets | in_backup(guests(5)))
            cloud.cli("handback", "--backup", "reloaded", "--watch", 0)
        cloud.cli("standby", "--backup", "reloaded")


def test_also_if_the_last_vm_had_gone(tmp_path):
    subnets = {"subnets": [SUBNET]}
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, subnets | in_backup(guests(1))) as cloud:
        with setting_up():
            until(lambda: state(cloud, "vm", "g0") == "absent")
            cloud.cli("release", "--all")
            write_tables(tmp_path / "reloaded", {"hosts": cloud.hosts} | subnets)
            cloud.cli("handback", "--backup", "reloaded", "--watch", 0)
        cloud.cli("standby", "--backup", "reloaded")
