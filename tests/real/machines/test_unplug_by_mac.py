"""See journal/bugs/unplug-by-mac.md. `ROLLCALL_CONTROL=1` omits the trigger."""

import contextlib

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import roll_call, state

A, B = Guest(11), Guest(12)
SOUND, DOUBLED = some_uuid("sound"), some_uuid("doubled")


def card(port, mac, vlan):
    plug = f"<virtualport type='openvswitch'><parameters interfaceid='{port}'/></virtualport>"
    wiring = f"<source bridge='br-int'/><vlan><tag id='{vlan}'/></vlan>{plug}"
    return f"<interface type='bridge'><mac address='{mac}'/>{wiring}<model type='virtio'/></interface>"


def test_an_approved_unplug_leaves_the_vms_other_card_with_that_mac(hv1, hv2):
    cards = card(SOUND, B.mac if CONTROL else A.mac, 7) + card(DOUBLED, A.mac, 8)
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=cards))
    virsh(hv2, "define", "/dev/stdin", input=B.xml(version=None, interface=card(DOUBLED, A.mac, 8)))
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            roll_call(site)
            assert (state(site, "port", SOUND), state(site, "port", DOUBLED)) == ("live", "unknown")
            site.run("resolve", "port", DOUBLED, "--keep", "hv2", "--out", plan := site.folder / "plan.json")
            assert SOUND not in plan.read_text()
            site.run("approve", plan, "--yes")
            with contextlib.suppress(CommandFailed):
                site.run("apply", plan)
        definition = virsh(hv1, "dumpxml", A.name)
        assert (SOUND in definition, DOUBLED in definition) == (True, False)
