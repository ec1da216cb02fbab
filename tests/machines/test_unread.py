"""What a definition or a file says in a less usual place is held too."""

from dataclasses import replace

import pytest

from rollcall.agent.machines.hypervisor import qemu
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer
from rollcall.agent.machines.network import dnsmasq
from rollcall.agent.machines.processes import Process
from rollcall.agent.machines.storage.tgt import Targets
from rollcall.model.requests import AddSubnet, ReleaseVolumes
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import NETWORK, PORTS, SUBNET, Guest, addresses, find, one
from tests.machines.test_unseen import IMAGE, VOLUME, A, B, cloud, is_given, plug, rbd, read, switch

DEVICE = f"<source dev='/dev/cinder-volumes/volume-{VOLUME}'/>"
BASE = f"<backingStore type='block'>{DEVICE}</backingStore>"
MAPPED = f"/dev/mapper/cinder--volumes-volume--{VOLUME.replace('-', '--')}"


def local(inside=""):
    return f"<disk type='file'><source file='/vms/a.qcow2'/>{inside}<target dev='vda'/></disk>"


def card(inside, guest=A):
    return f"<interface type='ethernet'><mac address='{guest.mac}'/><target dev='{guest.tap}'/>{inside}</interface>"


def filtered(*ips, name="IP"):
    return f"<filterref>{''.join(f'<parameter name={name!r} value={ip!r}/>' for ip in ips)}</filterref>"


def with_next_boot(**saved):
    domain = parse(A.xml(version=None), "running")
    domain.add_next_boot(parse(A.xml(version=None, **saved), ""))
    return Describer("hv1", {}).describe(domain, switch(plug(A.tap, A)))


@pytest.mark.parametrize("attached", [VOLUME, ""], ids=["in the backup", "attached since"])
@pytest.mark.parametrize(
    "disk",
    [
        local(f"<backingStore type='file'><source file='/vms/b'/>{BASE}</backingStore>"),
        local(f"<mirror type='block' job='copy'>{DEVICE}</mirror>"),
        f"<disk type='block'><source dev='{MAPPED}'/><target dev='vdb'/></disk>",
    ],
    ids=["under two snapshots", "a block copy's target", "by its mapper name"],
)
def test_a_volume_that_a_running_guest_uses_is_not_given_out(disk, attached):
    desk = cloud(read(A.xml(version=None, disks=disk)), attached=attached)
    assert desk.read("attachment", A.vm, VOLUME) == "live"
    assert not is_given(desk, volume=VOLUME)


def test_a_stray_guests_volume_is_known_by_its_mapper_name():
    domain = qemu.as_domain(qemu.Guest(1, ["qemu", "-drive", f"file={MAPPED},if=virtio"]), "hv1")
    assert [disk.volume for disk in domain.disks] == [VOLUME]


def test_clones_may_rest_on_one_volume():
    disk = local(BASE)
    reading = read(A.xml(version=None, disks=disk))
    for table, more in read(B.xml(version=None, disks=disk), switch(plug(B.tap, B))).tables.items():
        reading.tables[table] += more
    assert cloud(reading).read("scope", "cloud") == "complete"


def test_a_volumes_own_template_raises_no_doubt_but_an_overlays_unknown_base_does():
    base = "<backingStore type='network'><source protocol='rbd' name='pool/base'/></backingStore>"
    assert "unsure" not in one(read(A.xml(version=None, disks=rbd(f"volume-{IMAGE}", more=base))).tables, "vms")
    assert one(read(A.xml(version=None, disks=local(base))).tables, "vms", unsure="attachments")


@pytest.mark.parametrize("source", ["dev='/dev/mapper/mpatha'", "protocol='iscsi' name='iqn.2020-01.org:data/1'"])
def test_a_nameless_base_that_is_not_rbd_may_be_a_volume(source):
    base = f"<backingStore type='{'block' if 'dev=' in source else 'network'}'><source {source}/></backingStore>"
    assert one(read(A.xml(version=None, disks=rbd(f"volume-{IMAGE}", more=base))).tables, "vms", unsure="attachments")


def test_a_volume_in_the_saved_definition_alone_is_not_given_out():
    assert not is_given(cloud(with_next_boot(disks=rbd(f"volume-{VOLUME}")), attached=""), volume=VOLUME)
    assert is_given(cloud(with_next_boot(), attached=""), volume=VOLUME)


def test_nor_is_an_address():
    assert not is_given(cloud(with_next_boot(interface=card("") + card(filtered(B.ip), B))), ip=B.ip)
    assert is_given(cloud(with_next_boot()), ip=B.ip)


@pytest.mark.parametrize(
    ("inside", "ip"),
    [
        (filtered("fd00::5", name="IPV6"), "fd00::5"),
        (f"<source><ip address='192.0.2.1' peer='{B.ip}'/></source>", B.ip),
        (f"<ip address='{B.ip}' prefix='24'/>", B.ip),
    ],
)
def test_an_address_that_a_card_names_is_reported(inside, ip):
    assert ip in addresses(read(A.xml(version=None, interface=card(inside)), switch(), "stopped").tables)


def test_two_ports_of_one_vm_may_have_one_mac():
    twin = Guest(12)
    twin.mac = A.mac
    plugs = [plug(A.tap, A, vm=A.vm), plug(twin.tap, twin, vm=A.vm)]
    plugs[1].network = "other"
    xml = A.xml(interface=card("") + card("", twin))
    second = PORTS.format(port=twin.port, ip=twin.ip).removeprefix("<nova:ports>")
    tables = read(xml.replace("</nova:ports>", second), switch(*plugs)).tables
    assert {port["port"]: port["network"] for port in find(tables, "ports")} == {A.port: NETWORK, twin.port: "other"}
    assert addresses(tables) == {A.ip: (SUBNET, False), twin.ip: ("other-v4", False)}


def test_one_volume_on_two_paths_is_one_attachment():
    desk = cloud(read(A.xml(disks=rbd("x", VOLUME) + rbd("y", VOLUME).replace("vdb", "vdc"))), clients=["hv1"])
    assert (desk.read("attachment", A.vm, VOLUME), desk.read("scope", "cloud")) == ("live", "complete")


@pytest.fixture
def served(tmp_path, monkeypatch):
    """A network's folder, with a dnsmasq running for it."""
    (folder := tmp_path / "net").mkdir()
    server = Process(0, ["dnsmasq", "--dhcp-range=set:subnet-s,10.1.0.0,static,255.255.255.0,86400s"])
    monkeypatch.setattr(dnsmasq, "_servers", lambda _: ({folder: server}, []))
    return folder


def test_a_running_dnsmasq_whose_host_file_is_missing_is_unsure(machine, served):
    node = machine({"type": "dnsmasq", "directory": str(served.parent), "registrar": True})
    assert "host is missing" in one(node.scan().whole, "hosts", unsure="ips")["unsure_why"]
    (served / "host").touch()
    assert "unsure" not in one(node.scan().whole, "hosts")


def test_a_tenants_mistyped_option_is_skipped(machine, served):
    (served / "host").touch()
    (served / "opts").write_text("tag:subnet-s,option:router,10.1.0.1\ntag:port-1,option:router,10.1.0.2544\n")
    whole = machine({"type": "dnsmasq", "directory": str(served.parent)}).scan().whole
    assert list(addresses(whole)) == ["10.1.0.1"]


def test_a_segments_folder_is_read(machine, tmp_path):
    for segment, guest in (("77", A), ("78", B)):
        (folder := tmp_path / segment / NETWORK).mkdir(parents=True)
        (folder / "host").write_text(f"{guest.mac},name,{guest.ip}\n")
    whole = machine({"type": "dnsmasq", "directory": str(tmp_path)}).scan().whole
    assert addresses(whole) == {A.ip: (SUBNET, True), B.ip: (SUBNET, True)}


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_volume_that_tgtd_has_forgotten_is_not_free_while_a_hypervisor_is_silent(machine, monkeypatch, is_listed):
    monkeypatch.setattr(Targets, "_sizes", lambda _: {VOLUME: 1})
    monkeypatch.setattr(Targets, "_targets", lambda _: [])
    volumes = machine({"type": "tgt"}, kind="storage").scan().whole["volumes"]
    attached = [{"volume": VOLUME, "vm": A.vm, "host": "hv2"}] * is_listed
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2", "r2"), host_row("st1")], attachments=attached))
    desk.join("st1", {"volumes": [(VOLUME, "st1", *volumes[0][2:])]})
    desk.join("hv1")
    desk.join("hv2", rack="r2")
    desk.settle()
    desk.decide(AddSubnet(subnet=SUBNET, network=NETWORK, cidr="10.1.0.0/24"))
    desk.cut("hv2")
    desk.run(3)
    assert desk.read("attachment", A.vm, VOLUME) == "unknown unconfirmed"
    assert desk.provision("new", subnet=SUBNET, volume=VOLUME).problem.code in ("volume-taken", "volume-unknown")
    desk.join("hv2", rack="r2")
    desk.roll_call()
    if is_listed:  # Nobody saw its VM deleted.
        desk.decide(ReleaseVolumes(volumes=[VOLUME]))
    assert desk.provision("later", subnet=SUBNET, volume=VOLUME).outcome == "created"


@pytest.mark.parametrize("ports", [(A.port, B.port), ("",)], ids=["for each port", "for any"])
def test_two_routers_may_both_permit_an_address_that_the_backup_calls_shared(ports):
    floating = {"subnet": SUBNET, "ip": "10.1.0.254", "shared": "true"}
    seen = {}
    for guest in (A, B):
        xml = guest.xml(version=None, interface=card(filtered(guest.ip, floating["ip"]), guest))
        for table, more in read(xml, switch(replace(plug(guest.tap, guest), allowed=set()))).tables.items():
            seen.setdefault(table, []).extend(more)
    desk = Desk(rows(hosts=[host_row("hv1")], ips=[floating | {"port": port} for port in ports]))
    desk.join("hv1", seen)
    desk.settle()
    assert desk.read("ip", floating["ip"], SUBNET) == "live"


@pytest.mark.parametrize("has_a_script", [False, True])
def test_only_a_node_whose_sources_can_report_no_address_says_so(machine, monkeypatch, has_a_script):
    monkeypatch.setattr(Targets, "_sizes", lambda _: {})
    monkeypatch.setattr(Targets, "_targets", lambda _: [])
    script = {"type": "exec", "command": ["echo", '{"hosts": [{"only_stores": true}]}']}
    (row,) = machine({"type": "tgt"}, *[script] * has_a_script, kind="storage").scan().whole["hosts"]
    assert ("only_stores" in row[-1]) != has_a_script
