# A started VM writes the base of another's disk

**Found by** an independent tester (a model), with the script `ledger/start_writes_anothers_base`. Fixed.

**How it showed.** A host reported the volume in `bases`, and the start was sent.

**Cause.** `starts` did not ask `hosts_resting_on`.

**Fix.** The [one list of holders](../holders.md) asks it. A base counts even while its VM is stopped.

**Cost.** A golden image's VM cannot be started while it has clones.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
