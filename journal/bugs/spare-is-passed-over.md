# A spare gets no vote in two cases

**Found by** an independent tester (a model). Open: no fix was tried yet.

**How it showed.** One of five voters was removed while the spare restarted, and four stayed for good. And a voter whose store process hangs, while its log works, keeps its vote.

**Cause.** `_with_members` looks for heirs only at the moment of the request. `Spares.watch` counts only logs.

**A fix to try.** Keep the number of voters that is wanted, and fill up to it. Count a store that has hung for long, but not one that is loading.

**Test.** tests/log/test_recoveries.py
