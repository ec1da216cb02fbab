"""See journal/bugs/abort-while-down.md. With `ROLLCALL_CONTROL=1` the destination's agent runs throughout."""

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, setting_up


def web(host, power="running"):
    tables = guest("web", host, "10.1.0.5")
    tables["vms"][0]["power"] = power
    return tables


def test_a_migration_that_its_destinations_crash_aborted_does_not_keep_a_deleted_vm_moving(tmp_path):
    machines = {host: ("hypervisor", web(host) if host == "a" else {}) for host in "abc"}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            change(cloud, "a", {}, {"remove": web("a"), "why": "migrated"})
            change(cloud, "b", web("b"))
            roll_call(cloud)
            change(cloud, "b", web("b", "migrating-out"))
            change(cloud, "c", web("c", "migrating-in"))
            roll_call(cloud)
            if CONTROL:
                change(cloud, "c", {})
            else:
                cloud.kill("c")
                with cloud.editing("c") as tables:
                    tables.clear()
                cloud.start_agent("c")
            change(cloud, "b", web("b"))
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "live"
            change(cloud, "b", {}, {"remove": web("b"), "why": "deleted"})
            roll_call(cloud)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")
