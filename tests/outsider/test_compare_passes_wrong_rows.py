"""See journal/bugs/compare-passes-wrong-rows.md."""

import pytest

from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt, setting_up

RESERVED = "10.1.0.40"
WEB = guest("web", "a", "10.1.0.5")
BACKUP = in_backup(WEB) | {"subnets": [SUBNET]}
HELD = BACKUP["ips"][0] | {"ip": RESERVED, "port": ""}
RIGHT = BACKUP | {"ips": [*BACKUP["ips"], HELD]}
WRONG = {
    "no reserved address": {"ips": BACKUP["ips"]},
    "another VM has the reserved address": {"ips": [*BACKUP["ips"], HELD | {"port": "port-web"}]},
    "a VM has a second owner": {"vms": [*WEB["vms"], WEB["vms"][0] | {"project": "q"}]},
    "a subnet has a second range": {"subnets": [SUBNET, SUBNET | {"cidr": "10.1.0.0/16"}]},
}


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    machines = {"a": ("hypervisor", WEB | {"vms": [WEB["vms"][0] | {"project": ""}]})}
    with rebuilt(tmp_path_factory.mktemp("cloud"), machines, BACKUP) as cloud:
        with setting_up():
            cloud.cli("reserve", "--vcpus", 1, "--ram-mb", 1, "--subnet", "s", "--ip", RESERVED)
            assert matches(cloud, tmp_path_factory.mktemp("right"), RIGHT)
        yield cloud


def matches(cloud, folder, tables):
    write_tables(folder / "reloaded", {"hosts": cloud.hosts} | tables)
    with setting_up():
        return "The database matches" in cloud.cli("compare", folder / "reloaded", codes=(0, 1))


@pytest.mark.parametrize("fault", WRONG)
def test_a_wrong_database_does_not_match(cloud, tmp_path, fault):
    assert not matches(cloud, tmp_path, RIGHT | WRONG[fault])
