"""An export that the store makes for a new VM is taken for a trace of a VM that was proven absent long before."""

from tests.outsider.small_cloud import (
    CONTROL,
    SUBNET,
    VOLUME,
    decide,
    guest,
    in_backup,
    provision,
    rebuilt,
    roll_call,
    setting_up,
    state,
)

MACHINES = {"hv": ("hypervisor", {"subnets": [SUBNET]}), "st": ("storage", {"volumes": [VOLUME]})}
BACKUP = in_backup(guest("old", "hv", "10.1.0.5", volume="" if CONTROL else "v")) | {"subnets": [SUBNET]}


def test_a_vm_that_is_gone_can_be_made_again_with_its_volume_and_its_released_address(tmp_path):
    with rebuilt(tmp_path, MACHINES, BACKUP) as cloud:
        with setting_up():
            decide(cloud, "release")
            cloud.cli("volume", "release", "--all")
            assert state(cloud, "vm", "old") == state(cloud, "ip", "10.1.0.5", "s") == "absent"
            assert state(cloud, "scope", "cloud") == "complete"
        answer = provision(cloud, ip="10.1.0.5", volume="v")
        assert (answer["outcome"], state(cloud, "vm", "old")) == ("created", "absent"), answer


def test_a_vm_stays_absent_when_a_later_user_of_its_volume_is_deleted(tmp_path):
    with rebuilt(tmp_path, MACHINES, BACKUP) as cloud:
        with setting_up():
            cloud.cli("volume", "release", "--all")
            made = provision(cloud, volume="v")
            assert (made["outcome"], state(cloud, "vm", "old")) == ("created", "absent")
            with cloud.editing("hv") as tables:
                gone = {table: tables.pop(table) for table in ("vms", "ports", "ips", "attachments")}
                tables["changes"] = [{"remove": gone, "why": "deleted"}]
            roll_call(cloud)
            with cloud.editing("hv") as tables:
                del tables["changes"]
            roll_call(cloud)
            assert state(cloud, "vm", made["vm"]) == "absent"
        assert (state(cloud, "vm", "old"), state(cloud, "scope", "cloud")) == ("absent", "complete")
