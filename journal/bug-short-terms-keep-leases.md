# Leaders that each lasted under a second kept a dead host live, although other gateways ran

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A gateway hung and its agent was killed. Each new leader was then paused until the next was elected, one
replica at a time. Reads were answered throughout, and the VM read `live` for all 51 s. This breaks V19 and promise 4. The known
issue covers only the case in which every gateway is dead.

**Cause.** `Leases._list` counts only the time from the first tick of a term to its last list. Neither the 1.7 s with no leader
nor the end of a term counts, so short terms add almost nothing.

**Test.** `tests/sim/test_short_terms.py`, expected to fail, with a control that passes.
It replaces the finder's test on real processes, whose outcome depended on timing.

**Not fixed**, and not tried. The time with no leader would have to be counted on a clock that no two leaders share.
