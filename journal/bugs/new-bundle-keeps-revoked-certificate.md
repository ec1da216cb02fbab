# A new bundle left a host on its revoked certificate

**Found by** an independent tester (a model), on real processes. Fixed.

**How it showed.** A host's agent was down when a client outside the site's folder ran `revoke --token`. A new bundle then said "Started" and exited with 0,
but the host stayed silent until the bundle was run a second time.

**Cause.** The bundle kept a certificate unless the host or the site's own clients had heard of its revocation. Only the store knows of all.

**Fix.** A bundle enrols the host again unless its own token issued the certificate. If the store is down or refuses the token, the host keeps a certificate that looks good.
The upgrade goes on, and the bundle says what it could not do.

| Option | Why not |
| --- | --- |
| `enroll bundle` asks the store | It is documented to need no network, and a revocation may come later |
| A route that says whether a serial is revoked | One more thing to serve to strangers, and replicas of 0.5.0 lack it |

**Cost.** One enrolment for each host and new bundle. A store that does not answer delays a run by up to 15 s for each replica. Replicas of 0.5.0 do not mark a certificate
with its token, so against them each run enrols again and restarts the agent. To revoke a bundle now also silences the hosts that it only upgraded.

**Test.** `test_a_new_bundle_replaces_a_certificate_whose_revocation_only_the_store_knows` in tests/cli/test_bundle.py. Its first version passed its main check without the fix,
since a gateway told the running agent of the revocation. The tester's script and its control now pass.
