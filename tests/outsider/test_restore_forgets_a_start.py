"""See journal/bugs/restore-forgets-a-start.md."""

import shutil

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET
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
