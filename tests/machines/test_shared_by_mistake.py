"""What a template would share among its VMs, and a gateway that a script names in its own way."""

import json

import pytest

from rollcall.agent.machines.hypervisor.template import check_ends, read_template
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import one
from tests.machines.test_kept_back import SMALL, all_given

ENDS = [
    "<serial type='file'><source path='{}'/></serial>",
    "<console type='pipe'><source path='{}'/></console>",
    "<serial type='pty'><log file='{}'/></serial>",
    "<channel type='unix'><source mode='bind' path='{}'/><target type='virtio' name='agent'/></channel>",
    "<graphics type='vnc' socket='{}'/>",
    "<graphics type='spice'><listen type='socket' socket='{}'/></graphics>",
    "<tpm><backend type='emulator'><source type='dir' path='{}'/></backend></tpm>",
    "<pstore><path>{}</path></pstore>",
]


def read(folder, device, others_device=None):
    (folder / "site.xml").write_text(f"<domain><devices>{device}</devices></domain>")
    template = read_template(str(folder), "site")
    check_ends(template, [f"<domain><name>web</name><devices>{others_device or device}</devices></domain>"])
    return template


@pytest.mark.parametrize("device", [*ENDS, "<shmem name='ring'/>"])
def test_a_template_with_one_end_for_all_its_vms_serves_only_the_first(tmp_path, device):
    read(tmp_path, device.format("/srv/one"), ENDS[0].format("/srv/two"))
    with pytest.raises(ActionFailed, match="would share with domain web"):
        read(tmp_path, device.format("/srv/one"))


@pytest.mark.parametrize(
    "device",
    [
        ENDS[0].format("/dev/null"),
        ENDS[3].format("/var/lib/libvirt/qemu/channel/target/domain-3-web/agent"),
        ENDS[3].format("/run/libvirt/qemu/channel/3-web/agent"),
        ENDS[4].format("/var/lib/libvirt/qemu/domain-3-web/vnc.sock"),
        "<serial type='pty'><source path='/dev/pts/3'/></serial>",
        "<serial type='unix'><source mode='connect' path='/run/collector'/></serial>",
        "<rng><backend model='random'>/dev/urandom</backend></rng>",
        "<filesystem><binary path='/usr/libexec/virtiofsd'/><source dir='/srv/tools'/><readonly/></filesystem>",
    ],
)
def test_one_that_gives_each_its_own_is_not(tmp_path, device):
    assert len(read(tmp_path, device).find("devices")) == 1


@pytest.mark.parametrize("name", ["gateway_ip", "gateway", "Default GW", "router"])
def test_a_scripts_gateway_is_not_given_out(machine, name):
    def scan(text):
        printed = json.dumps({"subnets": [SMALL | {name: text}]})
        return one(machine({"type": "exec", "command": ["echo", printed]}).scan().whole, "subnets")

    assert all_given(SMALL | {"allocation_pools": "10.0.3.11-10.0.3.13"}, scan("10.0.3.12")) == [11, 13]
    for slip in ("10.0.3.312", "10.0.312", "10.0.3.11-13"):
        with pytest.raises(Blind):
            scan(slip)


@pytest.mark.parametrize("version", ["vyos-1.4.0", "4.28.3M", "10.2.3-h4"])
def test_a_version_beside_a_scripts_gateway_is_passed_over(machine, version):
    printed = json.dumps({"subnets": [SMALL | {"router": f"{version} at 10.0.3.12"}]})
    subnet = one(machine({"type": "exec", "command": ["echo", printed]}).scan().whole, "subnets")
    assert subnet["gateway_ip"] == "10.0.3.12"
