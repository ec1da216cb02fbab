# An export called a subnet complete and had an unknown address in it

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** While a provision had no outcome, the export had its address as `unknown`, and its subnet and the cloud as
`complete`. At the same log index `get` says `absent`. The load showed it in 21 scopes of exports. This breaks V17 and S32.

**Cause.** `store/pending.py` adds the rows to the export alone. Scopes and verdicts do not know of them.

**Test.** `tests/export/test_pending_scopes.py`, expected to fail.
It replaces the finder's test on real processes, whose outcome depended on timing.

**Not fixed**, and not tried. The export errs to the safe side. To open the scope in the export alone would make it disagree with
`get` on one more thing, so the verdicts themselves have to learn of pending provisions.

These rows also changed `test_an_export_is_of_one_moment_and_appears_whole_or_not_at_all`. It now counts them apart, and allows one for each caller.
