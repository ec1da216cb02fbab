"""See journal/bugs/restart-drops-arrival.md."""

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, setting_up
from tests.outsider.test_departures import start_gateway, stop_gateway


def test_a_vm_that_passed_through_a_host_whose_agent_restarted_is_absent_once_deleted(tmp_path):
    web = {host: guest("web", host, "10.1.0.5") for host in "abc"}
    machines = {host: ("hypervisor", web[host] if host == "a" else {}) for host in web}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            for origin, target in ("ab", "bc"):
                change(cloud, origin, {}, {"remove": web[origin], "why": "migrated", "migration": origin})
                change(cloud, target, web[target], {"add": web[target], "migration": origin})
            if not CONTROL:
                cloud.kill("b")
                cloud.start_agent("b")
            start_gateway(cloud)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "live"
            change(cloud, "c", {}, {"remove": web["c"], "why": "deleted"})
            roll_call(cloud)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")
