"""VMs that a customer can use: one that Rollcall builds and that really boots, and one that the site builds."""

import sys

import pytest

from tests.machines.samples import DOMAIN
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_plain_cloud import write

NETWORKS = {"front": "10.1.0", "back": "10.2.0"}
TEMPLATE = """<domain>
  <os><type machine='q35'>hvm</type></os>
  <devices><disk><target bus='virtio'/></disk><serial type='null'/></devices>
</domain>"""
_FETCH = "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1], timeout=5).read().decode())"
TERMS = "--subnet", "front-v4", "--subnet", "back-v4", "--vcpus", 1, "--ram-mb", 192


@pytest.fixture(scope="module")
def site(hypervisors):
    node = hypervisors[0]
    for name, start in NETWORKS.items():
        served = f"<ip address='{start}.1' prefix='24'><dhcp><range start='{start}.250' end='{start}.251'/></dhcp></ip>"
        virsh(node, "net-define", "/dev/stdin", input=f"<network><name>{name}</name>{served}</network>")
        virsh(node, "net-start", name)
    node.run("mkdir", "/run/templates", "/run/images", "/run/roots")
    node.path("/run/templates/linux.xml").write_text(TEMPLATE)
    node.path("/run/templates/broken.xml").write_text("<domain><cpu mode='none-such'/></domain>")
    node.run("cp", "/var/cache/rollcall-lab/guest.raw", "/run/images/busybox.raw")
    source = {"type": "libvirt", "networks": {name: name for name in NETWORKS}, "templates": "/run/templates"}
    source["root_disks"] = {"images": "/run/images", "folder": "/run/roots"}
    site = Site({node: {"kind": "hypervisor", "vcpus": 8, "sources": [source]}})
    subnets = [{"subnet": f"{name}-v4", "network": name, "cidr": f"{start}.0/24"} for name, start in NETWORKS.items()]
    write(site, {"hosts": [{"host": node.name, "kind": "hypervisor", "rack": "r1"}], "subnets": subnets})
    with site:
        site.seal()  # Its VMs have no filter.
        yield site


def outcome(site, *command):
    """A caller repeats its request for as long as that is uncertain."""
    with site.client() as client:
        request = client.new_request_id()

    def ask():
        try:
            return site.ask(*command, *TERMS, "--request", request)
        except CommandFailed as error:
            return "create-failed" in str(error) and str(error)

    return wait_for("an outcome", ask)


def fetch(node, ip, file):
    return node.run(sys.executable, "-c", _FETCH, f"http://{ip}/{file}").split()


def test_a_guest_boots_from_its_own_root_disk_and_answers_on_two_networks(site, hv1):
    image = hv1.run("sha256sum", "/run/images/busybox.raw")
    made = outcome(site, "provision", "--template", "linux", "--image", "busybox", "--root-gb", 1)
    assert [port["subnet"] for port in made["ports"]] == ["front-v4", "back-v4"]
    for port in made["ports"]:
        assert wait_for("the guest", lambda port=port: fetch(hv1, port["ip"], "boots"), 900) == ["booted"]
        assert port["mac"] in hv1.run("ip", "neighbour", "show", port["ip"])
    assert hv1.run("sha256sum", "/run/images/busybox.raw") == image
    assert "1073741824" in virsh(hv1, "domblkinfo", made["vm"], "vda")
    wait_for("a complete cloud", lambda: site.ask("status")["cloud"] == "complete")
    assert "unsure" not in site.ask("explain", "host", "hv1")["reading"]["fields"]


def test_what_the_host_cannot_build_is_refused_and_leaves_no_disk(site, hv1, tmp_path):
    (tmp_path / "payload").write_text("#cloud-config")
    disks = hv1.run("ls", "/run/roots")
    assert "neither none.qcow2" in outcome(site, "provision", "--image", "none")
    assert "none-such" in outcome(site, "provision", "--image", "busybox", "--template", "broken")
    assert "`act` script" in outcome(site, "provision", "--payload", tmp_path / "payload")
    assert hv1.run("ls", "/run/roots") == disks


def test_a_reservation_stays_with_a_plain_guest_whose_addresses_libvirt_cannot_see(site, hv1):
    def held():
        return [(each["state"], each["ports"]) for each in site.ask("reservation", "list")]

    given = outcome(site, "reserve")
    front = given["ports"][0]
    card = f"<interface type='network'><mac address='{front['mac']}'/><source network='front'/></interface>"
    virsh(
        hv1,
        "define",
        "/dev/stdin",
        input=DOMAIN.format(engine="qemu", name="own", vm=given["vm"], metadata="", devices=card),
    )
    virsh(hv1, "start", "own")
    wait_for("its VM", lambda: held() == [("built", given["ports"])])
    assert wait_for("the cancel", lambda: site.ask("reservation", "cancel", given["request"]))["outcome"] == "created"
    assert held() == [("built", [front])]
    virsh(hv1, "destroy", "own")
    virsh(hv1, "undefine", "own")
    wait_for("its end", lambda: not held())
