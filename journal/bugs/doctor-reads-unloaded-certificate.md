# `doctor` judged a certificate that the replica had not loaded

**Found by** an independent tester (a model), part: operator.

**How it showed.** A replica's certificate was renewed on disk, and the replica was not restarted. `doctor` stopped warning, and
`rollcall_certificate_expires_at` rose, although the replica still served the one that was about to expire.

**Cause.** The API read the file at each request. Every process loads it once, when it starts.

**Fix.** The server reads the certificate before it starts its processes. The API reports the earlier end of that one and the one on disk,
which a restarted process would load. Asking only what the API process has loaded would not do: after its restart, the log and the
gateways still have the old one.

**Cost.** None.

**Test.** `test_doctor_warns_of_a_renewed_certificate_until_the_server_is_restarted` in tests/cli/test_real_cluster.py.
