# One old disk undoes a restore of copies, and loses all that was saved since

**Found by** an independent tester (a model). Open.

**How it shows.** Five replicas are restored from their copies of `data`, as the manual says, and `epoch advance` is run. A decision is acknowledged. After a power cut one disk of five is as it was before the restore, as from the latest backup of its machine. Its log wins the cold start, and the four good ones are cut back: the advance and the decision are gone at every replica, and the store reads `rolled-back`. An old disk from after the restore loses nothing.

**The promise.** Promise 2, and docs/replicas.md: nothing acknowledged is lost while only a minority of disks is rolled back.

**Cause.** Only `snapshot restore` and an override take the term of the clock and are recorded (`log/begin_at.py`, `log/core/overrides.py`). Restored copies go on from their own low term, even once the store knows of the restore or the epoch is advanced. So any disk of the history that was given up outranks them, if that had more elections.

**Test.** tests/outsider/test_old_disk_undoes_restored_copies.py.
