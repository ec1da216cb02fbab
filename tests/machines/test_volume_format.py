"""A new VM sees what is in its volume, not the image's container."""

import os
from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines.hypervisor import formats
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from rollcall.agent.machines.settings import VolumeAccess
from rollcall.agent.machines.source import ActionFailed
from tests.machines.samples import create_order

QCOW2 = b"QFI\xfb\0\0\0\3"


def given_as(folder, header=None, protocol="file", **access):
    if header is not None:
        (folder / "v1.qcow2").write_bytes(header.ljust(512, b"\0"))
    volumes = VolumeAccess(protocol=protocol, source=f"{folder}/{{volume}}.qcow2", **access)
    order = create_order("h1", "new", "10.1.0.50", volume="v1")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), volumes)
    return fromstring(xml).find("devices/disk/driver").get("type")


@pytest.mark.parametrize("protocol", ["file", "block"])
def test_a_qcow2_volume_is_not_given_as_raw(tmp_path, protocol):
    """Nor as qcow2, since a raw volume's guest may have written the header."""
    with pytest.raises(ActionFailed, match=r"qcow2 image.*`format`"):
        given_as(tmp_path, QCOW2, protocol)


@pytest.mark.parametrize("header", [b"KDMV", b"vhdxfile", b"LUKS\xba\xbe", b"<<<".ljust(64) + b"\x7f\x10\xda\xbe"])
def test_no_other_container_is_given_as_raw(tmp_path, header):
    with pytest.raises(ActionFailed, match="`format`"):
        given_as(tmp_path, header)


def test_a_volume_with_no_header_is_raw_whatever_its_name(tmp_path):
    assert given_as(tmp_path, b"\xeb\x63\x90") == "raw"


@pytest.mark.parametrize("format", ["raw", "qcow2"])
def test_the_operators_word_outranks_a_header(tmp_path, format):
    assert given_as(tmp_path, QCOW2, format=format) == format


def test_a_volume_whose_read_hangs_is_not_given(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "_READ_WITHIN_S", 0.2)
    os.mkfifo(tmp_path / "v1.qcow2")
    with pytest.raises(ActionFailed, match="cannot be read"):
        given_as(tmp_path)


@pytest.mark.parametrize("protocol", ["rbd", "iscsi"])
def test_a_remote_volume_whose_header_nobody_has_read_is_not_given_as_raw(tmp_path, monkeypatch, protocol):
    monkeypatch.setenv("PATH", str(tmp_path))  # So there is no qemu-io.
    with pytest.raises(ActionFailed, match=r"cannot be read.*`format`.*qemu-io"):
        given_as(tmp_path, protocol=protocol)
