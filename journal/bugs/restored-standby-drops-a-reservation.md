# A restored standby drops a reservation, and its address is given out again

**Found by** an independent tester (a model). Fixed.

**How it showed.** A standby had taken two nightly backups, and a snapshot was saved. In the incident that followed, an address was
`reserved`. The store was restored from that snapshot, and `rollcall rebuild` was run again. No agent had lost anything, and nothing had been
handed back. Another request for that address was `created`. With only one nightly backup before the snapshot, it is refused.

**The promise.** No reserved address is given out twice. A reservation is lost only if its host also loses its state and credentials, or is attested or retired.

**Cause.** The restored standby recovers the reservation from its host. At its next reading of readiness, `_is_taken_over` in
`decide/incidents.py` takes `standby.cut > 0` to mean that two backups have left the reservation out. Both are older than the reservation.
It is handed over, and the agent is told to drop the only other copy.

**Fix.** Only a backup that came after the store learned of the reservation can take it over, and only two such can leave it out.
The first half was the same mistake: an old backup that had the address for an earlier VM counted as having taken it.

**Cost.** A restored standby keeps a reservation for up to two more backups.

**Test.** tests/outsider/test_restored_standby_drops_a_reservation.py, which failed before.
