# A signature for one finding covered another that nobody was shown

**Found by** an independent tester (a model). Fixed.

**How it showed.** The database had a VM as stopped, and under the wrong project. `compare` listed only the power, and once that line was signed the daemons were released.

**Cause.** A comparison has one finding for each thing, and dropped a doubt about one that was listed already. That was harmless while any finding barred the hand-back, but not once single lines could be signed.
A doubt's line also lacked the database's value, so it signed for any wrong one.

**Fix.** The doubt is added to the thing's line, which then stands under a heading of its own, and names both values. A second finding for one thing would have changed the totals that programs read.

**Tests.** tests/handback/test_one_finding_hides_none.py. Both cases failed before.
