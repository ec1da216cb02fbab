# One replica that answered heartbeats, but got nothing done, stopped a sound majority

**Found by** an independent tester (a model), parts: log and operator.

**Cause.** Replicas were judged by heartbeats. And each vote or acknowledgement did two jobs at once: it said "I know of nothing
newer", which needs only memory, and "it is on my disk".

| How it showed | Fix |
| --- | --- |
| One full disk and two restarts of five: no rejoin could commit | The two jobs are apart. A vote or an entry counts once a *quorum* has it in memory, and *any majority* has it on disk |
| After a power cut the longest log was on a full disk. It could not stand, and nobody else might | It leads just until the others have its entries. Reads overtake the writes that wait for room |
| A leader's disk hung while a follower needed an old entry. Nothing committed, so the leader never saw itself fall behind | It also hands over if the others' disks have been idle for 5 s |
| A leader's large packets were lost. Heartbeats kept it in office | It hands over if no majority gets any entry for 5 s, plus 1 s for each MiB on its way |
| Followers' disks hung, and `status` named nobody | Every replica watches its own disk, and says so in its `Hello` |
| `doctor` passed a replica that could not write | It fails for any replica that waits for something |
| A replica whose store was down, hung or too old was elected, and handed over 3 s later | It stands last |

Two hung stores that passed the lead between them were already cured by the order of succession.
`test_two_hung_stores_do_not_pass_the_lead_between_them` holds that.

**Why memory is enough.** A replica that loses its memory has restarted, and counts in no warm quorum until it has rejoined and so
has everything. So two warm quorums still meet in a replica that remembers. A cold start hears every replica, and so meets an intact
disk of the majority that synced.

**Why handing over cannot go round for ever** on links that are all slow: the one that resigns counts as slow for 30 s, and a leader
resigns for this reason only if a majority of others is not slow.

**Tests.** `tests/log/test_sick_replicas.py`.

**Cost.** One more small message for each vote.

**Where waiting is right.** A replica that hears nobody, or whose hung disk has the longest log, holds up a cold start, since it [may have the only
copy](cold-start-left-one-out.md) of a write. `status` now says who does not hear whom.
