"""See journal/bugs/upgrade-after-a-renewal.md."""

import os

import pytest

from tests.outsider import released
from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, provision, setting_up


def status_of_a(cloud):
    return cloud.read(0, "hosts")[0]["status"]


def restart_and_renew(cloud, is_scanning):
    """Its machine is a pipe for a while, so that only its first scan ends."""
    machine, saved, pipe = (cloud.folder / name for name in ("a.json", "a.saved", "a.pipe"))
    cloud.silence("a")
    machine.rename(saved)
    os.mkfifo(machine)
    cloud.start_agent("a")
    machine.write_text(saved.read_text())
    until(lambda: status_of_a(cloud) == "connected")
    with machine.open("w") as scan:
        if is_scanning:
            cloud.cli("epoch", "renew")
        machine.rename(pipe)
        saved.rename(machine)
        scan.write(machine.read_text())
    until(lambda: status_of_a(cloud) == "covered")
    if not is_scanning:
        cloud.cli("epoch", "renew")


@pytest.mark.parametrize("host", ["reported", "scanning"])
def test_an_upgrade_keeps_what_was_saved_after_a_renewal(tmp_path, tmp_path_factory, host):
    with released.Installed(tmp_path, released.build(tmp_path_factory.mktemp("build"))) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {})})
        cloud.rebuild({"subnets": [SUBNET]})
        restart_and_renew(cloud, host == "scanning")
        assert provision(cloud)["outcome"] == "created"
        cloud.cli("reserve", "--vcpus", 1, "--ram-mb", 1, "--subnet", "s")
        before = cloud.read(0, "audit", kind="provision")
        for name in list(cloud.running):
            cloud.kill(name)
        cloud.installed = None
        cloud.start(*cloud.replicas)
        cloud.ready()
        after, held = cloud.read(0, "audit", kind="provision"), cloud.read(0, "reservations")
    assert (after, len(held)) == (before, 1)
