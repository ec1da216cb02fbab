"""See journal/bugs/lingering-copy-ends-midway.md. In the control, a roll call lies between the two attempts."""

from tests.outsider.scripted import LONG_GAP_S, change, rebuilt
from tests.outsider.small_cloud import CONTROL, SUBNET, roll_call, setting_up
from tests.outsider.test_midway_is_lost import fate, web


def test_an_aborted_copy_that_is_removed_during_the_retry_is_not_its_arrival(tmp_path):
    machines = {"a": ("hypervisor", web("a")), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "b", web("b", "migrating-in"))
            change(cloud, "a", web("a"))
            if CONTROL:
                roll_call(cloud)
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "a", {})
            roll_call(cloud)
            change(cloud, "b", {}, {"remove": web("b", "migrating-in"), "why": "deleted"})
            roll_call(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")
