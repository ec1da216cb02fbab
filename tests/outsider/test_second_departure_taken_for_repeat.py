"""See journal/bugs/second-departure-taken-for-repeat.md."""

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, is_unknown, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, guest, provision, roll_call, setting_up
from tests.outsider.test_departures import start_gateway, stop_gateway

IP = "10.1.0.5"


def test_a_vm_that_left_a_host_twice_keeps_a_port_that_it_got_back_there(tmp_path):
    web = {host: guest("web", host, IP) for host in "ab"}
    bare = {host: {"vms": tables["vms"]} for host, tables in web.items()}
    card = {host: {table: tables[table] for table in ("ports", "ips")} for host, tables in web.items()}
    machines = {"a": ("hypervisor", web["a"]), "b": ("hypervisor", {}), "c": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["a"], gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            change(cloud, "a", {}, {"remove": web["a"], "why": "migrated", "migration": "m1"})
            change(cloud, "b", web["b"], {"add": web["b"], "migration": "m1"})
            roll_call(cloud)
            change(cloud, "b", bare["b"], {"remove": card["b"], "why": "detached"})
            roll_call(cloud)
            stop_gateway(cloud)
            change(cloud, "b", {}, {"remove": bare["b"], "why": "migrated", "migration": "m2"})
            change(cloud, "a", bare["a"], {"add": bare["a"], "migration": "m2"})
            change(cloud, "a", web["a"])
            change(cloud, "a", {}, {"remove": web["a"], "why": "migrated", "migration": "third"})
            if not CONTROL:
                cloud.kill("a")
                cloud.start_agent("a")
            start_gateway(cloud)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            assert is_unknown(cloud, "vm", "web")
            in_flight = is_unknown(cloud, "ip", IP, "s")
            decide(cloud, "release")
            outcome = provision(cloud, ip=IP, host="c")["outcome"]
            change(cloud, "b", web["b"], {"add": web["b"], "migration": "third"})
            roll_call(cloud)
        assert (in_flight, outcome, verdict(cloud, "ip", IP, "s")) == (True, "refused", "live")
