# A VM between hosts reads `absent` once its paused source is resumed and deleted

**Found by** an independent tester (a model), part: the last fixes to neighbours, aborted copies and `resolve ip`.

**How it shows.** A migration from a to b succeeds, but leaves the source paused. Between two scans of b, the VM lands there and sets out for c, with no cause.
Someone resumes what is left on a, and deletes it after a roll call. The VM reads `absent`, its address `reserved` and the cloud `complete`, although its binding stands. Then it arrives on c.

**The promise.** 4. By rule 4 of the evidence, a binding is a trace of a VM that left with no cause.

**Cause.** `aborts._running_since` takes only `stopped` and `migrating-in` for a break. So the paused source passes for a VM that outlasted the copy, and
[the copy is forgotten](deleted-after-an-abort.md). `Notes.unshown_stops` likewise records no pause.
A migration that is aborted while its source is paused gives the same reports. To count a pause as a break would leave that VM `unknown` once it is deleted.

**Fix.** The change that caused it was [undone](deleted-after-an-abort.md), so its needless `unknown` is back.

**Test.** `tests/outsider/test_resumed_source_hides_a_flight.py`, which failed with that change.
