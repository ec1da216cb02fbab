# An upgrade from 0.5.0 forgets the hosts that a hand-back left

**Found by** an independent tester (a model). Fixed.

**How it showed.** Under 0.5.0, a hand-back said "Left for later: b". Every replica took a snapshot, and all were upgraded. Then b answered.
`GET handback` named no host as left, and the queue had no item for it. `rollcall handback --no-compare` exited with 0, and did nothing.
With no change of release, b is named in both places.

**The promise.** A hand-back "names each host that it leaves". docs/handback.md: "The queue says when they answer: then run the command again".

**Cause.** `left_behind` in `rules/handing_back.py` gives nothing unless `epoch.last_generation` is set, and a snapshot of 0.5.0 lacks that field.
The same lack [sets replicas apart](upgraded-standby-splits.md), but this needs no difference between them.

**Fix.** The conversion in `formats/from_5.py` fills `last_generation` with the highest that it can have been. **Cost.** None.

**Test.** tests/outsider/test_upgrade_forgets_hosts_left_held.py, which failed before.
