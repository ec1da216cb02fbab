"""See journal/bugs/copy-on-another-disk.md. With `ROLLCALL_CONTROL=1` the copy's folders get other inode numbers."""

import json
import subprocess
import sys

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, provision, rebuilt, roll_call, setting_up

UNSHARE = ["unshare", "--mount", "--map-root-user"]
ON_A_NEW_DISK = """
mount -t tmpfs tmpfs "$0"; [ -z "$1" ] || touch "$0/$1"; cp -r agents/a "$0/agent"
stat -c %i "$0/agent/credentials" > "$0.inode"; sed -i "s|/a.json|/$0.json|" "$0/agent/agent.toml"
exec "$2" -m rollcall agent --config "$0/agent/agent.toml"
"""


def start_container(cloud, name, tables, other_file=""):
    """An agent of host `a`, whose folder is a copy on a file system of its own. It has reported when this returns."""

    def status():
        return cloud.get(0, "status")[1]

    until(lambda: status().get("hosts", {}).get("silent"))
    (cloud.folder / name).mkdir()
    (cloud.folder / f"{name}.json").write_text(json.dumps(tables))
    with (cloud.folder / f"{name}.log").open("w") as log:
        command = [*UNSHARE, "sh", "-ec", ON_A_NEW_DISK, name, other_file, sys.executable]
        cloud.running[name] = subprocess.Popen(command, cwd=cloud.folder, stdout=log, stderr=log, process_group=0)
    until(lambda: (now := status()).get("hosts") and not (now["hosts"].get("silent") or now.get("returning")))
    roll_call(cloud)
    return (cloud.folder / f"{name}.inode").read_text()


def test_a_cloned_container_does_not_prove_the_first_ones_vm_gone(tmp_path):
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "tmpfs", tmp_path], check=False).returncode:
        pytest.skip("needs a mount namespace")
    web = guest("web", "a", "10.1.0.5", volume="v")
    machines = {"a": ("hypervisor", web), "b": ("hypervisor", {}), "st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.kill("a")
            first = start_container(cloud, "first", web)
            cloud.cli("retire", "--host", "a", "--yes")  # The installation outside any container.
            roll_call(cloud)
            assert (verdict(cloud, "vm", "web"), verdict(cloud, "scope", "cloud")) == ("live", "complete")
            cloud.kill("first")
            second = start_container(cloud, "second", {}, "other" * CONTROL)
            assert (first == second) != CONTROL
            roll_call(cloud)
            found = verdict(cloud, "vm", "web"), provision(cloud, host="b", volume="v")["outcome"]
        assert found[0] != "absent" and found[1] == "refused", found
