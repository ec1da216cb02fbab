"""See journal/bugs/arrival-while-down.md."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import SUBNET, guest, roll_call, setting_up
from tests.outsider.test_departures import scanned, start_gateway, stop_gateway

WEB = {host: guest("web", host, "10.1.0.5") for host in "ab"}


def restart(cloud, host, tables, *journal):
    cloud.kill(host)
    (cloud.folder / f"{host}.json.next").write_text(json.dumps(tables))
    with cloud.editing(host) as now:
        now.clear()
        now.update(tables | ({"changes": journal} if journal else {}))
    cloud.start_agent(host)
    scanned(cloud, host)
    scanned(cloud, host)  # The killed agent's last scan may have counted.


def reconnect(cloud):
    start_gateway(cloud)
    until(lambda: cloud.hosts_are("covered"))
    roll_call(cloud)
    roll_call(cloud)


@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_vm_that_came_while_the_agent_was_down_is_absent_once_deleted(tmp_path, restarts_again):
    machines = {"a": ("hypervisor", WEB["a"]), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "a", {}, {"remove": WEB["a"], "why": "migrated"})
            restart(cloud, "b", WEB["b"])
            change(cloud, "b", {}, {"remove": WEB["b"], "why": "deleted"})
            if restarts_again:
                restart(cloud, "b", {}, {"remove": WEB["b"], "why": "deleted"})
            reconnect(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")


def test_a_vm_that_left_unsaved_and_came_back_while_the_agent_was_down_is_absent_once_deleted(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", WEB["b"])}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "b", {}, {"remove": WEB["b"], "why": "migrated"})
            change(cloud, "a", WEB["a"])
            change(cloud, "a", {}, {"remove": WEB["a"], "why": "migrated"})
            restart(cloud, "b", WEB["b"])
            change(cloud, "b", {}, {"remove": WEB["b"], "why": "deleted"})
            reconnect(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")


@pytest.mark.parametrize("is_twin", [True, False], ids=["a twin that was there before", "a repeated deletion"])
def test_what_did_not_come_meanwhile_ends_no_flight(tmp_path, is_twin):
    machines = {"a": ("hypervisor", WEB["a"]), "b": ("hypervisor", WEB["b"] if is_twin else {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"], gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "a", {}, {"remove": WEB["a"], "why": "migrated"})
            restart(cloud, "b", WEB["b"] if is_twin else {})
            change(cloud, "b", {}, {"remove": WEB["b"], "why": "deleted"})
            reconnect(cloud)
        assert verdict(cloud, "vm", "web") == "moving"
