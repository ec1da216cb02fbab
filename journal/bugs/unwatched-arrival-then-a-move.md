# A VM that arrived unwatched, migrated again and was deleted stays `moving`

**Found by** an independent tester (a model). Open. It came with [the fix for long flights](flight-outlasts-its-hold.md).

**How it showed.** A VM migrates from a to b while b's agent restarts. It reads `live` on b, migrates to c with an id at both ends, reads `live` there, and is deleted.
It then stays `moving`. It reads `absent` if b's agent stays up, and in 60201a99.

One migration is enough if b's agent restarts while the VM is `migrating-in`. The id is then lost with `Holds._arriving`, and the visit did not come unwatched.

**The promise.** What the evidence decides needs no human.

**Cause.** a's row still `awaits_landing`. The visit to b `_came_unwatched`, which would do. But it ended in a migration, so `_sightings` leaves it out,
and `_was_seen_after` passes over the visit to c.

**A fix to try.** A later visit that came unwatched ends `awaits_landing`, however that visit ends. So does one that a session found `migrating-in`, or that had been so at the last one's end.

**Test.** tests/outsider/test_unwatched_arrival_then_a_move.py
