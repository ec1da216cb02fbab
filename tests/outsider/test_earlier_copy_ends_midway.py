"""See journal/bugs/earlier-copy-ends-midway.md. `ROLLCALL_CONTROL=1` omits the triggers."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt
from tests.outsider.small_cloud import CONTROL, SUBNET, roll_call, setting_up
from tests.outsider.test_departures import stop_gateway
from tests.outsider.test_midway_is_lost import fate, heal, web


def cloud_with_web_on_a(folder, behind_gateway):
    machines = {"a": ("hypervisor", web("a")), "b": ("hypervisor", {})}
    return rebuilt(folder, machines, {"subnets": [SUBNET]}, behind_gateway=[behind_gateway], gap_s=LONG_GAP_S)


def leave_midway(cloud):
    change(cloud, "a", web("a", "migrating-out"))
    change(cloud, "a", {})


@pytest.mark.parametrize("cut_off", ["a", "b"])
def test_the_copy_of_an_aborted_migration_is_not_the_arrival_of_the_next(tmp_path, cut_off):
    """In the control, the host is cut off only after the abort."""
    with cloud_with_web_on_a(tmp_path, cut_off) as cloud:
        with setting_up():
            if not CONTROL:
                stop_gateway(cloud)
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "b", web("b", "migrating-in"))
            change(cloud, "b", {}, {"remove": web("b", "migrating-in"), "why": "deleted"})
            change(cloud, "a", web("a"))
            if CONTROL:
                roll_call(cloud)
                stop_gateway(cloud)
            leave_midway(cloud)
            heal(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")


def test_nor_is_a_stay_from_which_it_came_back_while_its_agent_was_down(tmp_path):
    """No change has a cause. In the control, the agent of `a` runs throughout."""
    with cloud_with_web_on_a(tmp_path, "b") as cloud:
        with setting_up():
            stop_gateway(cloud)
            if CONTROL:
                change(cloud, "a", {})
            else:
                cloud.kill("a")
            change(cloud, "b", web("b"))
            change(cloud, "b", {})
            if CONTROL:
                change(cloud, "a", web("a"))
            else:
                cloud.start_agent("a")
                change(cloud, "a", web("a"))
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 1)
            leave_midway(cloud)
            heal(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")
