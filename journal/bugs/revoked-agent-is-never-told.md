# A revoked agent is never told why it is dropped

**Found by** an independent tester (a model). Open: no fix was tried yet.

**How it showed.** Its log says only "closed by the gateway", for ever. The replicas' logs have the reason.

**Cause.** The gateway drops the connection with no `Reset`.

**A fix to try.** Send the reason, and close once it has left.

**Test.** tests/agent/test_agents_left_astray.py
