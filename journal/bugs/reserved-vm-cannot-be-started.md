# A reserved VM cannot be started

**Found by** an independent tester (a model), with the script `ledger/reserved_vm_cannot_be_started`. Fixed.

**How it showed.** Its volume was "being given to another VM", which was itself.

**Cause.** `starts` did not leave out the VM's own reservation.

**Fix.** The [one list of holders](../holders.md) leaves out all that is the VM's own.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
