"""A script prints further columns, whose names are like the agent's own."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt, setting_up

WEB = guest("web", "a", "10.1.0.5")


@pytest.mark.parametrize("autostart", ["false", "true"])
def test_a_stop_that_changes_the_power_is_done(tmp_path, autostart):
    machines = {"a": ("hypervisor", WEB | {"vms": [WEB["vms"][0] | {"autostart": autostart}]})}
    with rebuilt(tmp_path, machines, in_backup(WEB) | {"subnets": [SUBNET]}) as cloud, setting_up():
        cloud.cli("plan", "stop", "web")
        cloud.cli("approve", "plan.json", "--yes")
        told = cloud.cli("apply", "plan.json", codes=range(9))
        assert cloud.tables("a")["vms"][0]["power"] == "stopped"
    assert "1 of 1 steps" in told


@pytest.mark.parametrize("column", ["firmware", "gateway_firmware"])
def test_a_version_is_no_address(tmp_path, column):
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"sw": ("switch", {"subnets": [SUBNET | {"gateway_ip": "10.1.0.1", column: "4.28.3M"}]})})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected") or "cannot use the output" in cloud.log("sw"))
        log = cloud.log("sw")
    assert "cannot use the output" not in log
