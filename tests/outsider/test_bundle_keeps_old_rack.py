"""A bundle that is made from the backup's hosts.csv has each agent report the backup's rack as its own."""

import contextlib
import json
import subprocess
import sys

from tests.outsider import machine
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import guest, provision, roll_call, setting_up

PRESENT = {"a": "r1", "b": "r2", "moved": "r2"}
IN_THE_BACKUP = PRESENT | {"moved": "r1"}
SUBNETS = {
    "a": row("subnets", "only-r1", "n1", "10.1.0.0/24", "r1", ""),
    "b": row("subnets", "only-r2", "n2", "10.2.0.0/24", "r2", ""),
}


def hosts(racks):
    return [row("hosts", host, "hypervisor", rack, 64, 65536) for host, rack in racks.items()]


def bundle(cloud, *arguments):
    subprocess.run(
        ["sh", "agent.run", "--dir", "agents", *arguments], cwd=cloud.folder, check=True, capture_output=True
    )


@contextlib.contextmanager
def by_the_runbook(folder):
    """Steps 1 to 3, with every host and its present rack in the file that is confirmed."""
    everyone = [f"--host={host}" for host in PRESENT]
    with Cloud(folder) as cloud, contextlib.ExitStack() as stack:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.hosts = hosts(IN_THE_BACKUP)
            write_tables(folder / "backup", {"hosts": cloud.hosts, "subnets": list(SUBNETS.values())})
            write_tables(folder / "present", {"hosts": hosts(PRESENT)})
            for host in PRESENT:
                (folder / f"{host}.json").write_text(
                    json.dumps({"subnets": [SUBNETS[host]] if host in SUBNETS else []})
                )
            path = f"{folder}/{{host}}.json"
            act = json.dumps([sys.executable, "-IS", machine.__file__, path, "0"])
            source = f'{{ type = "exec", gap_s = 0, command = ["cat", "{path}"], act = {act} }}'
            template = f"[hypervisor]\nlegacy = []\npoll_s = 600\nvcpus = 64\nram_mb = 65536\nsources = [{source}]\n"
            (folder / "sources.toml").write_text(template)
            cloud.ready()
            cloud.cli("enroll", "bundle", "--roster=backup/hosts.csv", "--template=sources.toml", "--out=agent.run")
            stack.callback(bundle, cloud, *everyone, "--stop")
            bundle(cloud, *everyone)
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", "backup")
            cloud.cli("roster", "confirm", "present/hosts.csv")
            roll_call(cloud)
        yield cloud


def test_no_vm_is_put_on_a_host_that_its_subnet_does_not_reach(tmp_path):
    with by_the_runbook(tmp_path) as cloud:
        assert provision(cloud, subnet="only-r1", host="moved")["outcome"] == "refused"


def test_an_address_that_the_moved_host_hides_is_not_given_out(tmp_path):
    """It says that it cannot see all of its addresses, so it counts as silent for them."""
    with by_the_runbook(tmp_path) as cloud:
        with setting_up():
            with cloud.editing("moved") as tables:
                tables["hosts"] = [{"host": "moved", "unsure": "ips", "unsure_why": "a port's addresses are hidden"}]
            roll_call(cloud)
            assert any(item["cause"] == "unsure" for item in cloud.read(0, "queue"))
        assert provision(cloud, subnet="only-r2", ip="10.2.0.7", host="b")["outcome"] == "refused"


def test_an_address_that_the_moved_host_has_just_taken_is_not_given_out(tmp_path):
    """Only a roll call makes it scan, and the provision must call every host in the subnet's reach."""
    with by_the_runbook(tmp_path) as cloud:
        with cloud.editing("moved") as tables:
            tables |= guest("old", "moved", "10.2.0.7", "only-r2")
        assert provision(cloud, subnet="only-r2", ip="10.2.0.7", host="b")["outcome"] == "refused"
