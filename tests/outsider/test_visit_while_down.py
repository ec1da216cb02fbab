"""See journal/bugs/visit-while-down.md."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import SUBNET, guest, setting_up
from tests.outsider.test_arrival_while_down import reconnect, restart
from tests.outsider.test_departures import scanned, stop_gateway

WEB = {host: guest("web", host, "10.1.0.5") for host in "abc"}


@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_vm_that_passed_through_while_the_agent_was_down_is_absent_once_deleted(tmp_path, restarts_again):
    machines = {"a": ("hypervisor", WEB["a"]), "b": ("hypervisor", {}), "c": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            cloud.kill("b")
            change(cloud, "a", {}, {"remove": WEB["a"], "why": "migrated"})
            (tmp_path / "b.json.next").write_text("{}")
            visit = [{"add": WEB["b"]}, {"remove": WEB["b"], "why": "migrated"}]
            (tmp_path / "b.json").write_text(json.dumps({"changes": visit}))
            change(cloud, "c", WEB["c"], {"add": WEB["c"]})
            change(cloud, "c", {}, {"remove": WEB["c"], "why": "deleted"})
            cloud.start_agent("b")
            until(lambda: not cloud.tables("b"))
            scanned(cloud, "b")
            if restarts_again:
                restart(cloud, "b", {})
            reconnect(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")
