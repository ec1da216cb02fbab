# Rejoining, and cold starts

**Problem.** Raft assumes that a restarted replica still has what it synced. Ours may return with an old or empty disk.
With the rejoin rule taken out, the log's simulation loses a committed entry on its second seed.

## What an earlier run of a replica can still do

Each run draws a random *boot* number, and every message names the sender's boot and the receiver's.

- **Old acknowledgements in flight** may safely count. If the entry's leader also readmits the replica, the rejoin
  entry comes after it, so the new boot holds it before it counts anywhere. If a later leader does, that is an ordinary
  Raft overwrite.
- **Old votes in flight** cannot elect anyone after the rejoin. The candidate fixed its log before the rejoin entry
  existed, and every majority includes some other replica that holds that entry, or that had already voted and so
  could not have acknowledged it.
- **The leader's match index** must go. The leader starts a fresh record whenever a follower's boot changes. We put the
  old behaviour back as a test: the follower is never sent what it lost, and the simulation reports no recovery
  (seed 29 at the time).
- Retiring old boots for good was considered and dropped on paper: a late message from a boot that we had never seen
  would retire the live one. The leader just follows whichever boot spoke last, at the cost of a spare rejoin entry.

The follower does not look for its rejoin entry in the log, since a snapshot may swallow it. The leader's heartbeat
gives its index.

## Empty disks at a cold start

"3 of 3, and an empty disk vouches for nothing", taken alone, leaves the best-known incident stuck: A and B
acknowledge, B returns empty, A is down, *and then A comes back*. Only two replicas have disks, for ever.

No rule can prove that case safe. C cannot tell it from one where A's disk was rolled back too, and then the write is
on no disk at all. But with every replica present, waiting gains nothing, and losing a write takes a majority of bad
disks. So the cluster goes on when all are present, empty and known-old disks are a minority, and one replica stayed
up. That survivor is a witness: heartbeats carry how much each replica has committed and synced, and a later boot that
finds less is known to be old. With an old and an empty disk of three, it waits for the operator.

With no survivor we kept the strict rule. It is the only wait that the simulation accepts once faults stop and all
replicas run. In the first 8,000 seeds, which are rich in blackouts and empty disks, 2,237 ended there, and the
override lost nothing in any of them.

A half-filled empty disk looks like an old one after a second restart, and would use up the one rollback that a cold
start outvotes. So "empty" is stored, and is cleared only after the entries that justify it are synced.

## Whom an override must hear

An override promises the longest history among the running replicas. That rested on one rule: nobody stands while a
`Hello` that it holds shows a longer log. In seed 7700110 of the whole system's `medium` profile, a late message of a former
process had wiped the longest replica's `Hello`. The empty disk's vote then elected 31 entries over 75. Some thousands of
simulated overrides had missed it, because the log's simulation gave them only on a healed network.

So `tests/log/overrides.py` gives one in every seed, naming all replicas, while the faults go on.

| Rule | Of 600 seeds, failed |
| --- | --- |
| Stand unless a `Hello` shows a longer log (0.2.0) | 48 |
| Also wait for a `Hello` of each replica that is present | 47 |
| Every replica that is present must vote (not built: a vote needs a sync, so one full disk would block it) | |
| Every replica that is present, or that the override named, must vote or send a `Hello` of the election's own term | 0, and 0 of 8,000 fresh ones |

The second rule mends the seed and little else. A `Hello` can be stale, and "present" is a guess by a clock: one reset
connection makes the longest replica absent just long enough. The chosen rule uses no clock. A replica that has entered the
election's term takes no more entries from earlier leaders, so what it then says of its log is final. The names travel
in the `Hello`, as a last field that 0.2.0 ignores. A candidate that still runs 0.2.0 keeps the old rule.

The cost: if a named replica dies before the election, the operator must give the override again. And if only a full disk has
the longest log, all wait for room there, since going on would lose those entries.

## After an override

The absent replica may hold other entries under the same term and index, which Raft would take for a match. Each
leader therefore adds 32 random bits to its term, and logs are compared by that stamp. An override also skips 1,000
terms. A replica that finds a committed entry contradicted sets its log aside.

## After a restore of copies

Restored copies go on from their own low terms, so [a disk of the history that they replaced outranked them](bugs/old-disk-undoes-restored-copies.md).
But every restore is followed by a cold start. Each log's state now lists its last 16, and `log/core/cold_starts.py` has two rules:

- A log that lacks a cold start which a majority has gives way, whatever its stamp. Not so if it has an override of which they know nothing.
- No log replaces one whose last cold start it lacks, unless a majority has gone on without that. If no log can win, the operator chooses.

| Option, on paper | Why it lost |
| --- | --- |
| Each cold start takes the clock's term | Saved writes would rest on clocks |
| `epoch advance` records an override | A restore may pass unnoticed, and writes are acknowledged before the advance |
| Compare logs at a committed index | A snapshot swallows it |

## Evidence

The simulation runs the production node and storage over a fake folder that tears unsynced writes and forgets unsynced
names. It found nothing in the first 8,000 seeds, so we checked that it can. First failing seed with one rule removed:

| Removed | Seed | Symptom |
| --- | --- | --- |
| Rejoin | 1 | A leader lacks a committed entry |
| Cold quorum (a majority instead) | 69 | The same |
| fsync of files | 32 | The same |
| fsync of the directory | 19 | The same |
| Forgetting an earlier boot's progress | 29 | No recovery |

A scripted test found that an override of three empty disks was accepted and then did nothing. It is now refused.
Reading the code again found that a leader would resend a rotten snapshot for ever; it now checks the file as it sends.

## Cold starts, overrides and torn writes in detail

A cold start waits for every replica, because the absent one may have the only copy left of a write whose other holders were
rolled back. A replica whose disk is full or hung counts in the first three rows while it answers, as long as a majority can write.
The exception is a hung disk with the longest log: if the others need entries that are not in its memory, they wait for it.

An override picks the most recent history among the replicas that are in touch, and loses whatever only the others had. A replica
that returns later adopts the new history. An override is refused while there is a quorum, and lapses after a minute or once there
is one. If it has not worked within 30 s, the command exits with 6. If one of its replicas falls silent meanwhile, bring that back, or
run the override again on the same machine. If a full disk holds it up, make room.

A log gives way in an election only to one that knew of its last override. Otherwise the two are rivals. A running quorum goes on,
and a rival that returns adopts its history. After `--keep-this-history`, the rivals move their logs aside and rejoin.
A log notices within a second that a disk was mounted over its folder, and starts again on that disk.

Each segment opens with a state, in MessagePack: the cluster, the replica, its term and vote, its overrides, the members, and the newest snapshot. That
frame's header is the segment's *mark*, and is rewritten after each sync: `synced` is the segment's synced length, and `stamp` is 1
once another segment follows. Releases up to 0.3.0 left both at 0.

A bad frame in the newest segment is a torn write, unless the mark or a later frame's `synced` lies beyond it. Anything else that is
wrong is damage. A mark reaches the disk with the next sync, so damage to the last write before a power cut can pass for a torn
write, and then counts as a rolled-back disk. So does a failed `fsync`. A running log checks its folder and its files' sizes twice a second.
