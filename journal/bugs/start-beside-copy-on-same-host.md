# A VM is started beside its copy on the same host

**Found by** an independent tester (a model), with the script `machines/start_beside_copy_on_same_host`. Fixed.

**How it showed.** QEMU was run by hand beside the stopped domain. After `plan start`, Ceph counted two writers.

**Cause.** `starts` passed over every row of the step's own host.

**Fix.** A second row there counts as any other copy.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
