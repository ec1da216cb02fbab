"""See journal/bugs/restart-drops-departed-rows.md."""

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, is_unknown, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, roll_call, setting_up
from tests.outsider.test_departures import start_gateway, stop_gateway

IP = "10.1.0.5"


def test_a_vm_that_came_and_left_unsaved_keeps_its_address_after_its_agents_restart(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["a"], gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "a", web := guest("web", "a", IP))
            change(cloud, "a", {}, {"remove": web, "why": "migrated", "migration": "m1"})
            if not CONTROL:
                cloud.kill("a")
                cloud.start_agent("a")
            start_gateway(cloud)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            assert is_unknown(cloud, "vm", "web")
            in_flight, outcome = is_unknown(cloud, "ip", IP, "s"), provision(cloud, ip=IP, host="a")["outcome"]
            change(cloud, "b", arrived := guest("web", "b", IP), {"add": arrived, "migration": "m1"})
            roll_call(cloud)
        assert (in_flight, outcome, verdict(cloud, "ip", IP, "s")) == (True, "refused", "live")
