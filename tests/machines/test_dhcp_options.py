"""The lines are in the forms that neutron's DHCP agent writes."""

import os

import pytest

from rollcall.agent.machines.network import dnsmasq
from rollcall.agent.machines.network.dhcp_options import options_by_tag
from rollcall.agent.machines.processes import Process
from rollcall.model.dhcp import Options, pack, unpack
from tests.machines.samples import one

OPTS = """tag:subnet-a,option:dns-server,192.0.2.53,192.0.2.1
tag:subnet-a,option:classless-static-route,10.1.0.0/24,0.0.0.0,10.9.0.0/16,10.0.0.9,169.254.169.254/32,10.0.0.2,0.0.0.0/0,10.0.0.1
tag:subnet-a,249,10.9.0.0/16,10.0.0.9
tag:subnet-a,option:router,10.0.0.1
tag:subnet-b,option:dns-server
tag:subnet-b,option:router
tag:subnet-c,option6:dns-server,[2001:db8::53]
tag:subnet-d,option6:domain-search,openstacklocal
tag:port-p,option:dns-server,tag:subnet-d,option:router,10.0.0.66"""


def test_each_subnet_has_its_own_options_and_none_of_a_ports():
    found = options_by_tag(OPTS)
    assert found == {
        "subnet-a": Options("10.0.0.1", ("192.0.2.53", "192.0.2.1"), (("10.9.0.0/16", "10.0.0.9"),)),
        "subnet-b": Options(dns=()),
        "subnet-c": Options(dns=("2001:db8::53",)),
        "subnet-d": Options(),
    }
    assert unpack(pack(found)) == found


def test_more_than_a_row_can_hold_are_left_unread():
    assert pack({f"{number:036}": Options("10.0.0.1") for number in range(2000)}) == ""


@pytest.mark.parametrize(
    ("option", "client", "has_any"),
    [("", "", False), ("tag:port-p,option:bootfile-name,pxelinux.0", "", True), ("", "id:mine,", True)],
)
def test_a_host_says_whether_it_serves_a_ports_own_options(machine, tmp_path, monkeypatch, option, client, has_any):
    (folder := tmp_path / "dhcp/net").mkdir(parents=True)
    (folder / "host").write_text(f"fa:16:3e:00:00:02,{client}named,10.1.0.6\n")
    (folder / "opts").write_text(f"tag:subnet-s,option:router,10.1.0.1\n{option}")
    process = Process(os.getpid(), ["dnsmasq", "--dhcp-range=set:subnet-s,10.1.0.0,static,255.255.255.0,86400s"])
    monkeypatch.setattr(dnsmasq, "_servers", lambda _: ({folder: process}, []))
    whole = machine({"type": "dnsmasq", "directory": str(folder.parent)}).scan().whole
    assert ("port_options" in one(whole, "hosts")) == has_any
