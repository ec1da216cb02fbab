"""A proven step waits at its agent behind creates. The store learns meanwhile that it would remove the last copy."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import CONTROL, SUBNET, request_id, roll_call, setting_up, state

CREATES, CREATE_S = 6, 10  # Each is well within the 30 s that an action may take.
# A create takes CREATE_S, or less once the file `go` is there.
SLOW = f"""order=$(cat)
case "$order" in *'"create"'*) touch begun; for _ in $(seq {CREATE_S}); do [ -e go ] || sleep 1; done;; esac
printf %s "$order" | "$@"
"""


class Slow(Cloud):
    def start_agent(self, host, source=None):
        (self.folder / "slow.sh").write_text(f"cd '{self.folder}'\n{SLOW}")
        path = self.folder / f"agents/{host}/agent.toml"
        python = f'act = ["{sys.executable}"'
        path.write_text(path.read_text().replace(python, f'act = ["sh", "{self.folder}/slow.sh", "{sys.executable}"'))
        super().start_agent(host, source)


def provide(cloud, host, pool):
    """Ordinary provisions, asked for together. The host is stopped so that all are granted on one answer of its."""
    cloud.signal(host, signal.SIGSTOP)
    for number in range(CREATES):
        wish = {"request": request_id(cloud), "vm": random_id(f"new{number}"), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
        pool.submit(cloud.post, 0, "provision", **wish, host=host)
    until(lambda: cloud.get(0, "status")[1].get("provisioning") == CREATES)
    cloud.signal(host, signal.SIGCONT)
    until((cloud.folder / "begun").exists)


def test_the_last_copy_is_not_deleted_long_after_the_store_has_called_it_live(tmp_path):
    with ThreadPoolExecutor(CREATES) as pool, Slow(tmp_path) as cloud:
        kept, busy = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.start(*cloud.replicas)
            twins = {host: [row("vms", "twin", host, "", "p", 1, 1, "running")] for host in (kept, busy)}
            cloud.add_agents({host: ("hypervisor", {"vms": vms}) for host, vms in twins.items()})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            cloud.cli("resolve", "vm", "twin", "--keep", kept)
            cloud.cli("approve", "plan.json", "--yes")
            if not CONTROL:
                provide(cloud, busy, pool)
                cloud.spawn("apply", "apply", "plan.json")
                until(lambda: "0 of 2 steps" in cloud.log("apply") + (tmp_path / "apply.out").read_text())
                time.sleep(3)  # For the step's roll call, of the kept host alone.
            with cloud.editing(kept) as tables:  # As when its owner, or another operator, removes the duplicate.
                tables["vms"] = []
            until(lambda: state(cloud, "vm", "twin") == "live")
            if CONTROL:
                cloud.spawn("apply", "apply", "plan.json")
            time.sleep(15)
            assert not {"stop", "delete"} & {act["action"] for act in cloud.acts()}
            assert state(cloud, "vm", "twin") == "live"
            (tmp_path / "go").touch()
            cloud.finish("apply", codes=(0, 1, 3))
        left = [vm["power"] for vm in cloud.tables(busy)["vms"] if vm["vm"] == "twin"]
        assert left == ["running"], "no copy of the VM runs"
