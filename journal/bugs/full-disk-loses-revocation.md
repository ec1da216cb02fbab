# A disk that was full for seconds lost a revocation

**Found by** an independent tester (a model). Fixed.

**How it showed.** A replica never passed it on to clients, and an agent forgot it at its next restart.

**Cause.** `Documents` tried each save once.

**Fix.** It tries every second until the save works. That covers replicas, gateways, agents and clients, and changes of members too.

**Cost.** A read-only folder keeps a sleeping thread for each batch of documents.

**Tests.** tests/agent/test_failed_saves.py.
The tester's script and its control now pass.
