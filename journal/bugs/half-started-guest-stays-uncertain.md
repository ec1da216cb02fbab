# A create stays uncertain if libvirtd restarts while QEMU starts

**Found by** the lab's test of faults under load, `tests/real/machines/test_agent.py`, in one run of five.

**How it showed.** libvirtd was killed just after it had launched QEMU. The request was still `uncertain` almost five minutes
later, and its domain was defined and shut off.

**Cause.** A new libvirtd answers calls before it has looked at each guest. Until then it lists a half-started one as active, and
then it kills it. The create asked in between, so it left the domain. A stopped domain does not prove that the VM was made, and
its log, which has a start, does not prove that it never ran.

**Fix.** The create waits up to 20 s for the domain to leave the state "starting up". If libvirt has ended it, the create
undefines it and fails.

**Test.** `test_a_create_leaves_no_domain_if_a_new_libvirtd_has_yet_to_end_its_half_started_qemu`, in
`tests/real/machines/test_outcomes.py`, holds QEMU at a socket during the restart. It failed without the fix.

**A longer absence.** The create gave up if libvirtd stayed away for 20 s. It now waits for 50 minutes, which is nearly all that a call may take. The host is blind meanwhile anyway,
but its other actions wait too. `test_a_create_leaves_no_domain_if_libvirtd_restarts_before_it_has_started` keeps libvirtd away for 22 s.
