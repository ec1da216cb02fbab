"""See journal/bugs/placed-where-refused.md. `ROLLCALL_CONTROL=1` sets `neutron_removed` on both hosts."""

from tests.machines.samples import Guest
from tests.outsider.small_cloud import CONTROL
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call


def test_a_new_vm_goes_to_a_host_that_may_create_it(hv1, hv2):
    boot(hv1, Guest(11))
    boot(hv2, Guest(12))
    with Site({hv1: hypervisor(neutron_removed=CONTROL), hv2: hypervisor()}) as site:
        roll_call(site)
        for name in (f"new-{number}" for number in range(12)):
            assert (answer := provision(site, vm=name)).outcome == "created", answer
