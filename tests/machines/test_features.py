"""What newer releases of nova and libvirt, or a host's settings, put in every domain is no feature."""

from xml.etree import ElementTree

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.features import INTERFACE, beyond

DOMAIN = """<domain type='kvm'><name>instance-00000007</name><uuid>11111111-2222-4333-8444-555555555555</uuid>
<memory>65536</memory><vcpu>1</vcpu>{top}<os><type machine='pc-q35-8.2'>hvm</type>{os}</os>
<devices>{device}</devices></domain>"""
FILE_BACKED = """<memoryBacking><source type='file'/><access mode='shared'/><allocation mode='immediate'/><discard/>{}
</memoryBacking>"""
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
        ("top", "<perf><event name='cpu_cycles' enabled='yes'/></perf>", ""),
        ("top", "<features><tcg><tb-cache unit='KiB'>131072</tb-cache></tcg></features>", ""),
        ("top", FILE_BACKED.format(""), ""),
        ("top", FILE_BACKED.format("<locked/>"), "memoryBacking"),
        ("device", "<channel type='spicevmc'><target type='virtio' name='com.redhat.spice.0'/></channel>", ""),
        (
            "device",
            "<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>",
            "devices/channel",
        ),
    ],
)
def test_only_what_a_plain_vm_lacks_is_a_feature(part, xml, features):
    parts = {"top": "", "os": "", "device": "", part: xml}
    assert parse(DOMAIN.format(**parts), "running").fields["features"] == features


@pytest.mark.parametrize(("more", "features"), [("", ""), ("queues='2'", "driver/queues")])
def test_nor_are_the_sizes_of_a_cards_queues(more, features):
    driver = f"<driver name='vhost' rx_queue_size='512' tx_queue_size='512' {more}/>"
    assert beyond(INTERFACE, ElementTree.fromstring(f"<interface>{driver}</interface>")) == features
