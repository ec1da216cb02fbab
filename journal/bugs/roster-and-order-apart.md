# `rebuild --roster` was skipped when repeated, and stayed when the rebuild was refused

Found by an independent tester (a model), whose part was the clients. The observed backup was found by one whose part was the operator's tools.

**How it showed.** Rosters A, B and A again left B in force, so a silent host's subnet gave out addresses. A refused
`rebuild` said that nothing was changed, but its roster's hosts blocked the cloud. And after `--observe --backup WRONG`, a
rebuild with only a roster took the wrong backup for good.

**Cause.** The roster's id was its digest. It was sent before the order was checked. An order with no backup meant "keep",
also on the step from observing to fencing.

**Fix.** The roster has a new id each time, and carries the order that is to follow. The ledger runs that order's checks
(`order.check`) and refuses the roster if the order would be refused. It still goes first, so no scope is complete without its
hosts. Such a roster does not keep the hosts of the store's backup. A first real order that names no backup while one is observed
is refused with `observed-backup`. Dropping it unasked would free its addresses.

An earlier mend sent the roster second when backups were swapped. It passed the tester's script, and missed every other refusal.

**Test.** `tests/ledger/test_late_requests.py`.

**Cost.** Repeating `rebuild --roster` waits again for listed hosts that were retired since, as `roster confirm FILE` does.
Roster and order are still two entries. If the order becomes refusable between them, or the command dies there, the roster stays.
