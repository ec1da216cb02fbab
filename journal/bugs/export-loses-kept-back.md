# An export loses the backup's `kept_back`, and the next store gives the address out

**Found by** an independent tester (a model).

**How it showed.** A backup keeps 10.1.0.5 back, and a switch reports the subnet with pools. The store refuses the address.
A store that is rebuilt from its export makes a VM with it.

**The promise.** docs/backups.md: a subnet's `kept_back` is "never given out, whatever agents report". A CSV export "is exact, and can be the next backup".

**Cause.** The export of a reported subnet has only the agent's `kept_back`. The backup's survives only as a hole in
`allocation_pools`, and in the next store the agent's pools outrank those.

**Fix.** The export has the union of the backup's `kept_back` and that of the row shown.

**Test.** `tests/outsider/test_export_loses_kept_back.py`
