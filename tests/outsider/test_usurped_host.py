"""See journal/bug-usurped-flight-never-ends.md and journal/bug-usurper-ends-volumes.md."""

import json
import shutil
import signal

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, roll_call, setting_up


def usurp(cloud, host):
    """Its agent is paused, and an empty machine with a copy of its folder takes its place."""
    shutil.copytree(cloud.folder / f"agents/{host}", cloud.folder / "agents/copy")
    config = cloud.folder / "agents/copy/agent.toml"
    config.write_text(config.read_text().replace(f"{host}.json", "copy.json"))
    (cloud.folder / "copy.json").write_text(json.dumps({}))
    cloud.signal(host, signal.SIGSTOP)
    until(lambda: verdict(cloud, "host", host) != "live")
    if not CONTROL:
        cloud.start_agent("copy")
        until(lambda: verdict(cloud, "host", host) == "live")
    roll_call(cloud)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an arrival on another host ends that flight")
def test_a_vm_that_turned_up_on_its_own_host_and_was_then_deleted_is_absent(tmp_path):
    web = guest("web", "a", "10.1.0.5")
    with rebuilt(tmp_path, {"a": ("hypervisor", web), "b": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            usurp(cloud, "a")
            assert verdict(cloud, "vm", "web") == ("unreachable" if CONTROL else "moving")
            if not CONTROL:
                cloud.kill("copy")
            cloud.signal("a", signal.SIGCONT)
            until(lambda: verdict(cloud, "vm", "web") == "live")
            change(cloud, "a", {}, {"remove": web, "why": "deleted"})
            roll_call(cloud)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("absent", "complete")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only VMs and ports are doubted after a usurpation")
def test_a_copy_of_a_paused_storage_agent_does_not_prove_its_volumes_gone(tmp_path):
    machines = {"a": ("hypervisor", {}), "st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET], "volumes": [VOLUME]}) as cloud:
        with setting_up():
            assert verdict(cloud, "volume", "v") == "live"
            usurp(cloud, "st")
        assert verdict(cloud, "volume", "v") != "absent"
        assert verdict(cloud, "scope", "cloud") != "complete"
