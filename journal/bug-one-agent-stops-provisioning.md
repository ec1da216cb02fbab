# One agent can stop all provisioning by claiming to remember a later history

**Found by** a model that listed the manual's limits.

**How it showed.** The store takes itself for rolled back, and refuses every provision until `rollcall epoch advance`. An agent can also fill the store with rows.

**Cause.** A restored store can learn of its restore only from agents, and one honest agent may be the only one that knows. The claim carries no proof.

**Fix.** None yet. Waiting for two agents would miss real restores, and give addresses twice. The way left is for the store to sign the positions that it
sends, so that an agent can show one.

**Test.** The last test of tests/ledger/test_beyond_evidence.py, expected to fail.
