"""A host reboots between two incidents, well before the second one's rebuild. Its clock is a little slow."""

import os
import subprocess
import sys
import uuid

import pytest

from tests.outsider.cloud import ORDER, until
from tests.outsider.small_cloud import provision, roll_call, setting_up
from tests.outsider.test_copy_on_another_disk import UNSHARE
from tests.outsider.test_expiry_ends_links import clocked

BOOT = 'mount -t tmpfs tmpfs /run && mount --bind boot-id /proc/sys/kernel/random/boot_id && exec "$@"'


def reboot(cloud, host):
    cloud.silence(host)
    (cloud.folder / "boot-id").write_text(str(uuid.uuid4()))
    agent = [sys.executable, "-m", "rollcall", "agent", "--config", f"agents/{host}/agent.toml"]
    clock = {"LD_PRELOAD": str(cloud.folder / "clock.so"), "CLOCK_AHEAD": str(cloud.folder / f"{host}.ahead")}
    command = [*UNSHARE, "sh", "-c", BOOT, "sh", *agent]
    cloud.running[host] = subprocess.Popen(command, cwd=cloud.folder, env=os.environ | clock, start_new_session=True)


@pytest.mark.parametrize("behind_s", [0, 30])
def test_it_takes_commands_after_that_rebuild(tmp_path, behind_s):
    if subprocess.call([*UNSHARE, "mount", "--bind", tmp_path, tmp_path]):
        pytest.skip("a new boot id needs a mount namespace")
    with clocked(tmp_path) as cloud:
        with setting_up():
            cloud.hand_back()
            cloud.set_clocks(-behind_s, "a")
            reboot(cloud, "a")
            until(lambda: cloud.hosts_are("reported", "covered"))
            cloud.cli("rebuild", *ORDER)
            roll_call(cloud)
        assert (answer := provision(cloud, host="a"))["outcome"] == "created", answer["problem"]
