# A stolen replica could make agents' certificates for good

**Found by** a model that listed the known bugs.

**Cause.** Each replica has the key that enrols agents, and nothing replaced it. The remedy was a new store.

**Fix.** `rollcall enroll agents-key` replaces it, as `enroll signing-key` does the other. A token names the key, so a new bundle enrols each host again.
A list of good serials would not do: the thief can choose a serial, and the ledger shows them.

**Cost.** Every host is silent from the servers' restart until its new bundle. The old key counts at a server until that has the new `ca.pem`.

**Tests.** `test_a_replaced_key_for_agents_vouches_for_nobody` in tests/outsider/test_withdrawn_trust.py, and the bundle's in tests/agent/test_failed_saves.py.
