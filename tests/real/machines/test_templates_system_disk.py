"""A template has the system on a read-only disk, and the VM gets a volume for its data."""

import pytest

from rollcall.model.ids import as_uuid
from tests.machines.samples import NETWORK
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import HV1, IQN, tgt

__all__ = ["tgt"]
TEMPLATE = """<domain><os><type>hvm</type><boot dev='hd'/></os><devices>
  <disk type='file'><driver type='raw'/><source file='/run/system'/><target dev='vda' bus='virtio'/><readonly/></disk>
  <disk><target bus='virtio'/></disk></devices>
  <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
    <arg value='-chardev'/><arg value='file,id=log,path=/run/firmware.log'/>
    <arg value='-device'/><arg value='isa-debugcon,iobase=0x402,chardev=log'/></commandline></domain>"""
# It writes to the firmware's log, and halts.
CODE = b"\xba\x02\x04" + b"".join(b"\xb0%c\xee" % letter for letter in b"SYSTEM UP") + b"\xf4\xeb\xfd"


@pytest.mark.parametrize("terms", [{"volume": "a"}, {}])
def test_the_guest_boots(hv1, tgt, terms):
    hv1.path("/run/system").write_bytes((CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(1 << 20, b"\0"))
    hv1.path("/run/appliance.xml").write_text(TEMPLATE)
    (log := hv1.path("/run/firmware.log")).write_text("")
    log.chmod(0o666)
    volumes = {"protocol": "iscsi", "source": IQN + "{volume}/1", "servers": [f"{tgt.address}:3260"], "initiator": HV1}
    host = hypervisor(networks={"br-int": NETWORK}, templates="/run", volumes=volumes | {"format": "raw"})
    storage = {"kind": "storage", "sources": [{"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}}]}
    with Site({hv1: host, tgt: storage}) as site, setting_up():
        roll_call(site)
        assert (made := provision(site, vm="new", template="appliance", **terms)).outcome == "created", made
    wait_for("the firmware", lambda: any(end in log.read_text() for end in ("SYSTEM UP", "No bootable device")))
    assert "SYSTEM UP" in log.read_text(), virsh(hv1, "dumpxml", as_uuid("new"))
