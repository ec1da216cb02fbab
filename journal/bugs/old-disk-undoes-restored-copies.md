# One old disk undoes a restore of copies, and loses all that was saved since

**Found by** an independent tester (a model). Fixed.

**How it shows.** Five replicas are restored from their copies of `data`, as the manual says, and `epoch advance` is run. A decision is acknowledged. After a power cut one disk of five is as it was before the restore, as from the latest backup of its machine. Its log wins the cold start, and the four good ones are cut back: the advance and the decision are gone at every replica, and the store reads `rolled-back`. An old disk from after the restore loses nothing.

**The promise.** Promise 2, and docs/replicas.md: nothing acknowledged is lost while only a minority of disks is rolled back.

**Cause.** Only `snapshot restore` and an override take the term of the clock and are recorded (`log/begin_at.py`, `log/core/overrides.py`). Restored copies go on from their own low term, even once the store knows of the restore or the epoch is advanced. So any disk of the history that was given up outranks them, if that had more elections.

**Fix.** Each log lists its last cold starts, and [elections compare those before stamps](../rejoin-and-cold-start.md#after-a-restore-of-copies). No clock is used.

**Cost.** One more state frame at each cold start, and up to 16 more stamps in each heartbeat. The store waits for `--keep-this-history` if neither history has a majority of the disks,
or if the old disk has an override that the copies lack: that override could as well be the later one, on disks that have since gone back.
An old disk whose snapshot is of the other history is set aside. With one of three, or two of five, the cold start may then lack disks, and names the override, which loses nothing. The first tests had not expected that.

**What is left.** 0.5.0 listed no cold starts. A restore under it is guarded from the first cold start under this release on.

**Tests.** tests/log/test_restored_copies.py, and tests/outsider/test_old_disk_undoes_restored_copies.py on real processes.
The extra frame shifted every seed of the log's simulation, and none of 300 then caught a leader that remembers an earlier boot. That check now has a scripted fault, which catches it in every seed, with a control.
