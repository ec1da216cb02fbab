# A batch passes although a guest's link was down for 12 s

**Found by** an independent tester (a model), on real processes.

**Cause.** Every attribute had the minute of grace that a starting daemon needs for firewalls, and the manual said "any change".

**Fix.** `link_down` counts at once. It comes from the domain, which no starting daemon rebuilds. Other attributes keep their minute, since Open vSwitch's agent sets many anew, and the manual now says so.

**Cost.** None.

**Test.** The last in tests/handback/test_batches.py failed without the fix. The tester's script is right with its control.
