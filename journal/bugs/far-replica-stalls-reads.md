# One far replica stalled every read

**Found by** an independent tester (a model), whose record had no read for 12 to 16 s while one replica was slowed and another emptied, just after a power cut. The record itself was not kept.
So these are the causes that the same faults give in the log's simulation, and not a trace of that run.

**How it was traced.** Five replicas, with one delay added to every link of one. Each figure is the longest time, out of 20 s, with no read answered within the store's 1.5 s at a near replica.

| The far one is | Delay each way | Before | After |
| --- | --- | --- | --- |
| The leader of a running store | 0.2, 0.5, 0.8, 1.2 s | 0.9, **20**, 4.0, 4.4 | 0.9, 2.3, 4.0, 4.4 |
| Replica 0, during a cold start | The same | 2.5, **20**, **20**, **20** | 2.5, 3.4, 5.4, 7.8 |
| Another, during a cold start | The same | 1.6, 7.0, **20**, **20** | 1.6, 3.4, 5.2, 7.5 |

The first guess was the emptied replica. It made no difference.

**Causes and fixes.**

1. A follower's read takes two of the leader's round trips. From 0.4 s each way that is too late, but only from 0.75 s does the leader miss its quorum. In between it led for good. Each `Hello` now echoes
   the others' clocks, and a leader hands over once a majority has for a second taken over 0.6 s to answer it, and three times as long as for most others. TCP's own round trip would not do, since a proxy hides it.
2. A cold start's leader needs an answer from every voter, and gave up after one silence of 1.5 s. It now waits up to 5 s for a voter that it hears. That alone left 8 to 20 s.
3. Its candidate began a new term before the far vote had come. The wait now includes the longest round trip. That left up to 19 s.
4. A far candidate kept splitting the votes. For 10 s it now leaves the election to a nearer one whose log is as long.

**Safety.** All four change only when a replica stands, or stops leading. No rule of votes, commits or reads has changed.

**What is left.** A cold start needs every voter, so it takes about three of the far one's round trips.

**Tests.** tests/log/test_far_replicas.py.
