# One old disk undid a restore

**Found by** an independent tester (a model). Fixed.

**How it showed.** After a restore onto empty disks, one disk from before won a cold start. The two good replicas set aside all that was acknowledged since.

**Cause.** With no log to go by, the new history went on one term above the snapshot's, so below the history that it replaced.

**Fix.** A restore saves the clock's term, as an override does, so the first election is above every earlier one. The restored entry keeps
its low term, so a replica that knew the present still wins that election. A restore is refused if the clock is years off.

**What lost.** Giving the restored entry the clock's term would let the last replica restored win, even one that had lost its revocations.

**Cost.** It rests on clocks. By reading, the old disk still wins if every restored machine's clock is behind the time of that disk's own last restore or override.

**Tests.** tests/log/test_recoveries.py. It first passed without the fix: messages of the dead processes, still on their way, told of the old term.
The tester's script and its control now pass.

**Still open.** The case of clocks that are behind has an expected failure in tests/log/test_restore_with_slow_clocks.py.
