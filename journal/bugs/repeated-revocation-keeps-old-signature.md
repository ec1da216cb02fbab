# A revocation that a new signing key repeated was dropped

**Found by** an independent tester (a model). Fixed.

**How it showed.** A client with the new key took answers from the revoked server.

**Cause.** Documents were named by their payload alone.

**Fix.** The name covers the signature. Files with the earlier names still count.

**Cost.** None known.

**Tests.** tests/agent/test_failed_saves.py.
The tester's script and its control now pass.
