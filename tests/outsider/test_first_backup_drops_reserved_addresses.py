"""A cloud is handed back with 60 reserved addresses. A nightly backup then lacks them, and the database is lost."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import SUBNET, in_backup, provision, rebuilt, roll_call, setting_up, state
from tests.outsider.test_standby_refuses_what_was_handed_back import guests

IDLE = [row("ips", "s", f"10.1.0.{number}", f"idle-{number}", "", "false") for number in range(10, 70)]


@pytest.mark.parametrize("good_nights", [1, 0])
def test_a_backup_without_most_addresses_does_not_replace_the_last(tmp_path, good_nights):
    short = {"subnets": [SUBNET]} | in_backup(guests(5))
    whole = short | {"ips": short["ips"] + IDLE}
    with rebuilt(tmp_path, {"a": ("hypervisor", guests(5))}, whole) as cloud:
        with setting_up():
            until(lambda: state(cloud, "ip", "10.1.0.10", "s") == "reserved")
            write_tables(tmp_path / "reloaded", {"hosts": cloud.hosts} | whole)
            cloud.cli("handback", "--backup", "reloaded", "--watch", 0)
            cloud.cli("standby", "--backup", "reloaded")
            for _ in range(good_nights):
                write_tables(tmp_path / "good", {"hosts": cloud.hosts} | whole | {"ips": whole["ips"][:-1]})
                cloud.cli("standby", "--backup", "good")
            write_tables(tmp_path / "night", {"hosts": cloud.hosts} | short)
            cloud.cli("standby", "--backup", "night", codes=(0, 3))
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            roll_call(cloud)
            found = state(cloud, "ip", "10.1.0.10", "s"), provision(cloud, ip="10.1.0.10")["outcome"]
        assert found == ("reserved", "refused")
