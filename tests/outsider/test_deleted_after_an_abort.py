"""See journal/bugs/deleted-after-an-abort.md. In the control, the destination gives a cause for the end of its copy."""

from tests.outsider.estate import row
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, guest, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def test_a_vm_that_was_seen_to_be_deleted_after_an_aborted_migration_is_absent_though_its_binding_stays(tmp_path):
    web, copy = (guest("web", host, "10.1.0.5") for host in "ab")
    copy["vms"][0]["power"] = "migrating-in"
    registrar = {"subnets": [SUBNET], "ips": [row("ips", "s", "10.1.0.5", "port-web", "sw", "false")]}
    machines = {"a": ("hypervisor", web), "b": ("hypervisor", {}), "sw": ("switch", registrar)}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            change(cloud, "b", copy, {"add": copy, "migration": "m-1"})
            change(cloud, "b", {}, {"remove": copy, "why": "deleted" if CONTROL else ""})
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "live"
            change(cloud, "a", {}, {"remove": web, "why": "deleted"})
            roll_call(cloud)
            found = verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")
        assert found == ("absent", "complete")
