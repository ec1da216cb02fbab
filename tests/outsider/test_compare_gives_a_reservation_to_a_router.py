"""See journal/bugs/compare-gives-a-reservation-to-a-router.md."""

import pytest

from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, in_backup, rebuilt, setting_up
from tests.outsider.test_compare_passes_wrong_rows import HELD, RESERVED, WEB, matches

RUNNING = WEB | {
    "ports": [*WEB["ports"], row("ports", "router", "a", "", "n", "02:00:00:00:00:09")],
    "ips": [*WEB["ips"], row("ips", "s", "10.1.0.2", "router", "a", "false")],
}
BACKUP = in_backup(RUNNING) | {"subnets": [SUBNET]}


@pytest.mark.parametrize("port", ["port-web", "router"])
def test_a_reserved_address_on_anothers_port_does_not_match(tmp_path, port):
    with rebuilt(tmp_path, {"a": ("hypervisor", RUNNING)}, BACKUP) as cloud:
        with setting_up():
            cloud.cli("reserve", "--vcpus", 1, "--ram-mb", 1, "--subnet", "s", "--ip", RESERVED)
            assert matches(cloud, tmp_path / "right", BACKUP | {"ips": [*BACKUP["ips"], HELD]})
        assert not matches(cloud, tmp_path, BACKUP | {"ips": [*BACKUP["ips"], HELD | {"port": port}]})
