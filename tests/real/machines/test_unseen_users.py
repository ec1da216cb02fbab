"""What a VM uses without its host reporting it. `ROLLCALL_CONTROL=1` omits the triggers."""

import json

import pytest

from tests.machines.samples import NETWORK, SUBNET, Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.ceph import start_ceph
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

A, B = Guest(11), Guest(12)


@pytest.mark.parametrize("by", ["serial", "name"])
def test_the_volume_under_a_stopped_vms_named_overlay_is_not_given_out(hv1, bare, by):
    top = f"/run/volume-{some_uuid('top')}" if by == "name" and not CONTROL else "/run/top"
    start_ceph(bare)
    bare.run("rbd", "create", "--size", "1G", "volumes/volume-data")
    server = [{"host": bare.address, "port": "6789"}]
    base = {"file": {"driver": "rbd", "pool": "volumes", "image": "volume-data", "server": server}}
    hv1.run("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", f"json:{json.dumps(base)}", top, "1G")
    serial = "" if CONTROL or by == "name" else f"<serial>{some_uuid('top')}</serial>"
    disk = f"<disk type='file'><driver type='qcow2'/><source file='{top}'/><target dev='vdb'/>{serial}</disk>"
    boot(hv1, A, disks=disk)
    boot(hv1, B)
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{bare.address}:6789"]}
    storage = {"kind": "storage", "sources": [{"type": "rbd", "pool": "volumes", "clients": {hv1.address: "hv1"}}]}
    with Site({hv1: hypervisor(volumes=volumes), bare: storage}) as site:
        with setting_up():
            assert "backing-store" in site.run("list", "attachment")
            virsh(hv1, "destroy", A.name)
            roll_call(site)
        assert provision(site, volume="data").outcome == "refused"


def test_the_binding_of_a_running_vm_whose_card_has_no_id_is_no_leftover(hv1, bare):
    """Nova lists a VM's ports only since version 23, and a Linux bridge does not know their ids."""
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version="1.1" if CONTROL else "1.0"))
    virsh(hv1, "start", A.name)
    subnet = {"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24", "registrar": bare.name}
    binding = {"subnet": SUBNET, "ip": A.ip, "port": A.port, "host": bare.name}
    bare.path("/run/switch.json").write_text(json.dumps({"subnets": [subnet], "ips": [binding]}))
    source = {"type": "exec", "command": ["cat", "/run/switch.json"], "act": ["true"]}
    with Site({hv1: hypervisor(), bare: {"kind": "switch", "sources": [source]}}) as site:
        with setting_up():
            roll_call(site)
            assert state(site, "vm", A.vm) == "live"
        assert state(site, "port", A.port) != "absent"
        assert "plan leftovers" not in site.run("queue")
