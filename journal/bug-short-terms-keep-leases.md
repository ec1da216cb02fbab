# Leaders that each lasted under a second kept a dead host live, although other gateways ran

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A gateway hung and its agent was killed. Each new leader was then paused until the next was elected, one
replica at a time. Reads were answered throughout, and the VM read `live` for all 51 s. This breaks V19 and promise 4. The known
issue covers only the case in which every gateway is dead.

**Cause.** `Leases._list` counts only the time from the first tick of a term to its last list. Neither the 1.7 s with no leader
nor the end of a term counts, so short terms add almost nothing.

**Test.** `tests/outsider/test_short_terms_keep_leases.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

Not fixed.
