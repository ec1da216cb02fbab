"""What newer releases of nova and libvirt put in every domain is no feature."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse

DOMAIN = """<domain type='kvm'><name>instance-00000007</name><uuid>11111111-2222-4333-8444-555555555555</uuid>
<memory>65536</memory><vcpu>1</vcpu>{top}<os><type machine='pc-q35-8.2'>hvm</type>{os}</os>
<devices>{device}</devices></domain>"""
FIRMWARE = "<firmware><feature enabled='{0}' name='secure-boot'/></firmware><loader secure='{0}' format='raw'/>"


@pytest.mark.parametrize(
    ("part", "xml", "features"),
    [
        ("top", "<iothreads>1</iothreads>", ""),
        ("top", "<iothreads>4</iothreads>", "iothreads"),
        ("device", "<watchdog model='itco' action='reset'/>", ""),
        ("device", "<watchdog model='itco' action='poweroff'/>", "devices/watchdog"),
        ("device", "<watchdog model='i6300esb' action='reset'/>", "devices/watchdog"),
        ("os", FIRMWARE.format("no"), ""),
        ("os", FIRMWARE.format("yes"), "os/loader/secure"),
    ],
)
def test_only_what_a_plain_vm_lacks_is_a_feature(part, xml, features):
    parts = {"top": "", "os": "", "device": "", part: xml}
    assert parse(DOMAIN.format(**parts), "running").fields["features"] == features
