"""A new domain follows the site's template, and no caller's text becomes XML."""

from pathlib import Path
from types import SimpleNamespace
from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import disks, root_disks
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.template import Wiring, domain_name, domain_xml, read_template
from rollcall.model.builds import Build
from rollcall.model.machine import ActionFailed
from tests.machines.samples import create_order

TEMPLATE = """<domain type='kvm' id='7'>
  <name>golden</name><uuid>0</uuid><memory>1</memory><currentMemory>1</currentMemory><cpu mode='host-model'/>
  <metadata><panel xmlns='urn:example'/></metadata>
  <devices>
    <disk><driver cache='none'/><target bus='virtio'/></disk>
    <disk type='file'><source file='/tools.img'/><target dev='vdb'/><readonly/></disk>
    <interface><mac address='52:54:00:00:00:01'/><model type='e1000'/>
      <filterref filter='clean-traffic'><parameter name='IP' value='10.9.9.9'/></filterref></interface>
  </devices>
</domain>"""


def test_a_domain_has_the_templates_hardware_and_its_own_identity(tmp_path):
    (tmp_path / "linux.xml").write_text(TEMPLATE)
    vm, volumes = "</metadata><x a='", settings.VolumeAccess(protocol="file", source="/v/{volume}", format="raw")
    order, template = create_order("h1", vm, "10.1.0.50", volume="data"), read_template(str(tmp_path), "linux")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), volumes, template=template, root_disk=Path("/r"))
    root = fromstring(xml)

    def values(path, name):
        return [each.get(name) for each in root.iterfind(path)]

    assert parse(xml, "").vm == vm and [each.text for each in root.iterfind("name")] == [domain_name(vm)]
    assert (root.attrib, values("cpu", "mode"), root.findall("currentMemory")) == ({"type": "kvm"}, ["host-model"], [])
    assert values("devices/disk/source", "file") == ["/tools.img", "/r", "/v/data"]
    assert values("devices/disk/target", "dev") == ["vdb", "vda", "vdc"]
    assert values("devices/disk/driver", "cache") == ["none", "none"]
    assert values("devices/interface/model", "type") == ["e1000"] and "52:54:00:00:00:01" not in xml
    assert values("devices/interface/filterref/parameter", "value") == ["10.1.0.50"]
    assert len(root.find("metadata")) == 2


@pytest.mark.parametrize(
    ("text", "why"),
    [
        (None, "cannot read"),
        ("<domain", "cannot read"),
        ("<network/>", "must be a <domain>"),
        ("<domain><devices><interface/><interface/></devices></domain>", "at most one card"),
        ("<domain><devices><disk><source file='/a'/></disk></devices></domain>", "would share"),
        ("<domain><os><nvram>/vars.fd</nvram></os></domain>", "would share"),
    ],
)
def test_an_unfit_template_is_refused(tmp_path, text, why):
    if text:
        (tmp_path / "linux.xml").write_text(text)
    with pytest.raises(ActionFailed, match=why):
        read_template(str(tmp_path), "linux")
    described = SimpleNamespace(templates=str(tmp_path), root_disks=None, volumes=None)
    stock = pytest.importorskip("rollcall.agent.machines.hypervisor.actions").Actions(described, None, tmp_path).stock()
    assert not text or (stock["unusable_templates"] == "linux" and why in stock["unusable_why"])


def test_a_root_disk_on_a_file_server_is_known_to_be_no_volume(monkeypatch):
    monkeypatch.setattr(disks, "is_local_file", lambda _: False)
    kept, order = settings.RootDisks(images="/nfs/images", folder="/nfs/roots/"), create_order("h1", "web", "10.1.0.50")
    path = root_disks.wanted(order, Build(root_gb=1), kept).path
    domain = parse(domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), None, root_disk=path), "")
    assert disks.unmatched(domain.disks, is_novas=False)
    assert not disks.unmatched(Naming.of(settings.Libvirt(root_disks=kept)).mark(domain).disks, is_novas=False)
