# A daemon that no agent knew of read as held

**Found by** an independent tester (a model), with a hosting panel whose daemon runs `virsh`. Fixed, as far as a machine can tell.

**How it showed.** `readiness` said `daemons ok`. `recover` ticked "Hold the old daemons", and said that the dump could be restored. Within 5 s of that, the daemons had destroyed three newer VMs.

**Cause.** The bundle proposes a daemon only if it is connected to libvirt, and this one keeps no connection. Both commands then took an empty list of daemons to hold for a finished hold.

**Fix.** No agent can prove that a host has no such program, so an empty list is now a doubt. `readiness` fails for a dump if no hypervisor has a known daemon, and warns if some lack one.
With tables it only warns, since 0.6.0's nightly jobs must keep their exit code. `recover` stops at the hold and asks. If only some hypervisors lack one, it counts them before the plan is signed.

**A second fault on the same path.** "You can restore the dump" was shown from the first step on. So an operator who obeyed at once exposed the dump even to daemons that were known, and not yet held. It now comes after the hold.

**What is left.** A host with two daemons, of which `legacy` names one, still reads as held.

**Tests.** tests/standby/test_readiness.py and tests/maps/test_recover.py. What is left is an expected failure in tests/machines/test_legacy.py.
