"""See journal/bugs/standby-loses-columns.md."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, roll_call, setting_up
from tests.outsider.test_standby_loses_only_records import night

WEB = guest("web", "a", "10.1.0.5")
BARE = in_backup(WEB) | {"subnets": [SUBNET], "volumes": [VOLUME | {"project": ""}]}
WHOLE = BARE | {"subnets": [SUBNET | {"kept_back": "10.1.0.2"}], "volumes": [VOLUME]}


@pytest.mark.parametrize("second", ["whole", "bare"])
def test_one_night_costs_no_owner_and_no_limit(tmp_path, second):
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", WEB), "st": ("storage", {"volumes": BARE["volumes"]})})
        cloud.ready()
        assert night(cloud, WHOLE)
        until(lambda: cloud.hosts_are("covered"))
        night(cloud, WHOLE if second == "whole" else BARE)
        cloud.cli("rebuild", "--roster", "roster/hosts.csv")
        roll_call(cloud)
        answers = provision(cloud, ip="10.1.0.2"), provision(cloud, volume="v", project="q"), provision(cloud)
    assert [each["outcome"] for each in answers] == ["refused", "refused", "created"]
