# A reservation is lost with its host's state folder

**Found by** an independent tester (a model).

**How it showed.** The store was restored, and the agent lost its folder. The address was reserved twice.

**Cause.** That folder had the only other copy.

**Fix.** A second copy lies with the credentials, as the generation's does. Closing the host's subnets until an operator speaks
was the other option, but that stops a rebuild that should need nobody.

**Tests.** tests/outsider/test_reservation_outlasts_its_folder.py, seen to fail without the fix. The tester's script, unchanged,
is now right, and so is its control.

**Cost.** One more synced file for each change of a host's reservations.

**A stale copy revives nothing.** A store that has the cancel has the copy dropped. One that lost the cancel holds the parts again, until a further cancel,
but never says `reserved`. Both are in tests/ledger/test_reservations.py.

## The whole host is lost

The reservation still went if its host lost both folders, or was attested or retired.

**Fix.** Two further hosts keep a copy, in other racks if there are any. The caller hears `reserved` once its own host and one of those have synced.
If both fall silent before that, others are chosen. See `facts/requests/notes.py`.

| Option that lost, on paper | Why |
| --- | --- |
| Close the host's subnets after a restore | Nothing could end that but the operator's word, and a new store does not know that it has lost anything |
| Wait for both keepers | One that has just died would hold up other hosts' reservations for 10 s |

**Tests.** tests/ledger/test_forgotten_reservations.py crosses each keeper with the host's three fates. The test above now removes both copies too.

**Cost.** Two more agents sync and report, when a reservation is made and when it ends. That was not timed. A keeper that lies can take room on another host.

**A keeper that is retired** was not replaced, so three copies could become one with no fault at all, as an independent tester (a model) pointed out. A retirement now has other hosts take over the copies that the retired ones had.
A keeper that is only silent or attested still has its copy, and stays.

**Bound.** No rule can recall it once the store and all three hosts have lost it.
The store then has the evidence of a power cut with no reservation. tests/ledger/test_forgotten_reservations.py has that as an expected failure.
