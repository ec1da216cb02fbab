"""See journal/bugs/restore-forgets-a-start.md."""

import shutil

import pytest

from rollcall.agent import kernel_copy
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, rebuilt
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


class Slow(Cloud):
    """A start ends well before it has taken effect."""

    def start_agent(self, host, source=None):
        path, act = self.folder / f"agents/{host}/agent.toml", f"cat > {self.folder}/{host}.started"
        if "actions = " not in (text := path.read_text()):
            path.write_text(text.replace("act = [", f'actions = ["start"], act = ["sh", "-c", "{act}", '))
        super().start_agent(host, source)

    def try_to_start(self, host):
        """Returns why no plan was drafted. On a busy machine that may be a brief silence, or the plan may lapse."""
        (plan := self.folder / "plan.json").unlink(missing_ok=True)
        said = self.cli("plan", "start", "twin", "--host", host, "--json", codes=range(8))
        if plan.exists():
            self.cli("approve", "plan.json", "--yes")
            self.cli("apply", "plan.json", codes=range(8))
        return said

    def started(self):
        return [path.stem for path in self.folder.glob("*.started")]


def test_a_pending_start_outlasts_the_stores_history_and_its_agents_state_folder(tmp_path):
    with Slow(tmp_path) as cloud:
        a, b = hosts = f"a{cloud.port}", f"b{cloud.port}"
        cloud.start(*cloud.replicas)
        copies = {host: {"vms": [row("vms", "twin", host, "", "p", 1, 1, "stopped")]} for host in hosts}
        cloud.add_agents({host: ("hypervisor", copies[host]) for host in hosts})
        cloud.rebuild({"subnets": [SUBNET]})
        restart_the_store(cloud, copy)
        settle(cloud, 2)
        until(lambda: cloud.try_to_start(a) and cloud.started(), 120)
        cloud.kill(a)
        shutil.rmtree(tmp_path / f"agents/{a}/state")
        restart_the_store(cloud, restore)
        cloud.advance()
        cloud.start_agent(a)
        settle(cloud, 2)
        until(lambda: f"may yet start VM twin on {a}" in cloud.try_to_start(b) or b in cloud.started(), 120)
        assert cloud.started() == [a]


@pytest.mark.parametrize("lost", ["state", "state and credentials", "every copy"])
def test_a_registrar_that_was_enrolled_anew_in_the_same_boot_may_have_forgotten_a_bind(tmp_path, lost):
    """See journal/bugs/every-record-of-a-step-is-lost.md."""
    subnet, home = SUBNET | {"registrar": "sw"}, tmp_path / "agents/sw"
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [subnet]})}

    def provision():
        return cloud.cli("provision", "--subnet", "s", "--vcpus", "1", "--ram-mb", "1", "--json", codes=range(8))

    with rebuilt(tmp_path, machines, {"subnets": [subnet]}) as cloud:
        settle(cloud, 2)
        restart_the_store(cloud, copy)
        cloud.kill("sw")
        shutil.rmtree(home / "state")
        restart_the_store(cloud, restore)
        cloud.advance()
        for place in kernel_copy.PLACES if lost == "every copy" else ():
            for path in kernel_copy.folder_for(home / "credentials", place).glob("pending-*"):
                path.unlink()
        if lost != "state":
            (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "sw"))
            cloud.cli("enroll", "join", "--token-file", "token", "--host", "sw", "--out", "anew")
            for path in (home / "credentials").iterdir():  # The folder keeps its inode, as a new one may.
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            shutil.copytree(tmp_path / "anew/credentials", home / "credentials", dirs_exist_ok=True)
        cloud.start_agent("sw")
        settle(cloud, 2)
        cloud.cli("epoch", "renew")
        if lost == "every copy":
            until(lambda: "rollcall abandon sw" in provision() or cloud.tables("a").get("vms"))
            assert not cloud.tables("a").get("vms")
            cloud.cli("abandon", "sw")
        until(lambda: provision() and cloud.tables("a").get("vms"))
