"""A volume passes from one project's VM to another's, which is then deleted. Only the backups name the projects."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, roll_call, setting_up
from tests.outsider.test_standby_loses_only_records import night

REST = {"subnets": [SUBNET], "volumes": [VOLUME | {"project": ""}]}


def guests(projects, user, are_named=False):
    """One VM of each project. That of `user` has the volume."""
    tables = {}
    for number, project in enumerate(projects, 5):
        own = guest(f"vm-{project}", "a", f"10.1.0.{number}", volume="v" * (project == user))
        own["vms"][0]["project"], own["ports"][0]["mac"] = project * are_named, f"02:00:00:00:00:0{number}"
        tables = {table: tables.get(table, []) + rows for table, rows in own.items()}
    return tables


@pytest.mark.parametrize("has_another_night", [False, True])
def test_a_volume_is_its_last_users(tmp_path, has_another_night):
    first, second = guests("pq", "p"), guests("pq", "q")
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", first), "st": ("storage", {"volumes": REST["volumes"]})})
        cloud.ready()
        assert night(cloud, REST | in_backup(guests("pq", "p", are_named=True)))
        until(lambda: cloud.hosts_are("covered"))
        with cloud.editing("a") as tables:
            tables.update(second, changes=[{"remove": {"attachments": first["attachments"]}, "why": "detached"}])
        roll_call(cloud)
        assert night(cloud, REST | in_backup(guests("pq", "q", are_named=True)))
        roll_call(cloud)  # Or the deletion may be older than that backup, and the VM shelved.
        with cloud.editing("a") as tables:
            deleted = {table: rows[-1:] for table, rows in second.items()}
            tables.update(guests("p", ""), changes=[{"remove": deleted, "why": "deleted"}])
        roll_call(cloud)
        if has_another_night:
            assert night(cloud, REST | in_backup(guests("p", "", are_named=True)))
        cloud.cli("rebuild", "--roster", "roster/hosts.csv")
        roll_call(cloud)
        outcomes = [provision(cloud, volume="v", project=project)["outcome"] for project in "pq"]
    assert outcomes == ["refused", "created"]
