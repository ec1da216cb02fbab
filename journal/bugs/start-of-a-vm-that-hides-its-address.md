# A VM that hides its address is started unchecked

**Found by** an independent tester (a model), with the script `suspects/start_of_a_vm_that_hides_its_address`. Fixed.

**How it showed.** Only the backup gave it its address, which a running VM had.

**Cause.** Only the step's own rows gave the addresses to check.

**Fix.** `holders.unseen_addresses` adds those of the backup, history, registrars and DHCP.

**Cost.** An address that the VM has since given up can refuse its start. One that nothing has ever named cannot be checked.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
