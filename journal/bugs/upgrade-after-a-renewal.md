# An upgrade from 0.5.0 loses what was saved after an `epoch renew`

**Fixed.** Found by an independent tester (a model), on real processes of 0a492a1 and of this release.

**How it shows.** Under 0.5.0 an agent restarts. While its host reads `connected`, the operator runs `rollcall epoch renew`.
VMs are then made and reserved on that host, and the store is upgraded before its next snapshot. Afterwards `audit` has none
of those provisions, and `reservation list` is empty. If the host had reported before the renewal, all are kept.

**The promise.** What the store has acknowledged stays (2), and this release opens the data of every earlier one.

**The cause.** `formats/from_5.py` replays 0.5.0's log with today's ledger. For `Renewed`, `ledger/order.py` now also ends the
session of a source that obeys but has no baseline, which 0.5.0 did not. So the replay gives that host another session than it had.
Its later reports are dropped, and `news.standing` voids every ruling that names it.

**The fix.** An entry of 0.5.0's format renews as that release did. It costs nothing. We searched the ledger's changes since then for others that end a session or raise a barrier.
One more could: an unfit host's word of a later generation now stops the store, and in an entry of 0.5.0 it does not. That one has no test of its own.

**The test.** tests/outsider/test_upgrade_after_a_renewal.py.
