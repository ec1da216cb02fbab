"""See journal/bug-arrival-while-down.md. With `ROLLCALL_CONTROL=1` the agent runs throughout."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, setting_up
from tests.outsider.test_departures import scanned, start_gateway, stop_gateway


@pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="journal/bug-arrival-while-down.md")
def test_a_vm_that_came_while_the_agent_was_down_is_absent_once_deleted(tmp_path):
    web = {host: guest("web", host, "10.1.0.5") for host in "ab"}
    machines = {host: ("hypervisor", web[host] if host == "a" else {}) for host in web}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "a", {}, {"remove": web["a"], "why": "migrated"})
            if CONTROL:
                change(cloud, "b", web["b"])
            else:
                cloud.kill("b")
                (tmp_path / "b.json").write_text(json.dumps(web["b"]))
                cloud.start_agent("b")
                scanned(cloud, "b")
                scanned(cloud, "b")  # The killed agent's last scan may have counted.
            change(cloud, "b", {}, {"remove": web["b"], "why": "deleted"})
            start_gateway(cloud)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")
