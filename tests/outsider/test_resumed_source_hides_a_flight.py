"""See journal/bugs/resumed-source-hides-a-flight.md. In the control, the source is left stopped, not paused."""

from tests.outsider.estate import row
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, guest, roll_call, setting_up

IP, SUBNET = "10.1.0.5", row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def web(host, power="running"):
    tables = guest("web", host, IP)
    tables["vms"][0]["power"] = power
    return tables


def test_a_vm_between_hosts_is_not_absent_once_its_paused_source_is_resumed_and_deleted(tmp_path):
    registrar = {"subnets": [SUBNET], "ips": [row("ips", "s", IP, "port-web", "sw", "false")]}
    hypervisors = {"a": ("hypervisor", web("a")), "b": ("hypervisor", {}), "c": ("hypervisor", {})}
    with rebuilt(
        tmp_path, hypervisors | {"sw": ("switch", registrar)}, {"subnets": [SUBNET]}, gap_s=LONG_GAP_S
    ) as cloud:
        with setting_up():
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "b", web("b", "migrating-in"))
            change(cloud, "a", web("a", "stopped" if CONTROL else "paused"))
            change(cloud, "b", {})  # Between two scans it has landed, and set out for c.
            change(cloud, "a", web("a"))
            roll_call(cloud)
            change(cloud, "a", {}, {"remove": web("a"), "why": "deleted"})
            roll_call(cloud)
            meanwhile = verdict(cloud, "vm", "web")
            change(cloud, "c", web("c"))
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "live"
        assert meanwhile == "moving"
