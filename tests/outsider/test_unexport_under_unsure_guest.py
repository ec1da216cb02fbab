"""Two VMs on one host share a multi-attach volume. One is detached while the host cannot see the other's disks."""

import pytest

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, in_backup, rebuilt, roll_call, setting_up, state


@pytest.mark.parametrize("since", ["before the draft", "after the approval"])
def test_an_export_stays_while_a_running_vm_may_use_it(tmp_path, since):
    going, staying = guest("going", "a", "10.1.0.5", volume="v"), guest("staying", "a", "10.1.0.6", volume="v")
    both = {table: going[table] + staying[table] for table in going}
    storage = {"volumes": [row("volumes", "v", "st", 1, "p", "true")], "exports": [row("exports", "v", "st", "a")]}
    early = since == "before the draft"
    machines = {"a": ("hypervisor", both if early else going), "st": ("storage", storage)}

    def hide_its_disks():
        """As libvirt's source does of a guest that it cannot read."""
        with cloud.editing("a") as tables:
            tables.update(both)
            if not CONTROL:
                tables["vms"] = [*going["vms"], staying["vms"][0] | {"unsure": "attachments"}]
                tables["attachments"] = going["attachments"]
        roll_call(cloud)
        assert state(cloud, "attachment", "staying", "v") == ("live" if CONTROL else "unknown")

    with rebuilt(tmp_path, machines, in_backup(both) | {"subnets": [SUBNET], "volumes": storage["volumes"]}) as cloud:
        with setting_up():
            if early:
                hide_its_disks()
            cloud.cli("plan", "delete", "going")
            cloud.cli("approve", "plan.json", "--yes")
            if not early:
                hide_its_disks()
            said = cloud.cli("apply", "plan.json", codes=(0, 1))
            assert state(cloud, "vm", "staying") == "live"
        assert cloud.tables("st")["exports"], said
