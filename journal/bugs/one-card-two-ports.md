# One card becomes two ports, and the cloud is never complete

**Found by** an independent tester (a model), who used 0.4.0 as a hosting company would. Fixed.

**How it showed.** A guest's card was on a Linux bridge. The backup's `port-77`, with that card's VM, network and MAC, read `unknown` beside a live port `UUID-525400000011`. The queue offered no decision.

**Cause.** The agent made up an id, and nothing joined it to the backup's.

**Fix.** The row says that its id is made up, and the store [joins it by VM and MAC](../made-up-ids.md). If that is not unique, the queue offers `rollcall match`.

**Test.** tests/ledger/test_made_up_ids.py, and tests/real/machines/test_plain_cloud.py.
