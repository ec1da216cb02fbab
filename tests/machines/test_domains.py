"""From domain XML and switch facts to rows. This needs no libvirt."""

import json

import pytest

from rollcall.agent.machines.hypervisor import departures
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.history import History
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from rollcall.agent.machines.network.ovs import Plug, SwitchView
from rollcall.agent.machines.settings import VolumeAccess
from rollcall.model.machine import Change
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses, as_created, create_order, one, some_uuid

A = Guest(11)
VOLUME = some_uuid("volume")
RBD_DISK = f"""<disk type='network' device='disk'>
  <auth username='cinder'><secret type='ceph' uuid='s-1'/></auth>
  <source protocol='rbd' name='volumes/volume-{VOLUME}'><host name='192.0.2.1' port='6789'/></source>
  <target dev='vda' bus='virtio'/><serial>{VOLUME}</serial><shareable/></disk>"""
LOCAL_DISK = "<disk type='file'><source file='/var/lib/nova/disk'/><target dev='vdb'/><serial>swap</serial></disk>"
CLAIMED, HELD = (SUBNET, False), (SUBNET, True)


def switch(*allowed, name=A.tap, vm=A.vm, mac=A.mac):
    plug = Plug(name, "br-int", False, 1, 7, A.port, vm, A.mac, NETWORK, {}, {(mac, ip) for ip in allowed})
    return Surroundings(SwitchView({"br-int"}, [plug]))


def describe(xml, around=None, describer=None, power="running"):
    return (describer or Describer("h1", {})).describe(parse(xml, power), around or Surroundings()).tables


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_novas_metadata_and_disks(version):
    tables = describe(A.xml(version=version, image=False, disks=RBD_DISK + LOCAL_DISK), switch())
    vm = one(tables, "vms", vm=A.vm, domain=A.name, manager="nova", user="u1", flavor="tiny", root_gb="1", vcpus="1")
    assert [disk["volume"] for disk in json.loads(vm["disks"])] == [VOLUME, ""]
    attachment = one(tables, "attachments", volume=VOLUME, boot="true", shareable="true", servers="192.0.2.1:6789")
    assert (attachment["auth_user"], attachment["secret_uuid"]) == ("cinder", "s-1")
    assert one(tables, "ports", port=A.port, network=NETWORK, mtu="1450")


@pytest.mark.parametrize(
    ("version", "mark", "said"), [("1.1", "", "false"), ("1.1", "<readonly/>", None), (None, "", None)]
)
def test_only_a_writable_disk_of_novas_is_exclusive_for_lack_of_the_mark(version, mark, said):
    tables = describe(A.xml(version=version, disks=RBD_DISK.replace("<shareable/>", mark)), switch())
    assert one(tables, "attachments", volume=VOLUME).get("shareable") == said


def test_a_volume_attached_by_hand_is_known_by_its_name():
    disk = RBD_DISK.replace(f"<serial>{VOLUME}</serial>", "")
    assert one(describe(A.xml(version=None, disks=disk)), "attachments", volume=VOLUME)


@pytest.mark.parametrize(
    ("version", "allowed", "expected"),
    [
        ("1.1", [], {A.ip: CLAIMED}),
        ("1.1", [A.ip, "10.1.0.99"], {A.ip: CLAIMED, "10.1.0.99": HELD}),  # Added, or shared with other ports.
        ("1.1", ["10.1.0.99"], {A.ip: HELD, "10.1.0.99": CLAIMED}),  # Changed since nova wrote the XML.
        ("1.1", [A.ip, "fd00::9"], {A.ip: CLAIMED, "fd00::9": (f"{NETWORK}-v6", True)}),
        ("1.0", [A.ip], {A.ip: CLAIMED}),
        ("1.0", [A.ip, "10.1.0.99"], {A.ip: HELD, "10.1.0.99": HELD}),
    ],
)
def test_every_address_is_held_and_only_sure_ones_are_claimed(version, allowed, expected):
    assert addresses(describe(A.xml(version=version), switch(*allowed))) == expected


def test_a_ports_row_lists_what_it_holds_but_does_not_claim():
    around = switch(A.ip)
    around.switch.plugs[0].allowed.add(("00:00:5e:00:01:01", "10.1.0.99"))
    assert one(describe(A.xml(), around), "ports")["unclaimed"] == "10.1.0.99,00:00:5e:00:01:01,flows"


def test_a_bridges_network_is_not_that_of_its_vlans():
    interface = f"<interface type='bridge'><mac address='{A.mac}'/><source bridge='br0'/>VLAN</interface>"
    for vlan, network in (("", NETWORK), ("<vlan><tag id='5'/></vlan>", "")):
        xml = A.xml(version=None, interface=interface.replace("VLAN", vlan))
        assert one(describe(xml, describer=Describer("h1", {"br0": NETWORK})), "ports")["network"] == network


def test_flows_of_an_earlier_user_of_the_port_number_are_ignored():
    assert addresses(describe(A.xml(), switch("10.1.0.99", mac="fa:16:3e:ff:ff:ff"))) == {A.ip: CLAIMED}


def test_a_port_behind_a_linux_bridge_is_joined_by_its_name():
    assert addresses(describe(A.xml(), switch(name=f"qvo{A.port[:11]}", vm=""))) == {A.ip: CLAIMED}


def test_a_listed_port_with_no_interface_still_holds_its_address():
    assert addresses(describe(A.xml(interface=""))) == {A.ip: ("*", True)}


def test_stopping_a_vm_keeps_what_was_learned_of_its_port():
    describer = Describer("h1", {})
    running = describe(A.xml(), switch("10.1.0.99"), describer)
    assert describe(A.xml(), None, describer, "stopped")["ips"] == running["ips"]
    describer.forget_all_but([])
    assert addresses(describe(A.xml(), None, describer, "stopped")) == {A.ip: ("*", True)}


@pytest.mark.parametrize("mac", ["", "02:00:00:AB:CD:EF"])
def test_a_created_vm_reads_exactly_as_it_was_ordered(mac):
    order = create_order("h1", "]]></rows>\t\x01", "10.1.0.50", volume="v1", mac=mac)
    access = VolumeAccess(protocol="rbd", source="volumes/volume-{volume}", format="raw")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), access)
    assert describe(xml.replace('"MiB">64', '"KiB">65536')) == as_created(order)


def test_a_copy_of_a_created_vm_is_a_vm_of_its_own():
    vm, copy = some_uuid("original"), some_uuid("copy")
    xml = domain_xml(create_order("h1", vm, "10.1.0.50"), "qemu", lambda _: Wiring("bridge", "br0"), None)
    assert one(describe(xml.replace(f"<uuid>{vm}", f"<uuid>{copy}")), "vms", vm=copy, manager="none")


def test_a_disk_that_came_and_went_between_scans_is_told():
    before, between = describe(A.xml(), switch()), describe(A.xml(disks=RBD_DISK), switch())
    passing = {"attachments": between["attachments"]}
    told = list(departures.changes(before, [between], before, ""))
    assert told == [Change(added=passing), Change(removed=passing, why="detached")]


def test_learning_an_addresses_network_is_no_departure():
    assert not list(departures.changes(describe(A.xml()), [], describe(A.xml(), switch()), ""))


def test_a_scan_that_outruns_the_last_event_waits_for_it():
    history, domain = History(), parse(A.xml(), "running")
    history.settle([domain], [])
    history.undefined(A.vm)
    assert history.unexplained(history.mark())
    history.stopped(A.vm, "migrated")
    history.undefined(A.vm)
    history.settle([domain], [])  # Listed just before it left.
    assert not history.unexplained([A.vm])
    assert history.settle([], [A.vm])[0][A.vm].why == "migrated"


@pytest.mark.parametrize(("mac", "is_that_port"), [(A.mac, True), ("02:00:00:00:00:99", False)])
def test_a_card_with_no_device_does_not_pass_for_a_port_that_was_unplugged(mac, is_that_port):
    domain = parse(A.xml(interface=f"<interface type='hostdev'><mac address='{mac}'/></interface>"), "running")
    domain.unplugged = {A.port, f"{A.port}/{A.mac}"}
    port = one(Describer("h1", {}).describe(domain, Surroundings()).tables, "ports")
    assert (port["port"] == A.port) == is_that_port
