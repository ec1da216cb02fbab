# A VM that moved often with no id, and no roll call between, stays `moving` once deleted

**Ended by [holds](../holds.md).** No departure is matched with an arrival.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it shows.** A VM migrates 18 times among eight hosts that are cut off from the store, with causes but no ids. Some departures name their destinations.
It is deleted, and every host then tells all that it saw. Depending on the order of their reports, the VM reads `moving` until `abandon`. Under load it took about as many migrations, in bursts.

**The promise.** 6. Each departure has an arrival that rule 4 of the evidence accepts, and the limit of 32 open flights is not reached.

**Cause, by reading.** `flights.match` gives up after `_MOST_TRIES` orders, which is [deliberate](../flights.md) and safe. The manual's limits do not name it.

**Test.** `tests/outsider/test_many_moves_with_no_id.py`.
