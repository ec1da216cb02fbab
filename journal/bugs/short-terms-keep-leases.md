# Leaders that each lasted under a second kept a dead host live, although other gateways ran

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A gateway hung and its agent was killed. Each new leader was then paused until the next was elected, one
replica at a time. Reads were answered throughout, and the VM read `live` for all 51 s. This breaks V19 and promise 4. The known
issue covers only the case in which every gateway is dead.

**Cause.** `Leases._list` counts only the time from the first tick of a term to its last list. Neither the 1.7 s with no leader
nor the end of a term counts, so short terms add almost nothing.

**Fix.** Each replica notes, on its own clock, when it last wrote a list. A new leader's first entries include a list with the time since then,
`gap_s`, so no two clocks are compared. The ledger adds the gap only for a gateway that the log already calls silent, since only such a one
needs an entry to renew. The opening list calls every gateway silent, so the next leader counts the whole of this term, however short.

**Test.** `tests/sim/test_short_terms.py`. It replaces the finder's test on real processes, whose outcome depended on timing.

**Cost.** One entry for each election, which reads wait for. The count still begins at the first election after a gateway's last renewal, if that
came within 2 s. A new leader that got the last list late, after a restart or a pause, counts only from then.

**Rejected.** Adding the gap for every gateway would end leases that the old leader had renewed since its last list, while their agents still obey.
