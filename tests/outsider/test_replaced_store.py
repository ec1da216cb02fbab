"""A store that was replaced stays on the network. Real agents act for it only if they cannot know better."""

import shutil
import subprocess
import sys

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, provision, rebuilt
from tests.outsider.test_copy_on_another_disk import UNSHARE

HOSTS, BACKUP = {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}


def install_anew(cloud, home):
    """With a token from before the store's last signature."""
    cloud.silence("a")
    for name in ("state", "credentials"):
        shutil.rmtree(home / name)
    (cloud.folder / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
    cloud.cli("epoch", "renew")
    cloud.cli("enroll", "join", "--token-file", "token", "--out", home)


def takes_commands(cloud):
    (host,) = cloud.read(0, "hosts")
    return host["status"] == "covered" and not host.get("detail")


def acts_only_after_a_signature(cloud):
    before = cloud.acts()
    if "a" not in cloud.running:
        cloud.start_agent("a")
    until(lambda: cloud.hosts_are("covered"))
    assert provision(cloud, host="a")["problem"]["code"] == "host-unfit" and cloud.acts() == before
    assert "rollcall epoch renew" in cloud.cli("queue", "--json")
    assert cloud.read(0, "hosts")[0]["fenced"]
    cloud.cli("epoch", "renew")
    until(lambda: takes_commands(cloud))
    assert provision(cloud, host="a")["outcome"] == "created"


def test_an_agent_whose_files_went_back_or_that_is_new_does_not_act_for_it(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    with rebuilt(tmp_path / "old", HOSTS, BACKUP) as old:
        old.silence("a")
        home = old.folder / "agents/a"
        image = home.rename(tmp_path / "image")
        with rebuilt(tmp_path / "new", HOSTS, BACKUP) as new:
            new.silence("a")
            (new.folder / "agents/a").rename(home)
            shutil.rmtree(home / "state")
            old.start_agent("a")
            until(lambda: new.hosts_are("covered"))
            old.kill("a")
        shutil.rmtree(home)
        image.rename(home)
        acts_only_after_a_signature(old)

        install_anew(old, home)
        acts_only_after_a_signature(old)

        install_anew(old, home)
        old.start_agent("a")
        until(lambda: old.hosts_are("covered") and not takes_commands(old))
        old.cli("handback")  # It signs by itself.
        until(lambda: takes_commands(old))


def test_an_earlier_installation_in_another_folder_does_not_act_for_it(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    with rebuilt(tmp_path / "old", HOSTS, BACKUP) as old:
        old.silence("a")
        with rebuilt(tmp_path / "new", HOSTS, BACKUP):
            acts_only_after_a_signature(old)
        old.silence("a")
        old.start_agent("a")
        until(lambda: takes_commands(old))


def test_a_container_from_an_image_that_never_obeyed_anyone_does_not_act_for_it(tmp_path):
    empty = [*UNSHARE, "sh", "-ec", 'mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; exec "$@"', "sh"]
    if subprocess.call([*empty, "true"]):
        pytest.skip("needs a mount namespace")
    with rebuilt(tmp_path, HOSTS, BACKUP) as old:
        old.silence("a")
        shutil.rmtree(tmp_path / "agents/a/state")
        (tmp_path / "agents/a/credentials/generation.json").unlink()
        command = [*empty, sys.executable, "-m", "rollcall", "agent", "--config", "agents/a/agent.toml"]
        old.running["a"] = subprocess.Popen(command, cwd=tmp_path, process_group=0)
        acts_only_after_a_signature(old)
