# A reservation is lost with its host's state folder

**Found by** an independent tester (a model).

**How it showed.** The store was restored, and the agent lost its folder. The address was reserved twice.

**Cause.** That folder had the only other copy.

**Fix.** A second copy lies with the credentials, as the generation's does. Closing the host's subnets until an operator speaks
was the other option, but that stops a rebuild that should need nobody.

**Tests.** tests/outsider/test_reservation_outlasts_its_folder.py, seen to fail without the fix. The tester's script, unchanged,
is now right, and so is its control.

**Cost.** One more synced file for each change of a host's reservations. A host that also loses its credentials, or cannot write
beside them, still loses them.

**A stale copy revives nothing.** A store that has the cancel has the copy dropped. One that lost the cancel holds the parts again, until a further cancel,
but never says `reserved`. Both are in tests/ledger/test_reservations.py.

**Still open.** The loss of both folders has an expected failure in tests/ledger/test_forgotten_reservations.py.
