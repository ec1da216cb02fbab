"""A new VM boots what it was given, whatever else its template has."""

from pathlib import Path
from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml, read_template
from rollcall.model.machine import ActionFailed
from tests.machines.samples import create_order

SEED = "<disk type='file'><source file='seed'/><target dev='vda'/><readonly/></disk>"
CD = "<disk type='file' device='cdrom'><source file='cd'/>{}</disk>"
FIRST, SECOND = "<boot order='2'/>", "<boot order='10'/>"


@pytest.mark.parametrize(
    ("system", "devices", "with_root", "without"),
    [
        ("", SEED, "root br0 seed", "data br0 seed"),
        ("<os/>", f"{CD.format(SECOND)}<disk>{FIRST}</disk>", "root cd", "data cd"),
        ("<os/>", CD.format(FIRST), "root cd", "cd data"),
        ("<os/>", f"<interface>{FIRST}</interface><disk>{SECOND}</disk>", "root br0", "br0 data"),
        ("<os><boot dev='cdrom'/><boot dev='hd'/></os>", SEED + CD.format(""), "root cd seed", "cd seed data"),
        ("<os><boot dev='hd'/></os>", SEED.replace("vda", "vdb"), "root seed", "data seed"),
    ],
)
def test_its_root_disk_comes_first_and_then_the_templates_order(system, devices, with_root, without):
    order = create_order("h1", "web", "10.1.0.50", volume="data")
    volumes = settings.VolumeAccess(protocol="file", source="{volume}", format="raw")
    for root_disk, expected in ((Path("root"), with_root), (None, without)):
        template = fromstring(f"<domain>{system}<devices>{devices}</devices></domain>")
        xml = domain_xml(
            order, "qemu", lambda _: Wiring("bridge", "br0"), volumes, template=template, root_disk=root_disk
        )
        booted = sorted(fromstring(xml).iterfind(".//boot/.."), key=lambda each: each.find("boot").get("order"))
        assert (
            " ".join(name for each in booted for source in each.iter("source") for name in source.attrib.values())
            == expected
        )


@pytest.mark.parametrize(
    "part",
    [
        "<devices><filesystem><source dir='/a'/></filesystem></devices>",
        "<devices><hostdev type='scsi'/></devices>",
        "<devices><memory><source><path>/a</path></source></memory></devices>",
        "<os><loader type='pflash'>/a</loader></os>",
    ],
)
def test_a_template_with_any_other_writable_store_is_refused(tmp_path, part):
    (tmp_path / "linux.xml").write_text(f"<domain>{part}</domain>")
    with pytest.raises(ActionFailed, match="would share"):
        read_template(str(tmp_path), "linux")
