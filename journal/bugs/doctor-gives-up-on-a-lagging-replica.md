# `doctor` says "no answer" of a replica that only lags

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** A follower's link passes heartbeats but no entries. `GET replica` there says "check the link, and its MTU". `doctor` says only "no answer", as of a
dead replica, and skips its certificate, disk and clock. It does so for any serving replica whose store is 2 s behind, also before that replica reports a fault.

**The promise.** docs/replicas.md lists this fault, and says that `doctor` "says what the replica waits for".

**Cause.** Since 92a5721 such a replica holds each handshake for all of `CATCH_UP_S`, which is 2 s. So was `doctor.REPLICA_TIMEOUT_S`. With a majority of disks full or hung,
the replicas still serve and the hold is 1.5 s, which left `doctor` 0.5 s.

**Fix.** `doctor` allows the hold on top of its 2 s. So does the drill's watch for the leader, which allowed 1 s.

**Other timeouts,** by reading only. A connection and a plain attempt have 3 s, `status` 5 s, enrolment 15 s and the console's proxy 30 s, so each outlasts the hold.
A probe on a new connection can miss `PROBE_S`. The client then sends a costly call to a second replica as well, and takes the first answer. That is left, since a longer
wait would slow every failover from a hung replica.

**Cost.** `doctor` takes 2 s longer to give up on a dead replica.

**Tests.** `tests/outsider/test_doctor_gives_up_on_a_lagging_replica.py` and `tests/api/test_catching_up.py`.
