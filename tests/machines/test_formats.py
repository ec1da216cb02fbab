"""The text that dnsmasq, Open vSwitch, Ceph and tgt write."""

import pytest

from rollcall.agent.machines.hypervisor.disks import unmatched
from rollcall.agent.machines.hypervisor.qemu import Guest, as_domain
from rollcall.agent.machines.network.ovs import allowed_by_port
from rollcall.agent.machines.storage import ceph
from rollcall.agent.machines.storage.tgt import Target, parse_targets
from rollcall.model.ids import main_cidr, subnet_id
from rollcall.model.machine import Blind
from tests.machines.samples import addresses, one

HOST_FILE = """\
fa:16:3e:00:00:01,host-10-0-0-5.openstacklocal,10.0.0.5
FA:16:3E:00:00:02,id:client,named,10.0.0.6,set:port-1
fa:16:3e:00:00:03,tag:dhcpv6,six,[FD00:0::7],[fd00::8]
fa:16:3e:00:00:04,set:port-2
# fa:16:3e:00:00:05,gone,10.0.0.9
"""
TARGETS = """\
Target 1: iqn.2010-10.org.openstack:volume-a
    I_T nexus information:
        I_T nexus: 1
            Initiator: iqn.2004-10.org.example:hv1 alias: none
            Connection: 0
                IP Address: ::ffff:192.0.2.11
    LUN information:
        LUN: 0
            Backing store path: None
        LUN: 1
            Backing store path: /dev/cinder-volumes/volume-a
    Account information:
        chap-user
    ACL information:
        ALL
Target 2: other
    ACL information:
"""


def test_an_address_has_one_key_whatever_its_range():
    assert subnet_id("n", "10.0.0.5") == subnet_id("n", "192.0.2.0/24") != subnet_id("n", "fd00::5")
    assert main_cidr(["10.10.0.0/24", "10.9.0.0/24"]) == "10.9.0.0/24"


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_every_form_of_host_line(machine, tmp_path, newline):
    (tmp_path / "net").mkdir()
    (tmp_path / "just-made").mkdir()
    (tmp_path / "net" / "host").write_text(HOST_FILE, newline=newline)
    (tmp_path / "net" / "pid").write_text("1\n")  # Stale: that process is no dnsmasq.
    # With no server to tell the ranges there is no subnet, so even a registrar's rows only hold.
    whole = machine({"type": "dnsmasq", "directory": str(tmp_path), "registrar": True}).scan().whole
    four, six = ("net-v4", True), ("net-v6", True)
    assert addresses(whole) == {"10.0.0.5": four, "10.0.0.6": four, "fd00::7": six, "fd00::8": six}
    assert one(whole, "ips", ip="10.0.0.6", mac="fa:16:3e:00:00:02", hostname="named")
    assert "subnets" not in whole
    assert "No dnsmasq can be found for network net" in one(whole, "hosts", unsure="ips")["unsure_why"]


def test_a_missing_dnsmasq_folder_is_blind(machine, tmp_path):
    with pytest.raises(Blind, match="typo"):
        machine({"type": "dnsmasq", "directory": str(tmp_path / "typo")}).scan()


def test_only_single_source_addresses_are_taken_from_flows():
    own = "reg5=0x3,in_port=3,dl_src=fa:16:3e:00:00:01"
    flows = f"""
 table=71, priority=95,arp,{own},arp_spa=10.0.0.5 actions=resubmit(,94)
 table=71, priority=95,arp,{own},arp_spa=10.8.0.0/24 actions=resubmit(,94)
 table=71, priority=80,udp,{own},nw_src=0.0.0.0,tp_src=68,tp_dst=67 actions=resubmit(,73)
 table=71, priority=65,ipv6,{own},ipv6_src=fe80::f816:3eff:fe00:1 actions=ct(table=72)
 table=71, priority=65,ipv6,{own},ipv6_src=fd00::5 actions=ct(table=72)
"""
    assert allowed_by_port(flows) == {3: {("fa:16:3e:00:00:01", "10.0.0.5"), ("fa:16:3e:00:00:01", "fd00::5")}}


@pytest.mark.parametrize(
    ("watcher", "address"),
    [("192.0.2.11:0/123", "192.0.2.11"), ("v1:192.0.2.11:0/1", "192.0.2.11"), ("[2001:db8::11]:0/9", "2001:db8::11")],
)
def test_a_watchers_address(watcher, address):
    assert ceph.watcher_address(watcher) == address


def test_targets():
    login, path = ("192.0.2.11", "iqn.2004-10.org.example:hv1"), "/dev/cinder-volumes/volume-a"
    first = Target(1, "iqn.2010-10.org.openstack:volume-a", [login], [path], ["ALL"], ["chap-user"])
    assert list(parse_targets(TARGETS)) == [first, Target(2, "other")]
    for damaged in (TARGETS[:200], "tgtadm: something else"):
        with pytest.raises(Blind):
            list(parse_targets(damaged))


@pytest.mark.parametrize(("option", "ram_mb"), [("512", "512"), ("2G", "2048"), ("size=65536k,slots=2", "64")])
def test_a_stray_guests_memory(option, ram_mb):
    assert as_domain(Guest(7, ["qemu-kvm", "-m", option]), "h1").fields["ram_mb"] == ram_mb


@pytest.mark.parametrize(
    ("option", "value", "source"),
    [
        ("-drive", "if=virtio,file=rbd:pool/data,format=raw", "pool/data"),
        ("-blockdev", '{"driver":"rbd","pool":"p","image":"data"}', "p/data"),
        ("-hda", "/dev/sdb", "/dev/sdb"),
    ],
)
def test_a_stray_guests_disk_may_be_a_volume(option, value, source):
    domain = as_domain(Guest(7, ["qemu-kvm", option, value]), "h1")
    assert [disk.source for disk in unmatched(domain.disks, False)] == [source]
