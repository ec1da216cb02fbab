"""What real libvirt keeps beside a running guest's XML."""

import subprocess

from tests.machines.samples import Guest, addresses, find, one, some_uuid
from tests.real.lab.hypervisor import start_libvirt
from tests.real.machines.guests import boot, daemon, migrate, virsh, wait_until_ended
from tests.real.machines.test_hypervisor import watch

A, VOLUME = Guest(11), some_uuid("volume")


def test_a_disk_in_the_saved_definition_is_attached(hv1):
    boot(hv1, A)
    disk = f"<disk type='file'><source file='/run/volume-{VOLUME}'/><target dev='vdb' bus='virtio'/></disk>"
    with watch(hv1) as machine:
        assert not find(machine.whole(), "attachments")
        virsh(hv1, "attach-device", A.name, "/dev/stdin", "--config", input=disk)
        assert one(machine.whole(), "attachments", volume=VOLUME, vm=A.vm, features="next-boot")
        machine.change("detach", attachments=[(VOLUME, A.vm)])
        assert not find(machine.whole(), "attachments")


def test_a_stopped_guest_keeps_the_address_that_its_network_reserves(hv1):
    reserved = f"<dhcp><host mac='{A.mac.upper()}' ip='10.9.0.7'/></dhcp>"
    network = f"<network><name>lan</name><ip address='10.9.0.1' prefix='24'>{reserved}</ip></network>"
    virsh(hv1, "net-define", "/dev/stdin", input=network)
    card = f"<interface type='network'><mac address='{A.mac}'/><source network='lan'/></interface>"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card))
    with watch(hv1) as machine:
        assert addresses(machine.whole()) == {"10.9.0.7": ("*", True)}


def test_a_leftover_stays_one_when_libvirtd_and_the_agent_restart(hv1, hv2):
    boot(hv1, A)
    subprocess.run(migrate(hv1, hv2, A), check=True)
    with watch(hv1) as machine:
        assert one(machine.whole(), "vms", leftover="true")
    daemon(hv1, "libvirtd").kill()
    wait_until_ended(hv1, "libvirtd")
    start_libvirt(hv1)
    with watch(hv1) as machine:
        assert one(machine.whole(), "vms", power="migrating-out", leftover="true")
        virsh(hv1, "undefine", A.name)
        virsh(hv1, "define", "/dev/stdin", input=A.xml())
        assert "leftover" not in one(machine.whole(), "vms", power="stopped")
