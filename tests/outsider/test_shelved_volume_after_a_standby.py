"""See journal/bugs/shelved-volume-after-a-standby.md."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, roll_call, setting_up
from tests.outsider.test_standby_loses_only_records import night

WEB = guest("web", "a", "10.1.0.5", volume="v")
BACKUP = in_backup(WEB) | {"subnets": [SUBNET], "volumes": [VOLUME]}


@pytest.mark.parametrize("case", ["nightly", "detached first", "given to the rebuild", "attached while shelved"])
def test_a_vm_that_a_later_backup_still_has_keeps_its_volume(tmp_path, case):
    first = WEB | {"attachments": []} if case == "attached while shelved" else WEB
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", first), "st": ("storage", {"volumes": [VOLUME]})})
        cloud.ready()
        assert night(cloud, BACKUP | in_backup(first))
        until(lambda: cloud.hosts_are("covered"))
        changes = [{"remove": first, "why": "deleted"}]
        if case == "detached first":
            changes = [{"remove": {"attachments": first["attachments"]}, "why": "detached"}]
            changes.append({"remove": first | {"attachments": []}, "why": "deleted"})
        with cloud.editing("a") as tables:
            tables.update({table: [] for table in first}, changes=changes)
        roll_call(cloud)
        write_tables(tmp_path / "later", {"hosts": cloud.hosts} | BACKUP)
        options = ["--replace-backup", "--backup", "later"] * (case == "given to the rebuild")
        if options:
            (tmp_path / "later/epoch.txt").write_text("7")  # So that it is another backup.
        else:
            cloud.cli("standby", "--backup", "later")
        cloud.cli("rebuild", "--roster", "roster/hosts.csv", *options)
        roll_call(cloud)
        assert provision(cloud)["outcome"] == "created"
        answer = provision(cloud, volume="v")
    assert answer["outcome"] == "refused"
