# A VM is started although a witness gives its address to another

**Found by** an independent tester (a model), with the script `ledger/start_beside_held_address`. Fixed.

**How it showed.** Two VMs ran with one address.

**Cause.** `starts` passed over every role but `claim`.

**Fix.** The [one list of holders](../holders.md) uses the rows that `unbinding` does. Two ports that may only send from one virtual address are no rivals.

**Cost.** As for [a running guest's address](start-takes-running-guests-address.md).

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
