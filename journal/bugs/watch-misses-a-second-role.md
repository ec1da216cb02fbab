# The hand-back did not watch a machine's other role

**Found by** an independent tester (a model). Fixed.

**How it showed.** A storage agent restarted the nova-compute beside it, which stopped a VM. Every batch passed.

**Cause.** Batches and their watches went by agents' names.

**Fix.** They go [by machines](../releasing-machines.md).

**Cost.** A machine with two roles has the turn of the first, so its nova-compute may start before other storage nodes' daemons.

**Tests.** tests/handback/test_machines.py. The tester's script is right now, and so is its control.

**Still open.** A network role whose agent has named no machine has an expected failure in tests/handback/test_role_with_no_machine.py.
