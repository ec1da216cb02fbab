# Saving and restoring snapshots

**Problem.** The only backup was a copy of each stopped replica's `data`. It fitted only that replica, and a restore brought back
revoked certificates and forgot the highest generation.

**Saving** is a linearizable read whose answer is the ledger's own snapshot format, written by a forked child. The command loads the
file before it gives it its name.

**Restoring** runs on each stopped replica. It replays the replica's own log as far as it can, sets it aside, and writes a new one: the
file, and then one entry with the revocations and the highest generation. The members stay in the log's state and in `credentials/members`.
The next start is a cold start like any other, so it begins an era with no code of its own. The entry also marks the store as rolled back,
so nothing waits for an agent to notice.

## Options

Only the first was built.

| Design | Verdict |
| --- | --- |
| On each stopped replica | Chosen. It works with no quorum, no disks, or a log that cannot be applied, which is when a restore is needed |
| An entry in the running cluster | Our first plan, and one command. But the ledger's positions are the log's indexes, and a cluster that lost its disks is millions of indexes behind the snapshot. It would have needed the other way too |
| Writing the present into the snapshot itself | Replicas know different things, so they would hold different ledgers at one index |

Each replica's entry has a random stamp, so the cold start keeps just one, and that one's replica may have been behind or empty. So each also
keeps its entry in `data/restored`, and proposes it until the ledger has all of it. Until then
[it serves nobody](bugs/restore-forgets-a-revocation.md).

## Limits

- The audit log goes back with the rest. Later records are only in the log that was set aside, so save another snapshot first if you can.
- If every `data` folder is lost, the signed revocations come from `credentials`, and the highest generation from the agents alone.
- Both commands hold the file and its ledger in memory. Neither was measured at Larkspur's size.

[Spares](spares.md#on-the-real-code) has the runs under faults.

## What a restore keeps

The agents report again what runs. Later decisions and audit records are lost. The members, the revocations and the highest
generation stay, as far as any restored replica's folder still knows them. A damaged file, or another store's, is refused.
A replica that you miss goes back with the others, unless its log is from later elections. If the store then waits, stop all and restore
each again. One replica that is restored beside a running quorum only rejoins it.

## Snapshots come too late for many small entries

After 12,000 provisions in `benchmarks.gaps`, no replica had a snapshot: the logs held 26 MiB, and the trigger is 32. After a power cut a leader stood at 1.1 s,
and provisions resumed at 12.7 s. That fits a replay of the whole log, which was not timed by itself. A snapshot after enough work of applying would probably end it. It is not built.
