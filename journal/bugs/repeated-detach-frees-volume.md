# An old `detached` entry frees a migrating VM's volume

**Found by** an independent tester (a model), with the script `ledger/repeated_detach_frees_volume`. Fixed.

**How it showed.** The volume had been attached again. When the VM left, the attachment read `absent`.

**Cause.** The real departure was taken to bear the old entry out, and `Inventory` kept a cause through a later departure with none.

**Fix.** `Repeats` tells the entry once, and a second departure ends an earlier `deleted` or `detached`, also in the history that a restarted agent reads. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** None.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
