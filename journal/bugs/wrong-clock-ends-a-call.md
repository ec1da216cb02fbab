# One replica with a wrong clock ended a call that the others could answer

**Found by** a model in a check under load, once. A developer (a model) reproduced it, and found the same in enrolment.

**How it showed.** A replica's clock jumped decades ahead. On open connections it answered 403 `expired`, and the client gave that as final.
Likewise `enroll join` failed with `expired-token` if the replica that it happened to ask was hours ahead.

**Cause.** Clients took every 403 for the word of all replicas, but these two rest on one replica's clock.

**Fix.** If the certificate or the token is good by the client's own clock, it asks the others. The refusal is final once all have given it or failed on the call.

**Tests.** `test_a_call_passes_replicas_that_call_a_good_certificate_expired_unless_all_do`, `test_a_replica_whose_clock_is_ahead_does_not_end_an_enrolment`,
and on real processes `test_a_leader_with_a_wild_clock_costs_only_itself`.

**Cost.** If the client's clock is behind, its certificate or token has truly expired, and a replica is down, the error is "unavailable", with the expiry in its evidence.
