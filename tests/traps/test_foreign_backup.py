"""The operator picks up another cloud's backup. No estate can say what follows, since its drill has only one."""

import json

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables

HOSTS = ("ours1", "ours2", "ours3")


def vms(host):
    return [row("vms", f"{host}-vm", host, "", "p", 1, 512, "running")]


def test_it_is_refused_with_the_evidence_and_the_right_one_is_then_taken(tmp_path):
    theirs = [row("hosts", f"theirs{n}", "hypervisor", "r1", 8, 8192) for n in range(3)]
    write_tables(tmp_path / "foreign", {"hosts": theirs, "vms": vms("theirs0")})
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", {"vms": vms(host)}) for host in HOSTS})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        refusal = cloud.cli("rebuild", "--backup", "foreign", "--json", codes=[3]) + cloud.log("cli")
        assert "theirs0" in refusal
        assert "ours1" in refusal
        assert not cloud.get(0, "status")[1]["generation"], "the fleet was fenced for the wrong backup"

        cloud.rebuild({"vms": vms("ours1")})
        until(lambda: cloud.get(0, "read", kind="vm", id="theirs0-vm")[1].get("state") == "absent")
        assert cloud.get(0, "read", kind="vm", id="ours1-vm")[1]["state"] == "live"
        assert "theirs" not in json.dumps(cloud.export(0))
