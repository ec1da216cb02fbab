"""See journal/bugs/held-for-after-a-release.md."""

from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, rebuilt, roll_call, setting_up


def test_an_address_that_a_corrected_backup_holds_for_a_shelved_vm_is_released_only_by_name(tmp_path):
    """The two backups differ as 0.3.0's conversion of a dump does from today's."""
    address = row("ips", "s", "10.1.0.3", "port-shelved", "", "false")
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET], "ips": [address]}) as cloud:
        with setting_up():
            if not CONTROL:
                cloud.cli("release", "--all")
            held = {"hosts": cloud.hosts, "subnets": [SUBNET], "ips": [address | {"held_for": "shelved"}]}
            write_tables(tmp_path / "again", held)
            cloud.cli("rebuild", "--replace-backup", "--backup", "again")
            roll_call(cloud)
            if CONTROL:
                cloud.cli("release", "--all")
            answer = provision(cloud, ip="10.1.0.3")
        assert answer["outcome"] == "refused", answer
