"""A host that waits for a fresh signature counts as fenced, but two guards against a replaced store pass it over."""

import re
import shutil

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, roll_call, setting_up

BACKUP = {"subnets": [SUBNET]}


def folders(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    return tmp_path / "old", tmp_path / "new"


def view(cloud, host):
    return next((each for each in cloud.read(0, "hosts") if each["host"] == host), {})


def takes_commands(cloud, host):
    return (found := view(cloud, host)).get("status") == "covered" and not found.get("detail")


def point(home, cloud):
    gateways = f'gateways = ["127.0.0.1:{cloud.port + 1}"]'
    (home / "agent.toml").write_text(re.sub(r"gateways = \[[^]]*]", gateways, (home / "agent.toml").read_text()))


def install(home, cloud):
    for name in ("state", "credentials"):
        shutil.rmtree(home / name)
    (cloud.folder / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
    cloud.cli("enroll", "join", "--token-file", "token", "--out", home)
    point(home, cloud)


@pytest.mark.parametrize("waits", [False, True])
def test_a_store_stops_once_one_of_its_hosts_shows_it_a_later_generation(tmp_path, waits):
    first, second = folders(tmp_path)
    with rebuilt(first, {"a": ("hypervisor", {}), "b": ("hypervisor", {})}, BACKUP) as old, Cloud(second) as new:
        with setting_up():
            old.cli("seal", "s")
            old.silence("a")
            install(home := first / "agents/a", old)  # A reboot has the same effect.
            if not waits:
                old.cli("epoch", "renew")
            old.start_agent("a")
            until(lambda: old.hosts_are("covered"))
            old.silence("a")

            for own in ("clients/operate", *(f"replica-{number}" for number in new.replicas)):
                for path in (old.site / own).glob("**/*"):
                    if path.suffix in (".pem", ".key", ".pub"):
                        shutil.copy(path, new.site / path.relative_to(old.site))
            new.start(*new.replicas)
            point(home, new)
            old.start_agent("a")
            new.hosts = old.hosts[:1]
            write_tables(second / "roster", {"hosts": new.hosts})
            new.rebuild(BACKUP)

            old.kill("a")
            point(home, old)
            old.start_agent("a")
            until(lambda: view(old, "a")["status"] == "declined")
        assert (answer := provision(old, host="b"))["outcome"] == "refused", answer


@pytest.mark.parametrize("waits", [False, True])
def test_a_fenced_host_whose_files_go_back_does_not_act_for_the_old_store(tmp_path, waits):
    first, second = folders(tmp_path)
    with rebuilt(first, {"a": ("hypervisor", {})}, BACKUP) as old:
        with setting_up():
            old.silence("a")
            image = (home := first / "agents/a").rename(tmp_path / "image")
            shutil.copytree(image, home)
            with rebuilt(second, {"a": ("hypervisor", {}), "b": ("hypervisor", {})}, BACKUP, dark=["a"]) as new:
                install(home, new)
                if not waits:
                    new.cli("epoch", "renew")
                old.start_agent("a")
                until(lambda: (found := view(new, "a")).get("fenced") and found["status"] == "covered")
                roll_call(new)
                assert provision(new, host="b", ip="10.1.0.7")["outcome"] == "created"
                old.kill("a")
            shutil.rmtree(home)
            image.rename(home)
            old.start_agent("a")
            until(lambda: old.hosts_are("covered"))
        assert (answer := provision(old, host="a", ip="10.1.0.7"))["outcome"] == "refused", answer
