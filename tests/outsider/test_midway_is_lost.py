"""See journal/bugs/midway-is-lost.md. `ROLLCALL_CONTROL=1` omits the triggers."""

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, guest, provision, roll_call, setting_up
from tests.outsider.test_departures import scanned, start_gateway, stop_gateway

IP = "10.1.0.5"


def web(host, power="running"):
    tables = guest("web", host, IP)
    tables["vms"][0]["power"] = power
    return tables


def cloud_with_web_on_a(folder):
    machines = {"a": ("hypervisor", web("a")), "b": ("hypervisor", {})}
    return rebuilt(folder, machines, {"subnets": [SUBNET]}, behind_gateway=["a"], gap_s=LONG_GAP_S)


def heal(cloud):
    start_gateway(cloud)
    until(lambda: cloud.hosts_are("covered"))
    roll_call(cloud)


def fate(cloud):
    """What the VM reads, and whether a `release` lets another have its address."""
    reads = verdict(cloud, "vm", "web")
    decide(cloud, "release", subnet="s")
    return reads, provision(cloud, ip=IP)["outcome"]


def test_a_vm_that_was_seen_to_vanish_midway_is_moving_after_a_restart(tmp_path):
    with cloud_with_web_on_a(tmp_path) as cloud:
        with setting_up():
            change(cloud, "a", web("a", "migrating-out"))
            roll_call(cloud)
            stop_gateway(cloud)
            change(cloud, "a", {})
            scanned(cloud, "a")
            if not CONTROL:
                cloud.kill("a")
                cloud.start_agent("a")
            heal(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")


def test_an_earlier_stay_that_is_told_late_does_not_end_the_flight(tmp_path):
    with cloud_with_web_on_a(tmp_path) as cloud:
        with setting_up():
            if not CONTROL:
                stop_gateway(cloud)
            change(cloud, "a", {})
            change(cloud, "b", web("b"))
            if CONTROL:
                roll_call(cloud)
                stop_gateway(cloud)
            change(cloud, "b", web("b", "migrating-out"))
            change(cloud, "b", {})
            heal(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")


def test_nor_does_an_earlier_stay_that_was_seen_to_begin(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", web("b"))}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["a"], gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            change(cloud, "b", {})
            change(cloud, "a", web("a"))
            roll_call(cloud)
            if not CONTROL:
                stop_gateway(cloud)
            change(cloud, "a", {})
            change(cloud, "b", web("b"))
            if CONTROL:
                roll_call(cloud)
                stop_gateway(cloud)
            change(cloud, "b", web("b", "migrating-out"))
            change(cloud, "b", {})
            heal(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")
