"""One address is released with its busy subnet. After the hand-back, a backup lacks another subnet's reserved ones."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import SUBNET, in_backup, provision, rebuilt, roll_call, setting_up, state
from tests.outsider.test_standby_refuses_what_was_handed_back import guests

STALE, KEPT = "10.1.0.9", "10.2.0.10"
QUIET = row("subnets", "quiet", "m", "10.2.0.0/24", "", "")
IDLE = [row("ips", "quiet", f"10.2.0.{number}", f"idle-{number}", "", "false") for number in range(10, 110)]


@pytest.mark.parametrize("named", [[STALE], []], ids=["the address", "its subnet"])
def test_a_release_excuses_only_what_it_freed(tmp_path, named):
    short = {"subnets": [SUBNET, QUIET]} | in_backup(guests(60))
    whole = short | {"ips": short["ips"] + IDLE}
    first = whole | {"ips": [*whole["ips"], row("ips", "s", STALE, "gone", "", "false")]}
    with rebuilt(tmp_path, {"a": ("hypervisor", guests(60))}, first) as cloud:
        with setting_up():
            until(lambda: state(cloud, "ip", STALE, "s") == "reserved")
            cloud.cli("release", "--subnet", "s", *named)
            assert (state(cloud, "ip", STALE, "s"), state(cloud, "ip", KEPT, "quiet")) == ("absent", "reserved")
            write_tables(tmp_path / "reloaded", {"hosts": cloud.hosts} | whole)
            cloud.cli("handback", "--backup", "reloaded", "--watch", 0)
            write_tables(tmp_path / "night", {"hosts": cloud.hosts} | short)
            cloud.cli("standby", "--backup", "night", codes=(0, 3))
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            roll_call(cloud)
            found = state(cloud, "ip", KEPT, "quiet"), provision(cloud, subnet="quiet", ip=KEPT)["outcome"]
        assert found == ("reserved", "refused")
