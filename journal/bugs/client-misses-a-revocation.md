# A client that could not read operator.pub missed a revocation for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** It later took answers from the revoked server.

**Cause.** It had noted the server's digest, and forgot that only after a decoding error.

**Fix.** It also asks again if it could not check the signatures.

**Cost.** None known.

**Tests.** tests/agent/test_failed_saves.py.
The tester's script and its control now pass.
