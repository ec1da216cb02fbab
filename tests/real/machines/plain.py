"""A plain libvirt cloud whose guests are numbered, for tests of one fault each."""

import contextlib
import uuid

from rollcall.model.requests import Provision
from tests.machines.samples import DOMAIN
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_plain_cloud import domain, mac, write


def subnet(id, cidr="10.1.0.0/24"):
    return {"subnet": id, "network": "front", "cidr": cidr}


def card(number, ip):
    pinned = f"<filterref filter='site'><parameter name='IP' value='{ip}'/></filterref>"
    return f"<interface type='bridge'><mac address='{mac(number)}'/><source bridge='br-front'/>{pinned}</interface>"


def wire(node):
    if "br-front" not in node.run("ip", "link"):
        node.run("ip", "link", "add", "br-front", "up", "type", "bridge")
        virsh(node, "nwfilter-define", "/dev/stdin", input="<filter name='site' chain='root'/>")


def boot(node, number, devices=""):
    xml = DOMAIN.format(engine="qemu", name=f"kvm{number}", vm=domain(number), metadata="", devices=devices)
    virsh(node, "define", "/dev/stdin", input=xml)
    virsh(node, "start", domain(number))
    return domain(number)


@contextlib.contextmanager
def network(node, name, parts):
    virsh(node, "net-create", "/dev/stdin", input=f"<network><name>{name}</name>{parts}</network>")
    try:
        yield
    finally:
        virsh(node, "net-destroy", name)


@contextlib.contextmanager
def sealed(node, backup, place="br-front", others=(), **settings):
    source = {"type": "libvirt", "shutdown_s": 0, "networks": {place: "front"}} | settings
    site = Site({node: {"kind": "hypervisor", "vcpus": 16, "sources": [source]}} | dict(others))
    write(site, {"subnets": [subnet("public")]} | backup)
    with site:
        site.seal()
        wait_until_complete(site)
        yield site


def wait_until_complete(site):
    site.run("call")
    wait_for("a complete cloud", lambda: site.ask("status")["cloud"] == "complete")


def provision(site, subnet="public", **terms):
    with site.client() as client:
        wish = Provision(
            request=client.new_request_id(), vm=str(uuid.uuid4()), vcpus=1, ram_mb=16, subnet=subnet, **terms
        )
        return wait_for("an outcome", lambda: (told := client.provision(wish)).outcome != "uncertain" and told)
