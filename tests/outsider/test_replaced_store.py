"""A store that was replaced stays on the network. Real agents act for it only if they cannot know better."""

import shutil

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, provision, rebuilt

HOSTS, BACKUP = {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}


def install_anew(cloud, home):
    cloud.silence("a")
    for name in ("state", "credentials"):
        shutil.rmtree(home / name)
    (cloud.folder / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
    cloud.cli("enroll", "join", "--token-file", "token", "--out", home)


def takes_commands(cloud):
    (host,) = cloud.read(0, "hosts")
    return host["status"] == "covered" and not host.get("detail")


def acts_only_after_a_signature(cloud):
    before = cloud.acts()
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
