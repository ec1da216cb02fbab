# The hand-back did not watch a machine's other role

**Found by** an independent tester (a model). Fixed.

**How it showed.** A storage agent restarted the nova-compute beside it, which stopped a VM. Every batch passed.

**Cause.** Batches and their watches went by agents' names.

**Fix.** They go [by machines](../releasing-machines.md).

**Cost.** A machine with two roles has the turn of the first, so its nova-compute may start before other storage nodes' daemons.

**Tests.** tests/handback/test_machines.py. The tester's script is right now, and so is its control.

**A second shape.** An agent of 0.5.0 named no machine, and is silent until it is upgraded. Its network role was then not watched with the hypervisor beside it.
Now a silent agent that names no machine keeps each daemon that it had found held on all hosts that lack its role. That costs those hosts' release until it answers or is retired.
The first version also held hosts that name no machine themselves, and so left all of the drill's switches held beside its dark rack.
The test is tests/handback/test_role_with_no_machine.py.
