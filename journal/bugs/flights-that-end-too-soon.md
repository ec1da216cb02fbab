# A stopped copy, or a restore, still ends some flights too soon

**Found by** an independent tester (a model), whose part was flights across a restore.

**How it shows.** What is between hosts reads `absent`. Its address reads `reserved`, and is given out after a `release`. No registrar binds it.

1. A migration is aborted, and its copy goes from `migrating-in` to `stopped`. The retry leaves with no cause. The copy is deleted a roll call later. This takes no fault.
2. A port with no VM, such as a router's, leaves with a cause and an id. Only a history that is then lost in a restore is told of that.
3. Likewise a VM, which leaves a stopped definition behind. After the restore that definition is deleted.

**The promise.** 4, which holds through a restore. For 1, docs/evidence.md: a copy that never ran does not count.

**Cause.** These are what is left of [the lingering copy](lingering-copy-ends-midway.md) and [the lost departure](restore-loses-a-departure.md).
In 1, `stays._follow` sets `ran` on any passage from `migrating-in`, and `landed` for `stopped`, so `flights._follows` accepts the stay.
`stays.take_untold` doubts only a VM, which leaves out 2, and only one that the report lacks, which leaves out 3. There `_follow_untold` ends the stay with no cause,
and the definition's deletion passes for the VM's.

**Fix.** A stay that has only been `stopped` since `migrating-in` is `dormant`, and ends no midway flight. After a restore, a missing port with no VM is in flight
as a VM is, and so is a VM that has stopped, until it runs again. All of it hangs on `Opened.wary`, so older logs mean what they did.

**A fourth form.** With that, the test for 3 still failed in one run of five. An agent saves its position only every minute or so. Once restarted, it may
not object to a restored store, and may report before another does. That report was not doubted. This is the likely cause: the run's log was not kept, but the
order shows the same in the ledger's tests. Such a stay is now marked, and `stays.note_loss` opens its flight when the epoch is advanced after an objection.

**Cost.** `abandon`, for a port with no VM that was deleted in a lost history, and for a VM that is deleted without having run since it stopped across a restore
or arrived stopped from a source that gives no causes. An advance after a restore looks at every itinerary once.

**Tests.** `tests/outsider/test_flights_that_end_too_soon.py`, `tests/ledger/test_lost_departures.py` and `tests/ledger/test_order_of_stays.py`.
