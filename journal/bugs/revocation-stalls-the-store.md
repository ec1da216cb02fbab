# A revocation stalled the store while its credentials folder hung

**Found by** an independent tester (a model), by reading. Reproduced on real processes, and fixed.

**How it shows.** The `credentials` folders hang, and the operator revokes a server. Every store and gateway stops for as long as the hang lasts, and no agent hears of the revocation.

**Cause.** Both read the operator's key and saved the document on their event loops.

**What ended it.** The store saves in a thread, for which it waits a second at most, once. A gateway checks the signature with the key that it read at its start, and saves in a thread.
API processes read the documents from that folder, so clients hear of them only when it is back. Replicas refuse the certificate at once.

**Tests.** `tests/cli/test_hung_credentials.py`.
