# A migration that is aborted while its destination's agent is down still keeps a deleted VM `moving`

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A VM migrates once with no id. During a second migration the destination crashes, and comes back without its `migrating-in` copy. The VM
runs on at the source, and reads `live`. When it is deleted, with a cause, it reads `moving` and the cloud `open`, until `abandon`.

**The promise.** 6. [The aborted migration](bug-moves-that-never-end.md) is off the known issues, and a crash of the destination is an ordinary cause of one.

**Cause.** `stays._follow` sets `ABORTED` only for a passage with a `mark`, which those of `take_untold` lack. That may be meant, since the copy could have
landed unseen. But the source reported the VM throughout, and `running` again.

**Open.** No fix was tried, for lack of time. Dropping the need for a mark would call a copy aborted that may have landed and left unseen. That risks
a wrong `absent` to save an `abandon`, so a fix should ask for the source's evidence.

**Test.** `tests/outsider/test_abort_while_down.py`. It passes if the destination's agent sees the copy go.
