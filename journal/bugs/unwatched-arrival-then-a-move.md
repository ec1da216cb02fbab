# A VM that arrived unwatched, migrated again and was deleted stays `moving`

**Found by** an independent tester (a model). Fixed. It came with [the fix for long flights](flight-outlasts-its-hold.md).

**How it showed.** A VM migrates from a to b while b's agent restarts. It reads `live` on b, migrates to c with an id at both ends, reads `live` there, and is deleted.
It then stays `moving`. It reads `absent` if b's agent stays up, and in 60201a99.

One migration is enough if b's agent restarts while the VM is `migrating-in`. The id is then lost with `Holds._arriving`, and the visit did not come unwatched.

**The promise.** What the evidence decides needs no human.

**Cause.** a's row still `awaits_landing`. The visit to b `_came_unwatched`, which would do. But it ended in a migration, so `_sightings` leaves it out,
and `_was_seen_after` passes over the visit to c.

**Fix.** `Travels._is_awaited` asks of every later visit whether it came unwatched, however it ended. That includes one whose agent began a new session while it was `migrating-in`.

**Cost.** A twin that comes in just that way passes for the VM once the hold is over, as it did before.

**Tests.** tests/outsider/test_unwatched_arrival_then_a_move.py, which failed before, and tests/ledger/test_long_flights.py.
