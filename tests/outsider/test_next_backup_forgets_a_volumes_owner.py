"""See journal/bugs/next-backup-forgets-a-volumes-owner.md."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, roll_call, setting_up
from tests.outsider.test_standby_loses_only_records import night

WEB = guest("web", "a", "10.1.0.5", volume="v")
REST = {"subnets": [SUBNET], "volumes": [VOLUME | {"project": ""}]}


@pytest.mark.parametrize("named_by", ["the host", "the backup"])
def test_a_volume_stays_its_last_vms_projects(tmp_path, named_by):
    reported = WEB | {"vms": [WEB["vms"][0] | {"project": "p" * (named_by == "the host")}]}
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", reported), "st": ("storage", {"volumes": REST["volumes"]})})
        cloud.ready()
        assert night(cloud, REST | in_backup(WEB))
        until(lambda: cloud.hosts_are("covered"))
        with cloud.editing("a") as tables:
            tables.update({table: [] for table in WEB}, changes=[{"remove": reported, "why": "deleted"}])
        roll_call(cloud)
        assert night(cloud, REST)
        cloud.cli("rebuild", "--roster", "roster/hosts.csv")
        roll_call(cloud)
        outcomes = [provision(cloud, volume="v", project=project)["outcome"] for project in "qp"]
    assert outcomes == ["refused", "created"]
