"""See journal/bugs/unplug-blocks-the-cloud.md. `ROLLCALL_CONTROL=1` has nova's older metadata, which lists no ports."""

from tests.machines.samples import Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

A, B = Guest(11), Guest(12)


def test_an_approved_unplug_leaves_provisioning_open(hv1, hv2):
    former = Guest(14)  # It still has the port that B has now.
    former.port, former.tap, former.mac, former.ip = B.port, B.tap, B.mac, B.ip
    boot(hv1, A)
    boot(hv2, B)
    boot(hv1, former, version="1.0" if CONTROL else "1.1")
    virsh(hv1, "destroy", former.name)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            roll_call(site)
            assert state(site, "port", B.port) == "unknown"
            assert provision(site, ip="10.1.0.50").outcome == "created"
            site.carry_out("resolve", "port", B.port, "--keep", "hv2")
            roll_call(site)
            assert state(site, "port", B.port) == "live"
        assert (answer := provision(site, ip="10.1.0.51")).outcome == "created", answer
