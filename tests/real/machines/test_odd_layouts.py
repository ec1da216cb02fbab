"""What a source has never met still holds its addresses, or raises a doubt. Against the real programs."""

import contextlib
import json
import time

import pytest

from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses, find, one, some_uuid
from tests.real.lab.containers import Container
from tests.real.lab.hypervisor import start_libvirt, start_ovs
from tests.real.lab.nodes import Node, wait_for
from tests.real.machines.conftest import NUMBERS
from tests.real.machines.guests import boot, plug, qemu_pids, virsh
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_network import A, ovn
from tests.real.machines.test_storage import HV1, IQN, POOL, ceph, export, tgt

__all__ = ["ceph", "ovn", "tgt"]
PATIENT = {"timeout_s": 60}


def scan(node, kind, type, **source):
    with RemoteMachine(node, kind, {"type": type} | PATIENT | source) as machine:
        return machine.whole()


def shell(node, script):
    return node.run("sh", "-ec", script)


def test_a_hypervisor_holds_its_own_addresses_and_its_neighbours(bare):
    start_ovs(bare)
    start_libvirt(bare)
    shell(
        bare,
        """ovs-vsctl add-port br-int mgmt -- set interface mgmt type=internal
        ovs-vsctl add-port br-int ten tag=10 -- set interface ten type=internal
        ip link add eth1 up type veth peer name far; ip link add br7 up type bridge
        ip address add 10.1.0.9/24 dev mgmt; ip address add 10.2.0.9/24 dev ten; ip address add 10.3.0.9/24 dev eth1
        ip address add 10.4.0.9/24 dev far; ip route add default via 10.3.0.1
        ip neighbour add 10.3.0.7 lladdr 02:00:00:00:00:07 dev eth1""",
    )
    vlan = "<forward mode='bridge'/><bridge name='br-int'/><virtualport type='openvswitch'/><vlan><tag id='10'/></vlan>"
    for name, how in (("vlan", vlan), ("direct", "<forward mode='bridge'><interface dev='eth1'/></forward>")):
        virsh(bare, "net-create", "/dev/stdin", input=f"<network><name>{name}</name>{how}</network>")
    card = f"<interface type='bridge'><mac address='{A.mac}'/><source bridge='br7'/></interface>"
    virsh(bare, "define", "/dev/stdin", input=A.xml(version=None, interface=card))
    heard = {f"10.5.0.{number}": "e-v4" for number in range(100, 200)} | {"fd00::77": "e-v6"}
    shell(bare, "\n".join(f"ip neighbour add {ip} lladdr {A.mac} dev br7" for ip in heard))
    whole = scan(bare, "hypervisor", "libvirt", networks={"br-int": "a", "vlan": "b", "direct": "c", "br7": "e"})
    held = {"10.1.0.9": "a-v4", "10.2.0.9": "b-v4"} | heard
    held |= dict.fromkeys(("10.3.0.9", "10.3.0.1", "10.3.0.7"), "c-v4")
    assert addresses(whole) == {ip: (subnet, True) for ip, subnet in held.items()}
    assert "unsure" not in one(whole, "hosts") and "10.4.0.9" in one(whole, "hosts")["aliases"].split()


def test_a_routers_port_is_found_behind_a_pair_and_in_any_namespace(bare):
    start_ovs(bare)
    shell(bare, "mkdir /run/netns; touch /run/netns/qrouter-stale")
    box = Container(bare, "l3", "/run/netns", host_pids=True)
    for number, (node, namespace, is_pair) in enumerate(
        [(bare, "qrouter-1", True), (box, "qrouter-2", False), (box, "qrouter-3", True), (bare, "qlbaas-4", False)], 1
    ):
        port, device = Guest(number), f"qg-{number}"
        port.vm, port.tap = "", port.tap if is_pair else device
        if is_pair:
            bare.run("ip", "link", "add", port.tap, "up", "type", "veth", "peer", "name", device)
        else:
            bare.run("ovs-vsctl", "add-port", "br-int", device, "--", "set", "interface", device, "type=internal")
        plug(bare, port)
        shell(node, f"ip netns add {namespace}; ip link set {device} netns {namespace} up")
        node.run("ip", "-netns", namespace, "address", "add", f"{port.ip}/24", "dev", device)
        shell(node, f"ip netns exec {namespace} iptables -t nat -N neutron-l3-agent-float-snat")
        node.run("ip", "-netns", namespace, "route", "add", f"10.9.{number}.0/24", "via", "10.1.0.99")
    with RemoteMachine(bare, "switch", {"type": "ovs"} | PATIENT) as machine:
        for _ in range(3):  # Routers take turns.
            read = find(whole := machine.whole(), "ips", router_read="true")
    assert {each["ip"]: each["routes"] for each in read} == {Guest(n).ip: f"10.9.{n}.0/24,10.1.0.99" for n in (1, 2, 3)}
    assert addresses(whole) == {Guest(number).ip: (SUBNET, True) for number in range(1, 5)}
    assert "unsure" not in one(whole, "hosts")


def test_a_base_is_found_through_an_absolute_link_in_libvirts_container(bare):
    start_libvirt(box := Container(bare, "libvirt", "/var/lib/nova", "/etc/libvirt", host_pids=True))
    shell(
        box,
        f"""cd /var/lib/nova; mkdir real; ln -s $PWD/real images
        qemu-img create -f qcow2 -u -F raw -b rbd:volumes/volume-{some_uuid()} images/top 1G""",
    )
    disk = "<disk type='file'><driver type='qcow2'/><source file='/var/lib/nova/images/top'/><target dev='vda'/></disk>"
    virsh(box, "define", "/dev/stdin", input=A.xml(version=None, disks=disk))
    whole = scan(bare, "hypervisor", "libvirt")
    assert find(whole, "attachments", volume=some_uuid()) and "unsure" not in one(whole, "hosts")


def test_a_paused_vm_that_was_restored_is_not_migrating(hv1):
    boot(hv1, A)
    for step in ("suspend", "managedsave", "start"):
        virsh(hv1, step, A.name)
    assert one(scan(hv1, "hypervisor", "libvirt"), "vms")["power"] == "paused"


def test_two_guests_that_were_started_alike_are_two(hv1):
    for name in ("first", "second"):
        hv1.start(name, "qemu-system-x86_64", "-uuid", A.vm, "-S", "-nodefaults", "-display", "none")
    try:
        wait_for("both", lambda: hv1.run("ps", "-eo", "comm").count("qemu-system") == 2 and qemu_pids(A.vm))
        assert len(find(scan(hv1, "hypervisor", "libvirt"), "vms", vm=A.vm)) == 2
    finally:
        for name in ("first", "second"):
            hv1.stop(name)


def test_ovn_keeps_back_what_any_of_its_tables_names(ovn):
    switch = f"neutron-{NETWORK}"
    shell(ovn, f"ovn-nbctl lb-add web 10.1.0.8:80 {A.ip}:80 tcp -- ls-lb-add {switch} web")
    with RemoteMachine(ovn, "switch", {"type": "ovn"} | PATIENT) as machine:
        for kept, change in {
            "10.1.0.60": f"lsp-set-port-security {A.port} '{A.mac} {A.ip} 10.1.0.60'",
            "10.1.0.128-10.1.0.131": f"lsp-set-port-security {A.port} '{A.mac} 10.1.0.128/30 0.0.0.0/0'",
            "10.1.0.61": f"fwd-group-add group {switch} 10.1.0.61 {A.mac} {A.port}",
            "10.1.0.62": f"""set load_balancer web 'ip_port_mappings:{A.ip}="p:10.1.0.62"'""",
            "10.1.0.63": "set logical_switch_port open options:of_a_later_release=10.1.0.63",
            "10.1.0.64": f"static-mac-binding-add lrp-g 10.1.0.64 {A.mac}",
        }.items():
            before = one(machine.whole(), "subnets", subnet=SUBNET).get("kept_back", "").split()
            shell(ovn, f"ovn-nbctl {change}")
            now = one(machine.whole(), "subnets", subnet=SUBNET).get("kept_back", "").split()
            assert set(now).difference(before) == {kept}


def test_an_address_that_ovn_forwards_is_held_though_another_network_has_its_number(ovn):
    shell(ovn, f"ovn-nbctl lb-add own 10.1.0.40:80 {A.ip}:80 tcp -- ls-lb-add neutron-{NETWORK} own")
    shell(ovn, f"ovn-nbctl lb-add door {A.ip}:22 192.168.7.5:22 tcp -- lr-lb-add router door")
    assert addresses(scan(ovn, "switch", "ovn"), subnet="*").keys() == {A.ip, "198.51.100.9"}


def test_no_text_of_a_tenants_blinds_the_ovn_agent(ovn):
    ovn.run(
        "ovn-nbctl", "set", "logical_switch_port", A.port, 'external_ids:"neutron:device_id"=' + json.dumps("a\x1fb")
    )
    assert A.ip in addresses(scan(ovn, "switch", "ovn"))


@pytest.fixture
def members():
    """Of a cluster that is slow to notice a loss. The first is its leader."""
    nodes = [Node(f"member{number}", next(NUMBERS)).boot() for number in range(3)]
    for node in nodes:
        own = f"tcp:{node.address}:6643"
        create = f"--election-timer=600000 create-cluster /run/ovn/nb.db /usr/share/ovn/ovn-nb.ovsschema {own}"
        join = f"join-cluster /run/ovn/nb.db OVN_Northbound {own} tcp:{nodes[0].address}:6643"
        shell(node, f"mkdir /run/ovn; ovsdb-tool {create if node is nodes[0] else join}")
        remotes = "--remote=punix:/run/ovn/ovnnb_db.sock", f"--remote=ptcp:6641:{node.address}"
        node.start("nb", "ovsdb-server", "/run/ovn/nb.db", *remotes, "--unixctl=/run/ovn/nb.ctl")
        wait_for("a member", lambda node=node: node.run("ovn-nbctl", "--no-leader-only", "ls-list") == "")
    yield nodes
    for node in nodes:
        node.halt()


def sees(machine):
    with contextlib.suppress(Blind):
        return machine.whole()
    return None


@pytest.mark.parametrize("place", [0, 2], ids=["the leader", "a follower"])
def test_a_member_of_ovns_cluster_that_is_cut_off_is_not_believed(members, place):
    node, others = members[place], members[:place] + members[place + 1 :]
    listed = {"northbound": {"database": ",".join(f"tcp:{each.address}:6641" for each in members)}}
    with pytest.raises(Blind, match="list every member"):
        scan(node, "switch", "ovn", northbound={"database": f"tcp:{node.address}:6641"})
    with (
        RemoteMachine(node, "switch", {"type": "ovn"}) as local,
        RemoteMachine(node, "switch", {"type": "ovn"} | listed) as remote,
    ):
        wait_for("both agents", lambda: sees(local) and sees(remote))
        node.cut()
        quiet_at = time.monotonic() + 10  # The age that an answer may have.
        assert not sees(remote)
        wait_for("the last word to age", lambda: time.monotonic() > quiet_at or not sees(local))
        assert not sees(local)
        if place:
            with RemoteMachine(others[1], "switch", {"type": "ovn"} | listed) as beside:
                wait_for("an agent of the majority", lambda: sees(beside))
        node.heal()
        wait_for("both agents", lambda: sees(local) and sees(remote))


@pytest.mark.parametrize("is_remote", [False, True])
def test_nor_is_the_backup_of_a_pair(ovn, is_remote):
    named = {"northbound": {"database": f"tcp:{ovn.address}:6641"}} if is_remote else {}
    control = "ovs-appctl -t /run/ovn/nb.ctl ovsdb-server"
    ovn.stop("northd")
    with RemoteMachine(ovn, "switch", {"type": "ovn"} | PATIENT | named) as machine:
        before = ovn.path("/run/ovn/nb.db").read_bytes()
        assert machine.whole() and ovn.path("/run/ovn/nb.db").read_bytes() == before
        shell(ovn, f"{control}/set-active-ovsdb-server unix:/run/ovn/gone; {control}/connect-active-ovsdb-server")
        assert not sees(machine)
        with pytest.raises(Blind, match="backup"):
            machine.scan()
        shell(ovn, f"{control}/disconnect-active-ovsdb-server")
        wait_for("its promotion to show", lambda: sees(machine))


def test_every_image_that_ceph_lists_is_a_volume(ceph):
    for name in ("old", "older"):
        ceph.run("rbd", "create", "-s1G", "--image-format=1", f"volumes/volume-{name}", env={"RBD_FORCE_ALLOW_V1": "1"})
    broken = json.loads(ceph.run("rbd", "info", "--format=json", "volumes/volume-c"))["id"]
    ceph.run("rados", "-p", "volumes", "rm", f"rbd_header.{broken}")
    whole = scan(ceph, "storage", **POOL)
    sizes = {each["volume"]: each["size_gb"] for each in find(whole, "volumes")}
    assert sizes == {"a": "2", "b": "2", "c": "", "old": "1", "older": "1"}
    assert one(whole, "exports")["volume"] == "c"


def test_tgt_keeps_the_entry_of_a_login_and_drops_the_password_of_a_freed_volume(tgt, hv1):
    admin = "tgtadm --lld iscsi --op"
    for number, volume in enumerate("ab", 1):
        shell(tgt, f"{admin} new --mode target --tid {number} -T {IQN}{volume}")
        shell(tgt, f"{admin} new --mode logicalunit --tid {number} --lun 1 -b /run/volumes/volume-{volume}")
    shell(tgt, f"{admin} bind --mode target --tid 1 --initiator-address {hv1.address}")
    shell(tgt, f"{admin} new --mode account --user u --password p; {admin} bind --mode account --tid 2 --user u")
    unit = f"driver=iscsi,transport=tcp,portal={tgt.address},lun=1,initiator-name={HV1},target={IQN}"
    hv1.start("user", "qemu-io", "--image-opts", f"{unit}a", "-c", "sleep 600000")
    wait_for("a login", lambda: f"{HV1} alias" in shell(tgt, f"{admin} show --mode target"))
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}} | PATIENT
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        with pytest.raises(ActionFailed, match="logged in"):
            machine.act("unexport", export(machine, "a", hv1.address))
        machine.act("export", export(machine, "b", "hv1"))
    hv1.stop("user")
    assert "read 512/512" in hv1.run("qemu-io", "--image-opts", f"{unit}b", "-c", "read 0 512")
