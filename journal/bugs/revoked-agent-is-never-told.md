# A revoked agent is never told why it is dropped

**Found by** an independent tester (a model).

**How it showed.** Its log says only "closed by the gateway", for ever. The replicas' logs have the reason.

**Cause.** The gateway drops the connection with no `Reset`.

**Fix.** The gateway sends the reason in a `Reset`, and writes it out before it closes.

**Cost.** One more line in that log for each dial.

**Test.** tests/agent/test_agents_left_astray.py
