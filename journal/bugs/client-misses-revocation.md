# After the store is restored from an old copy, a client may never learn of a new revocation

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A client had learnt one revocation. The replicas' folders were restored from before it, and another
serial was revoked. The client went on using the store and never saved the second revocation.

The test, with its control, is `tests/outsider/test_client_misses_revocation.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `client/base.py`, `_must_fetch`, compares only the number of documents, and both sides had one.

**Fix.** Answers also carry `Rollcall-Revocations-Digest`, a digest of the replica's documents, and a client fetches them
when it differs from its own. The number stays, for programs that read it.

**Cost.** A client that knows more than a replica asks it once more, as it did before.
