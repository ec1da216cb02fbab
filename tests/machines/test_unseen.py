"""What a hypervisor cannot match is never gone or free: from a domain's XML to the ledger's verdict."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollcall.agent.machines.hypervisor import disks, folders, nova
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.resizes import Resizes
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.network.ovs import Plug, SwitchView
from rollcall.agent.machines.network.southbound import Binding
from rollcall.agent.machines.processes import Process
from rollcall.model.errors import Refused
from rollcall.model.requests import Goal, Ref, Release, Seal
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.plain import states
from tests.machines.samples import NETWORK, PORTS, SUBNET, Guest, one, some_uuid
from tests.sim.truth import merged

A, B = Guest(11), Guest(12)
VOLUME, IMAGE = some_uuid("volume"), some_uuid("image")
RESCUE = "<disk type='file'><source file='/vms/a/disk.rescue'/><target dev='vda'/></disk>"


def rbd(name, serial="", more=""):
    source = f"<source protocol='rbd' name='pool/{name}'/>"
    return f"<disk type='network'>{source}<target dev='vdb'/><serial>{serial}</serial>{more}</disk>"


def plug(name, guest, bridge="br-int", vm=""):
    return Plug(name, bridge, False, 1, 7, guest.port, vm, guest.mac, NETWORK, {}, {(guest.mac, guest.ip)})


def switch(*plugs):
    return Surroundings(SwitchView({"br-int"}, list(plugs)))


def read(xml, around=None, power="running", dormant=None):
    domain = parse(xml, power)
    domain.dormant = dormant and parse(A.xml(disks=dormant), "").disks
    return Describer("hv1", {}).describe(domain, around or switch(plug(A.tap, A)))


def cloud(reading, *ports, attached=VOLUME, stored=VOLUME, clients=()):
    """The backup gives VM A the port of A, these further ports, and a volume."""
    guests = (A, *ports)
    desk = Desk(
        rows(
            hosts=[host_row("hv1"), host_row("st1")],
            subnets=[{"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24"}],
            vms=[{"vm": A.vm, "host": "hv1"}],
            ports=[{"port": each.port, "host": "hv1", "vm": A.vm, "mac": each.mac} for each in guests],
            ips=[{"subnet": SUBNET, "ip": each.ip, "port": each.port} for each in guests],
            volumes=[{"volume": VOLUME, "host": "st1"}],
            attachments=[{"volume": attached, "vm": A.vm, "host": "hv1"}] if attached else [],
        )
    )
    exports = [{"volume": stored, "host": "st1", "client": client} for client in clients]
    desk.join("st1", rows(volumes=[{"volume": stored, "host": "st1", "exports": "open-only"}], exports=exports))
    desk.connect("hv1")
    desk.report("hv1", reading.tables | rows(hosts=[host_row("hv1") | reading.about_host]), made_up=True)
    desk.settle()
    desk.run(3)
    return desk


def is_given(desk, **terms):
    return desk.provision("new", subnet=SUBNET, **terms).outcome == "created"


def test_a_plain_vm_hides_nothing():
    reading = read(A.xml(disks=RESCUE.replace(".rescue", "")))
    assert not {"unsure", "features", "rescued"} & one(reading.tables, "vms").keys()
    desk = cloud(reading, B)
    assert (desk.read("attachment", A.vm, VOLUME), desk.read("port", B.port)) == ("absent", "absent")
    assert desk.read("scope", "cloud") == "complete"
    assert is_given(desk, volume=VOLUME)


def test_a_disk_whose_serial_is_cut_short_is_known_by_its_image():
    desk = cloud(read(A.xml(version=None, disks=rbd(VOLUME, VOLUME.replace("-", "")[:20]))), clients=["hv1"])
    assert (desk.read("attachment", A.vm, VOLUME), desk.read("scope", "cloud")) == ("live", "complete")


@pytest.mark.parametrize("version", [None, "1.1"])
def test_a_disk_that_matches_no_volume_may_be_the_backups(version):
    desk = cloud(read(A.xml(version=version, disks=rbd("data-7"))), clients=["hv1"])
    assert desk.read("attachment", A.vm, VOLUME).startswith("unknown")
    assert desk.read("scope", "cloud") != "complete"
    assert not [item for item in queue(desk.world) if "export" in item.title]


@pytest.mark.parametrize(("filesystem", "is_unsure"), [("ext4", False), ("nfs4", True)])
def test_a_file_may_be_a_volume_only_on_shared_storage(monkeypatch, filesystem, is_unsure):
    monkeypatch.setattr(disks, "mounts_of", lambda _: [("/", "xfs"), ("/vms", filesystem)])
    assert ("unsure" in one(read(A.xml(version=None, disks=RESCUE)).tables, "vms")) == is_unsure


@pytest.mark.parametrize("attached", [VOLUME, ""], ids=["in the backup", "attached since"])
@pytest.mark.parametrize(
    "hiding",
    [
        {"xml": A.xml(disks=RESCUE)},
        {"xml": A.xml(disks=RESCUE), "dormant": rbd(f"volume-{VOLUME}", VOLUME)},
        {"xml": A.xml(disks=rbd("data-7")), "power": "stopped"},
    ],
    ids=["rescued", "rescued, with its saved definition", "stopped, with an unmatched disk"],
)
def test_a_volume_that_a_vm_will_open_again_is_not_free(hiding, attached):
    desk = cloud(read(**hiding), attached=attached)
    if attached or "dormant" in hiding:
        assert desk.read("attachment", A.vm, VOLUME).startswith("live" if "dormant" in hiding else "unknown")
    assert not is_given(desk, volume=VOLUME)


def test_a_migrated_volumes_image_is_in_use():
    reading = read(A.xml(disks=rbd(f"volume-{IMAGE}", VOLUME)), power="stopped")
    assert one(reading.tables, "attachments", volume=VOLUME, backend_id=IMAGE)
    desk = cloud(reading, stored=IMAGE)
    assert desk.read("volume", VOLUME) != "absent"
    assert not is_given(desk, volume=IMAGE)


def passed_through(*guests):
    cards = "".join(f"<interface type='hostdev'><mac address='{each.mac}'/></interface>" for each in guests)
    second = PORTS.format(port=B.port, ip=B.ip).removeprefix("<nova:ports>")
    return read(A.xml(interface=cards).replace("</nova:ports>", second), Surroundings())


def test_two_passed_through_cards_are_novas_two_ports():
    reading = passed_through(A, B)
    assert {port[0] for port in reading.tables["ports"]} == {A.port, B.port}
    desk = cloud(reading, B)
    assert [desk.read("port", each.port) for each in (A, B)] == ["live", "live"]
    assert desk.read("ip", B.ip, SUBNET) == "unknown unconfirmed"
    assert not is_given(desk, ip=B.ip)


NEITHER = Guest(13).xml(version=None).replace(Guest(13).vm, A.vm)  # Its card has the MAC of neither port.


@pytest.mark.parametrize("reading", [passed_through(A), read(NEITHER, Surroundings())])
def test_a_port_that_matches_no_card_is_not_gone(reading):
    desk = cloud(reading, B)
    assert all(desk.read("port", each.port).startswith("unknown") for each in (A, B))
    assert desk.read("scope", "cloud") != "complete"


TRUNK = plug(A.tap, A, "tbr-1", A.vm), plug("tpi-a", A), plug("spi-b", B)
UNDER_OVN = {A.port: Binding(NETWORK, [A.ip], A.mac), B.port: Binding(NETWORK, [B.ip], B.mac, parent=A.port)}


@pytest.mark.parametrize("around", [switch(*TRUNK, plug("spt-b", B, "tbr-1")), Surroundings(bindings=UNDER_OVN)])
def test_a_trunks_subport_is_live_and_its_address_taken(around):
    reading = read(A.xml(), around)
    assert one(reading.tables, "ports", port=A.port, features="trunk", network=NETWORK)
    assert one(reading.tables, "ports", port=B.port, trunk_parent=A.port, mac=B.mac)
    desk = cloud(reading)
    assert (desk.read("port", B.port), desk.read("ip", B.ip, SUBNET)) == ("live", "live")
    assert not is_given(desk, ip=B.ip)


def test_another_trunks_subport_is_not_this_vms():
    assert one(read(A.xml(), switch(*TRUNK, plug("spt-b", B, "tbr-2"))).tables, "ports")["port"] == A.port


def test_the_subports_of_a_trunk_that_is_not_wired_are_not_gone():
    card = (
        f"<interface type='bridge'><mac address='{A.mac}'/><source bridge='tbr-1'/><target dev='{A.tap}'/></interface>"
    )
    desk = cloud(read(A.xml(interface=card), Surroundings(), "stopped"), B)
    assert desk.read("port", B.port).startswith("unknown")


def test_whatever_a_plain_domain_lacks_is_named():
    card = f"<interface type='vhostuser'><mac address='{A.mac}'/><driver name='vhost' queues='4'/></interface>"
    disk = rbd(f"volume-{VOLUME}", VOLUME, "<readonly/><encryption format='luks'/><iotune/>")
    devices = "<controller type='scsi' model='virtio-scsi'/><tpm/>"
    more = "<cputune><shares>1</shares><vcpupin vcpu='0' cpuset='4'/></cputune><never-met/><devices>"
    tables = read(A.xml(interface=card + devices, disks=disk).replace("<devices>", more)).tables
    assert one(tables, "vms", features="cputune/vcpupin devices/tpm never-met", scsi_model="virtio-scsi")
    assert one(tables, "ports", vif="vhostuser", features="driver/queues")
    assert one(tables, "attachments", encryption="luks", readonly="true", features="iotune")


def test_a_port_says_when_only_novas_metadata_gives_its_address():
    silent = plug(A.tap, A)
    silent.allowed = set()
    for around, basis in ((switch(silent), "metadata"), (None, "flows"), (Surroundings(bindings=UNDER_OVN), "ovn")):
        assert one(read(A.xml(), around).tables, "ports", port=A.port)["owned_by"] == basis


def test_no_plan_is_offered_that_the_host_cannot_carry_out(machine):
    cannot = one(machine({"type": "exec", "command": ["echo", "{}"], "timeout_s": 60}).scan().whole, "hosts")["cannot"]
    assert "unassign" in cannot.split()
    reading = read(A.xml())
    reading.add("ips", {"subnet": SUBNET, "ip": A.ip, "port": B.port})
    reading.say("cannot", cannot)
    desk = cloud(reading)
    desk.run(11)
    (conflict,) = [item for item in queue(desk.world) if A.ip in item.title]
    assert not [command for command in conflict.commands if "resolve" in command]
    with pytest.raises(Refused, match="no way to unassign"):
        plans.draft(desk.world, Goal(goal="resolve", ref=Ref(kind="ip", id=A.ip, within=SUBNET), keep=A.port))


UNLISTED = "10.1.0.77"


def unfiltered():
    bare = plug(A.tap, A)
    bare.allowed = set()
    return switch(bare)


@pytest.mark.parametrize("around", [unfiltered(), Surroundings()], ids=["no port security", "Linux bridge"])
def test_an_address_that_only_a_witness_would_show_is_not_free_without_one(around):
    desk = cloud(read(A.xml(), around))
    desk.restart()
    assert desk.read("ip", UNLISTED, SUBNET) == "unknown unconfirmed"
    assert "complete" not in (desk.read("scope", "cloud"), desk.read("scope", f"subnet:{SUBNET}"))
    refusal = desk.provision("early", subnet=SUBNET, ip=UNLISTED)
    assert refusal.outcome == "refused" and "dnsmasq" in refusal.problem.next_step
    (item,) = (each for each in queue(desk.world) if each.cause == "needs-witness")
    assert set(item.blocks) == {"cloud", f"subnet:{SUBNET}"} and A.port in item.commands[0]

    subnet = {"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24"}
    desk.join("sw1", rows(subnets=[subnet], ips=[{"subnet": SUBNET, "ip": UNLISTED, "host": "sw1", "witness": "true"}]))
    desk.settle()
    assert desk.provision("taken", subnet=SUBNET, ip=UNLISTED).problem.code == "ip-taken"
    assert "needs-witness" not in {each.cause for each in queue(desk.world)}
    assert desk.provision("unsealed", subnet=SUBNET, ip="10.1.0.78").problem.code == "subnet-blocked"
    desk.decide(Seal())
    assert is_given(desk, ip="10.1.0.78")


@pytest.mark.parametrize(("network", "is_apart"), [(some_uuid("another network"), True), ("blue", False), ("", False)])
def test_such_a_port_leaves_a_subnet_alone_only_if_it_is_surely_on_another_network(network, is_apart):
    elsewhere = unfiltered()
    elsewhere.switch.plugs[0].network = network
    desk = cloud(read(A.xml(), elsewhere))
    assert (desk.read("scope", f"subnet:{SUBNET}") == "complete") == is_apart
    assert ("needs-witness" in {each.cause for each in queue(desk.world)}) != is_apart


@pytest.mark.parametrize("networks", [NETWORK, ""], ids=["that network", "an agent that names none"])
def test_the_subnet_closes_once_its_host_has_such_a_port_there_too(networks):
    desk, doubt = cloud(read(A.xml())), host_row("hv1") | {"needs_witness": "p"}
    before = doubt | {"unwitnessed": some_uuid("another network")}
    desk.report("hv1", rows(hosts=[before]), rows(hosts=[host_row("hv1")]))
    assert is_given(desk, ip=UNLISTED)
    desk.report("hv1", rows(hosts=[doubt | {"unwitnessed": networks}]), rows(hosts=[before]))
    assert desk.provision("later", subnet=SUBNET, ip="10.1.0.78").problem.code == "subnet-blocked"


def test_a_port_whose_addresses_are_shown_needs_no_witness():
    for around in (None, Surroundings(bindings=UNDER_OVN)):
        assert is_given(cloud(read(A.xml(), around)), ip=UNLISTED)


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_folder_without_a_domain_is_found(monkeypatch, tmp_path, is_shared):
    monkeypatch.setattr(nova, "is_local_file", lambda *_: not is_shared)
    for name in (A.vm, B.vm, "_base", f"{VOLUME}_del"):
        (tmp_path / name).mkdir()
    both, watching, restarted = [parse(each.xml(), "running") for each in (A, B)], folders.Folders(), folders.Folders()
    watching.note(both, {})
    assert not list(watching.without_domain(nova.View(instances=tmp_path)))
    watching.note([], {A.vm: "deleted", B.vm: "migrated"})
    assert set(watching.without_domain(nova.View(instances=tmp_path))) == {tmp_path / A.vm}
    watching.lost_events()
    assert set(watching.without_domain(nova.View(instances=tmp_path))) == {tmp_path / A.vm} | (
        set() if is_shared else {tmp_path / B.vm}
    )
    restarted.note(both[1:], {})
    assert list(restarted.without_domain(nova.View(instances=tmp_path))) == ([] if is_shared else [tmp_path / A.vm])
    watching.note(both, {})
    assert not list(watching.without_domain(nova.View(instances=tmp_path)))


@pytest.mark.parametrize("is_shared", [False, True])
def test_the_folder_that_a_resize_has_set_aside_is_found(monkeypatch, tmp_path, is_shared):
    monkeypatch.setattr(nova, "is_local_file", lambda *_: not is_shared)
    for name in (f"{A.vm}_resize", A.vm, B.vm, "old_resize"):
        (tmp_path / name).mkdir()
    found = Resizes()
    assert found.vms(nova.View(), [tmp_path]) == {A.vm}
    (tmp_path / f"{B.vm}_resize").mkdir()
    found.forget()
    assert found.vms(nova.View(), [tmp_path]) == {A.vm, B.vm}


@pytest.mark.parametrize("is_shared", [False, True])
def test_so_is_a_stopped_vm_whose_folder_has_gone(monkeypatch, tmp_path, is_shared):
    monkeypatch.setattr(nova, "is_local_file", lambda *_: not is_shared)
    (tmp_path / A.vm).mkdir()
    assert Resizes().erased(nova.View(), [tmp_path / A.vm, tmp_path / B.vm]) == {B.vm}
    assert not is_shared or not Resizes().erased(nova.View(), [tmp_path / "silent" / B.vm])


def test_any_vm_may_have_one_on_a_file_server_that_does_not_answer(monkeypatch, tmp_path):
    monkeypatch.setattr(nova, "is_local_file", lambda *_: False)
    assert Resizes().vms(nova.View(), [tmp_path / "gone"]) == {"*"}


class Watching:
    """An agent that scans once a minute, by a clock of its own."""

    def __init__(self, monkeypatch, root, is_shared, *guests):
        self.now, self.folders, self.view = 0, folders.Folders(), nova.View(instances=root)
        log = f"<serial type='file'><source path='{root}/{{}}/console.log'/></serial>"
        self.domains = [parse(guest.xml(disks=log.format(guest.vm)), "running") for guest in guests]
        monkeypatch.setattr(nova, "is_local_file", lambda *_: not is_shared)
        monkeypatch.setattr(folders, "time", SimpleNamespace(monotonic=lambda: self.now))

    def free(self, minutes):
        for _ in range(minutes):
            self.now += 60
            self.folders.note(self.domains, {})

    def is_sure_when_held(self, **departed):
        self.folders.note(self.domains, departed)
        return not (list(self.folders.without_domain(self.view)) or self.folders.may_miss_one(self.view))


@pytest.mark.parametrize(("where", "guests"), [("shared", ()), ("shared", (B,)), ("out of sight", (B,))])
def test_an_agent_that_may_have_missed_the_start_of_a_hard_reboot_is_unsure(monkeypatch, tmp_path, where, guests):
    (tmp_path / A.vm).mkdir()
    agent = Watching(monkeypatch, tmp_path if where == "shared" else tmp_path / "none", where == "shared", *guests)
    assert not agent.is_sure_when_held()
    agent.now += 3600  # Blind, and still held.
    assert not agent.is_sure_when_held()
    agent.free(6)
    assert not agent.is_sure_when_held()
    agent.free(6)
    assert agent.is_sure_when_held()
    agent.folders.lost_events()
    assert not agent.is_sure_when_held()


@pytest.mark.parametrize(
    ("settings", "instances"),
    [
        ("[libvirt]\ninstances_path = /other", "/var/lib/nova/instances"),
        ("[DEFAULT]\nstate_path = /srv/old\nstate_path = /srv/nova\nformat = %(x)s", "/srv/nova/instances"),
        ("[DEFAULT]\nstate_path = /srv\ninstances_path = '${state_path}/vms'", "/srv/vms"),
        ("[DEFAULT]\ninstances_path = $pybasedir/vms", None),
        ("no section", None),
    ],
)
@pytest.mark.parametrize("option", ["--config-file {}/nova.conf", "--config-file={}/nova.conf", "--config-dir {}"])
def test_the_folders_are_where_novas_configuration_says(tmp_path, option, settings, instances):
    (tmp_path / "nova.conf").write_text(settings)
    view = nova.view_of(Process(os.getpid(), ["nova-compute", *option.format(tmp_path).split()]))
    assert view.instances == (instances and Path(instances))
    assert instances or folders.Folders().may_miss_one(view)


def test_folders_on_a_local_disk_need_no_watching(monkeypatch, tmp_path):
    (tmp_path / B.vm).mkdir()
    assert Watching(monkeypatch, tmp_path, False, B).is_sure_when_held()
    (tmp_path / B.vm).rename(tmp_path / "_base")
    assert Watching(monkeypatch, tmp_path, False).is_sure_when_held()


def test_a_vm_that_came_and_lost_its_domain_between_two_scans_counts_as_long_as_the_hold(monkeypatch, tmp_path):
    agent = Watching(monkeypatch, tmp_path, True, B)
    agent.free(11)
    (tmp_path / A.vm).mkdir()
    assert not agent.is_sure_when_held(**{A.vm: "deleted"})
    agent.now += 3600
    assert not agent.is_sure_when_held()
    agent.free(11)
    assert agent.is_sure_when_held()


@pytest.mark.parametrize("is_seen_back", [False, True])
def test_a_migration_explains_a_folder_only_until_the_vm_returns(monkeypatch, tmp_path, is_seen_back):
    monkeypatch.setattr(nova, "is_local_file", lambda *_: True)
    (tmp_path / A.vm).mkdir()
    here, watching = [parse(A.xml(), "running")], folders.Folders()
    watching.note(here, {})
    watching.note([], {A.vm: "migrated"})
    watching.note([], {})
    assert not list(watching.without_domain(nova.View(instances=tmp_path)))
    if is_seen_back:
        watching.note(here, {})
    watching.note([], {} if is_seen_back else {A.vm: "deleted"})
    assert set(watching.without_domain(nova.View(instances=tmp_path))) == {tmp_path / A.vm}


def test_an_old_reading_of_an_images_watchers_proves_no_attachment_gone():
    desk = cloud(read(A.xml(disks=rbd(f"volume-{VOLUME}", VOLUME))))
    desk.join("hv2")
    desk.cut("hv2")
    desk.report("hv1", removed={"attachments": [desk.world.claims.current("attachments", (VOLUME,))[0].row]})
    desk.settle()
    assert desk.read("attachment", A.vm, VOLUME) == "unknown unconfirmed"


@pytest.mark.parametrize("was_reported", [False, True])
def test_a_vm_whose_folder_a_dead_nova_left_on_shared_storage_is_not_gone(monkeypatch, tmp_path, was_reported):
    """B has no folder, and is gone."""
    (tmp_path / A.vm).mkdir()
    agent = Watching(monkeypatch, tmp_path, True)
    agent.free(1)
    assert agent.folders.may_miss_one(agent.view)
    plain = rows(hosts=[host_row("hv1")])
    listing = rows(hosts=[host_row("hv1") | {"folders": " ".join(agent.folders.shared(agent.view))}])
    guests = merged(
        read(A.xml(disks=rbd(f"volume-{VOLUME}", VOLUME))).tables, read(B.xml(), switch(plug(B.tap, B))).tables
    )
    places = rows(hosts=[host_row("st1")], subnets=[{"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24"}])
    desk, before = Desk(merged(plain, places, guests)), guests if was_reported else {}
    desk.join("st1", rows(volumes=[{"volume": VOLUME, "host": "st1"}]))
    desk.join("hv1", before)
    desk.report("hv1", listing, removed=merged(plain, before))
    desk.settle()
    desk.decide(Seal())
    desk.decide(Release())
    desk.restart()
    desk.roll_call()
    assert states(desk, "vm") == {A.vm: "unknown", B.vm: "absent"}
    assert states(desk, "ip") == {A.ip: "unknown", B.ip: "absent"}
    assert states(desk, "attachment") == {A.vm: "unknown"}
    assert desk.provision("one", subnet=SUBNET, ip=A.ip).outcome == "refused"
    assert desk.provision("two", subnet=SUBNET, volume=VOLUME).outcome == "refused"
    assert desk.provision("three", subnet=SUBNET, ip=B.ip).outcome == "created"
    assert "folders" in [item.cause for item in queue(desk.world)]
    desk.report("hv1", plain, removed=listing)
    desk.roll_call()
    assert desk.read("vm", A.vm) == "absent"
