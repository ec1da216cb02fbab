# A spare gets no vote in two cases

**Found by** an independent tester (a model). Fixed.

**How it showed.** One of five voters was removed while the spare restarted, and four stayed for good. And a voter whose store process hangs, while its log works, keeps its vote.

**Cause.** `_with_members` looked for heirs only at the moment of the request. `Spares.watch` counted only logs.

**Fix.** The configuration counts `vacancies`, no more than it has spares, and the leader fills one when a spare is ready. A store that has worked since its log began to,
and then has not for 10 s, costs its replica the vote. That excused one that was loading, [which was too much](hung-voter-keeps-its-vote.md).

**What lost.** Making the restarting spare a wanted voter at once. The removal would then wait for a spare that may be dead.

**Cost.** A store that is busy with one request for over 10 s, or reloads for that long after a crash, gives its vote to a spare.

**Test.** tests/log/test_recoveries.py. Both cases failed before.
