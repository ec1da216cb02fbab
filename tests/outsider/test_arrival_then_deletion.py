"""See journal/bugs/arrival-then-deletion.md."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, setting_up
from tests.outsider.test_arrival_while_down import restart
from tests.outsider.test_departures import start_gateway, stop_gateway

LOST = pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="journal/bugs/evidence-lost.md")


@pytest.mark.parametrize("has_journal", [True, pytest.param(False, marks=LOST)])
def test_a_vm_that_was_deleted_on_a_cut_off_host_is_absent_after_the_agents_restart(tmp_path, has_journal):
    web = {host: guest("web", host, "10.1.0.5") for host in "ab"}
    machines = {host: ("hypervisor", web[host] if host == "a" else {}) for host in web}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["b"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            change(cloud, "a", {}, {"remove": web["a"], "why": "migrated", "migration": "m"})
            change(cloud, "b", web["b"], {"add": web["b"], "migration": "m"})
            change(cloud, "b", {}, {"remove": web["b"], "why": "deleted"})
            if not CONTROL:
                restart(cloud, "b", {}, *[{"remove": web["b"], "why": "deleted"}] * has_journal)
            start_gateway(cloud)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")
