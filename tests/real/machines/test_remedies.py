"""Steps that can be undone, on real libvirt."""

import pytest

from tests.machines.samples import NETWORK, SUBNET, Guest
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.plain import wire
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import roll_call

TWIN, ONE, TWO = Guest(11), Guest(12), Guest(13)
IP = "10.1.0.77"


def card(guest):
    pinned = f"<filterref filter='site'><parameter name='IP' value='{IP}'/></filterref>"
    wiring = f"<mac address='{guest.mac}'/><source bridge='br-front'/><model type='virtio'/>"
    return f"<interface type='bridge'>{wiring}{pinned}</interface>"


def links(node, guest):
    """Now, and at its next start."""
    return [virsh(node, "domif-getlink", guest.name, guest.mac, *how).split()[1] for how in ((), ("--config",))]


def starting_at_boot(node):
    return virsh(node, "list", "--all", "--autostart", "--name").split()


def test_a_copy_is_stopped_and_started_and_a_link_goes_down_and_up(hv1, hv2):
    for node, guest in ((hv1, ONE), (hv2, TWO)):
        wire(node)
        for each, interface in ((TWIN, ""), (guest, card(guest))):
            virsh(node, "define", "/dev/stdin", input=each.xml(version=None, interface=interface))
            virsh(node, "start", each.name)
        virsh(node, "autostart", TWIN.name)
    before = virsh(hv2, "dumpxml", "--inactive", TWO.name)
    with Site(dict.fromkeys((hv1, hv2), hypervisor(networks={"br-front": NETWORK}))) as site:
        roll_call(site)
        site.carry_out("resolve", "vm", TWIN.vm, "--keep", "hv1", "--reversible")
        assert [virsh(node, "domstate", TWIN.name).strip() for node in (hv1, hv2)] == ["running", "shut off"]
        assert (starting_at_boot(hv1), starting_at_boot(hv2)) == ([TWIN.name], [])
        with pytest.raises(CommandFailed, match="its copy on hv1 is running"):
            site.carry_out("plan", "start", TWIN.vm, "--host", "hv2")
        site.carry_out("plan", "stop", TWIN.vm, "--host", "hv1")
        site.carry_out("plan", "start", TWIN.vm, "--host", "hv2")
        assert [virsh(node, "domstate", TWIN.name).strip() for node in (hv1, hv2)] == ["shut off", "running"]
        assert (starting_at_boot(hv1), starting_at_boot(hv2)) == ([], [TWIN.name])
        assert "urn:rollcall" not in virsh(hv2, "dumpxml", TWIN.name) + virsh(hv2, "dumpxml", "--inactive", TWIN.name)

        claims = site.ask("explain", "ip", IP, "--subnet", SUBNET)["claims"]
        ports = {claim["fields"]["host"]: claim["fields"]["port"] for claim in claims}
        site.carry_out("resolve", "ip", IP, "--subnet", SUBNET, "--keep", ports["hv1"], "--reversible")
        assert (links(hv1, ONE), links(hv2, TWO)) == (["up", "up"], ["down", "down"])
        wait_for("the report", lambda: site.ask("get", "port", ports["hv2"])["fields"].get("link_down"))
        site.carry_out("plan", "link-up", ports["hv2"])
        assert links(hv2, TWO) == ["up", "up"] and virsh(hv2, "dumpxml", "--inactive", TWO.name) == before


def test_one_plan_stops_a_running_copy_and_deletes_it(hv1, hv2):
    for node in (hv1, hv2):
        wire(node)
        virsh(node, "define", "/dev/stdin", input=ONE.xml(version=None, interface=card(ONE)))
        virsh(node, "start", ONE.name)
        virsh(node, "autostart", ONE.name)
        virsh(node, "create", "/dev/stdin", input=TWIN.xml(version=None, interface=""))
    with Site(dict.fromkeys((hv1, hv2), hypervisor(networks={"br-front": NETWORK}))) as site:
        roll_call(site)
        for guest in (ONE, TWIN):
            site.carry_out("resolve", "vm", guest.vm, "--keep", "hv1")
            assert virsh(hv1, "domstate", guest.name).strip() == "running"
        assert not virsh(hv2, "list", "--all", "--name").split()
