"""Small things that the manual says (journal/bugs/manual-and-program.md)."""

import uuid

import pytest

from rollcall.backup import read_backup
from rollcall.model.commands import command
from tests.outsider.small_cloud import SUBNET, decide, rebuilt

NEW = {"act": "addsubnet", "subnet": "new", "network": "other", "cidr": "10.7.0.0/24"}
MALFORMED = [
    NEW | {"gateways": ["10.7.0"]},
    NEW | {"pools": ["10.8.0.1-10.8.0.9"]},
    NEW | {"subnet": "*"},
    NEW | {"cidr": "fe80::%eth0/64"},
    {"act": "roster", "hosts": [{"host": "a", "vcpus": "many"}]},
    {"act": "roster", "hosts": [{"host": "a", "": "x"}]},
    {"act": "roster", "hosts": [{"host": "a", " host": "x"}]},
    {"act": "attest", "hosts": ["x"] * 200_001},
]


def test_bad_requests_and_repeats(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, dark=["b"]) as cloud:
        assert [cloud.post(0, "decide", id=uuid.uuid4().hex, what=what)[0] for what in MALFORMED] == [400] * 8
        strangers = decide(cloud, "attest", hosts=[f"h{number}" for number in range(20_000)])
        assert (strangers["code"], "only 2 are known" in strangers["message"]) == ("no-such-host", True)
        assert "Added" in decide(cloud, **NEW)["summary"]
        assert cloud.get(0, "list", kind="vm", cursor="start\n")[0] == 400
        cloud.cli("get", "vm", "x" * 2000)
        cloud.cli("retire", "--host", "b")
        cloud.cli("retire", "--host", "b", codes=(3,))
        assert "Already retired: b" in cloud.log("cli")


def test_an_id_that_zsh_would_expand_is_quoted():
    assert command("get", "vm", "=ls") == "rollcall get vm '=ls'"
    assert command("get", "vm", "a=b") == "rollcall get vm a=b"


@pytest.mark.parametrize("header", ["host,rack", '"host","rack"', "rack,host"])
def test_files_with_byte_order_marks_may_be_joined(tmp_path, header):
    (tmp_path / "hosts.csv").write_text(f"\ufeff{header}\na,a\n\ufeff{header}\nb,b\n", "utf-8")
    assert read_backup([tmp_path]).rows["hosts"] == 2
