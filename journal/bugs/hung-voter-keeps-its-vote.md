# A voter whose store hangs keeps its vote if its log pauses, or if it hangs as it starts

**Found by** an independent tester (a model). Fixed. It is what is left of [spare-is-passed-over](spare-is-passed-over.md).

**How it showed.** A voter's store process is stopped. Eight seconds later its log process is stopped for 3 s. After 40 s it still reads `voter unready`, beside a working spare.
So does a voter whose store is stopped just after a restart. With neither, the spare has the vote after 14 s.

**The promise.** When a voter has not worked for 10 s, a spare gets its vote (docs/replicas.md).

**Cause.** `Spares.watch` clears `has_served` whenever a log is not heard. The store then passes for one that is loading, with no time limit.

**Fix.** The exception for a loading store is gone. A replica works if both its log and its store do, as `replicas list` shows it.

**Cost.** A voter that loads for over 10 s gives its vote to a spare that is ready.

**Test.** tests/outsider/test_hung_voter_keeps_its_vote.py, which failed before.
