# A lobby between the log and the ledger

## The problem

With clients, the drill at Larkspur's size took 5.3 to 7.5 s, and reads in the storm had a p99 of about 2 s. We logged each
store's merges, forwarded batches and roll calls, in quarter seconds. Every report had reached a store 1.6 s after the order,
and merging went on until 4.8 s. Three things waited behind it for no good reason:

- **Reads** wait for all that is committed. That was up to 250 MB of rows, uncompressed.
- **The roll call** needs only that all baselines are logged, but was proposed once they were merged.
- **Half of those bytes were the backup,** which shares no column with the reports.

## Options

| Option | Result |
| --- | --- |
| Narrow the gateways' windows | [Tried earlier](order-to-settled.md): reads 0.6 s, and a slower rebuild |
| Apply ahead of merging, each store by itself | [Tried earlier](native-kernel.md): no gain, since any read forces the whole merge |
| The log announces commits at the stores' pace | Not built. It bounds reads, but renewals and the roll call still queue behind the rows |
| Answer `unknown` to everything until the storm is over | Not built. It meets the figure and helps nobody |
| Save bulk at once, and make it visible by a later entry | **Chosen** |

A first report is acknowledged and starts its agent's window, but its rows wait in a lobby that is part of the replicated
state. The agent counts as not yet reachable. The leader proposes `Admit` for the next 8 MiB each time that it has merged
the last. Since visibility is in the log, replicas agree on it and reads stay linearizable.

## What happened, in order

On a quiet 32-core machine, `default:seconds=10`, two runs of each unless more are given. The first run was the machine's first.

| Variant | Settled | Reads, p99 |
| --- | --- | --- |
| No lobby | 6.0, 5.2 s | 3.4, 1.8 s |
| Reports and backup parts in the lobby | 4.8, 4.4 s | 0.50, 0.56 s |
| The same, agents kept to 20 cores | 5.2, 4.6 s | 0.47, 0.53 s |
| That, and each entry of bulk admits 35% of its size | 5.1, 5.5 s | 0.58, 0.49 s |
| Agents on 20 cores, and no decompressing ahead | 5.1, 4.9 s | 0.55, 0.67 s |
| The backup on a thread of its own (another machine, three runs) | 5.4, 4.1, 4.5 s | 0.83, 0.49, 0.47 s |
| The same with lots of 5 MiB; of 14 MiB (one run each) | 4.1; 5.1 s | 0.47; 0.72 s |

The losers are in [experiments/lobby-variants](../experiments/lobby-variants).

**The first version was slower than none.** A host that changed during the storm sent a second report, which needed its first
one merged. Hundreds of tiny merges cost 0.5 s. Now later reports wait behind the first, four at most, and a lot merges once
for all of them. Roll calls for removals also wait for an empty lobby: there had been three in one storm.

**Pacing costs throughput.** In one process, lots of 8 MiB merged in 1.4 s and lots of 30 MiB in 0.9 s. The store's share went
from 2.0 s to 2.7 s, partly because the first `Admit` queues behind the bulk in the log. So reports are paced only for a cause:
a point read, a provision, or more than 8,000 agents, where a backlog could outlast a gateway's lease. Any replica that sees one
proposes `Pace`. A larger fleet gets larger lots.

**The backup is loaded on a thread,** into columns that nothing else reads, and admitted whole. Python threads had
[lost twice](native-kernel.md), but those shared a merge with the main thread and made it wait. This one is never waited for
on the leader, which proposes `AdmitBackup` only when it has finished. Decompressing reports ahead gained about 0.1 s while the backup
was among them, and was dropped with it.

**Touching pages ahead lost.** A fresh page cost 0.4 ms a MB on this virtual machine, and up to 2.9 ms if the host had taken
it back. A thread that touched each column's next pages took 60% of the faults off the main thread, and gained nothing that
we could tell from noise in one process. In a drill the main thread then waited in `mremap` and `pthread_create`, we take it
for the lock on the address space.

**A wrong guess:** that the agents starve the replicas' processes, so that confining them would help. The log did spend 70% of
the storm's first second waiting for a core. But on fewer cores the agents were later by as much.

## What it broke

The ledger had assumed that rows enter in the order of the log. A property test plays one log with and without the lobby,
and compares the ends. It found the first of these. A second reader found the others, before any release.

| Fault | Fix |
| --- | --- |
| A deletion that had waited followed a later migration in. The VM read `absent`, not `moving` | An ending that comes late has its key judged again |
| A host that had changed racks waited, and its new rack read `complete` without it. An address could be given out twice | Until the first roll call is over, no rack or subnet is covered while the lobby holds anything |
| A row or subnet that was admitted late passed for the newest | They are ordered by their reports' places in the log |

Versions before 0.3.0 cannot apply the new entries. So they are written only in a rebuild that this version was asked for.

## What is left

Reads are at about 0.5 s, not 0.25. In the storm's first second they wait for a log process that is short of a core. Later a
read takes several turns of the store's loop, and each turn may hold a lot of 60 to 90 ms. At 2,000 reads a second the p99
was 1.5 s, since a turn served only one read for each connection ([mended later](reads-in-the-storm.md)). Nothing holds the leader back for a slower follower.
Such a store merges several lots at once, which is faster, and clients ask another replica after 0.3 s.

Of the drill's 4.1 s, 0.4 s is reading the backup, 1.0 s the agents' scans and the log, 2.2 s merging with the
clients' work in between, and 0.5 s the roll call's end and being seen. The profile of the merge is flat.
