# After a restore, a revoked client was served for a moment

**Found by** a model that listed the known bugs.

**How it showed.** Only one restored replica knew of a revocation. On real processes, another answered the revoked client's read, and saved its decision.

**Cause.** A cold start keeps one replica's log. The others proposed what they knew only after the store had begun to serve.

**Fix.** Restored logs greet each other with their revoked serials, and save and pass on what they hear, before any vote. A restored store takes no read or write, and feeds
no gateway, until its ledger has them all. A replica that the operator did not restore takes no part in this, and still learns a moment late.

Counting an entry from every replica was not chosen: one that died just after the cold start would stop the store.

**Cost.** One more commit before a restored store serves.

**Test.** The first of tests/outsider/test_withdrawn_trust.py.
