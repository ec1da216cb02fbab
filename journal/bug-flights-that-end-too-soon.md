# A stopped copy, or a restore, still ends some flights too soon

**Found by** an independent tester (a model), whose part was flights across a restore. Open.

**How it shows.** What is between hosts reads `absent`. Its address reads `reserved`, and is given out after a `release`. No registrar binds it.

1. A migration is aborted, and its copy goes from `migrating-in` to `stopped`. The retry leaves with no cause. The copy is deleted a roll call later. This takes no fault.
2. A port with no VM, such as a router's, leaves with a cause and an id. Only a history that is then lost in a restore is told of that.
3. Likewise a VM, which leaves a stopped definition behind. After the restore that definition is deleted.

**The promise.** 4, which holds through a restore. For 1, docs/evidence.md: a copy that never ran does not count.

**Cause.** These are what is left of [the lingering copy](bug-lingering-copy-ends-midway.md) and [the lost departure](bug-restore-loses-a-departure.md).
In 1, `stays._follow` sets `ran` on any passage from `migrating-in`, and `landed` for `stopped`, so `flights._follows` accepts the stay.
`stays.take_untold` doubts only a VM, which leaves out 2, and only one that the report lacks, which leaves out 3. There `_follow_untold` ends the stay with no cause,
and the definition's deletion passes for the VM's.

**Tests.** `tests/outsider/test_flights_that_end_too_soon.py`. They pass if the copy stays `migrating-in`, and if the store is only restarted.
