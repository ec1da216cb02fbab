# After a mere power cut and an advance, a refused VM cannot be asked for again

**Found by** an independent tester (a model), whose part was flights across a restore.

**How it shows.** A request is refused after its port was bound, because the create failed. Every replica restarts, every agent reports, and then the epoch is advanced.
Nothing was lost and no host is silent. A new request for that VM id ends `uncertain` (`history-lost`) for good. Before
[the fix for lost departures](restore-loses-a-departure.md) it was granted.

**The promise.** 6. The fault table counts a cold start as a restore only if the advance comes before every agent has reported.

**Cause.** `inherited.may_be_between_hosts` asks only for `cold_before_advance`, which every advance sets, however long after the cold start. Any binding from before
that start then counts, although the store ordered it and recorded the refusal, and even once it is removed.

**Fix.** The planner goes by `State.cold_in_doubt`, which an advance moves only if an agent has objected or has yet to report. An earlier doubt outlasts
a later power cut. Only the planner reads the field, so no log changes its meaning.

**Test.** `tests/outsider/test_retry_after_a_power_cut.py`. It passes with no advance.
