"""A new VM sees what is in its volume, not the image's container."""

import pytest

from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from rollcall.agent.machines.settings import VolumeAccess
from rollcall.agent.machines.source import ActionFailed
from tests.machines.samples import create_order


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/qcow2-volume-given-as-raw.md")
def test_a_qcow2_volume_is_not_given_as_raw(tmp_path):
    (tmp_path / "v1.qcow2").write_bytes(b"QFI\xfb\0\0\0\3".ljust(512, b"\0"))
    access = VolumeAccess(protocol="file", source=f"{tmp_path}/{{volume}}.qcow2")
    order = create_order("h1", "new", "10.1.0.50", volume="v1")
    try:
        xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), access)
    except ActionFailed:
        return
    assert 'type="raw"' not in xml
