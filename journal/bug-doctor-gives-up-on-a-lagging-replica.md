# `doctor` says "no answer" of a replica that only lags

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** A follower's link passes heartbeats but no entries. `GET replica` there says "check the link, and its MTU". `doctor` says only "no answer", as of a
dead replica, and skips its certificate, disk and clock. It does so for any serving replica whose store is 2 s behind, also before that replica reports a fault.

**The promise.** docs/replicas.md lists this fault, and says that `doctor` "says what the replica waits for".

**Cause.** Since 92a5721 such a replica holds each handshake for all of `CATCH_UP_S`, which is 2 s. So is `doctor.REPLICA_TIMEOUT_S`. With a majority of disks full or hung,
the replicas still serve and the hold is 1.5 s, which leaves `doctor` 0.5 s. By the code, the hold also outlasts a client's `PROBE_S`.

**Test.** `tests/outsider/test_doctor_gives_up_on_a_lagging_replica.py`.
