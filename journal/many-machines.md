# Many machines

On one machine the replicas share a disk, a page cache and a loopback network, and the agents take the store's cores.
These runs use `rollcall fleet` on separate virtual machines, to see what that hides. Every run has five replicas, TLS,
fsync, one process per agent and a fresh seed, and went through the checker.

**Read every figure with this in mind.** Traffic between the machines is tunnelled, which uses their own cores (one
stream between two 8-core machines: 236 MB/s; a round trip: 2 ms at least). Processors vary by up to a factor of 2
between machines. A machine has 4 GiB a core. Each figure is one run.

The next three sections are of the code that became 0.1.0. [The later ones](#after-the-native-merge) are of 0.2.0, on one
machine.

## Faults

Larkspur, `default:seconds=100` to `150` with `provisions=40,reads=200`: the dark rack, churn and the zombie as usual.
Replicas had 4 cores and 2 gateways (runs 3 and 6: 8 cores; run 6: 5 gateways). Agents ran on three or four 8-core
machines. A power loss kills every process without closing its connections, and drops the unsynced writes of the data
folder. The checker was told of each partition, power loss and destroyed machine (`fleet check --faults`), and of no
packet loss or slow disk. Times are seconds after the order.

| Run | Commit | Seed | Faults | Settled | Slowest provision | Rows resent | Verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 922602d | 753161 | 0.8 to 16: the leader cut off from replicas, agents and clients. 80 to 93: two replicas can hear the others but not reach them. 116 to 136: 5% loss | 15.2 | 13.7 | 0 | all kept |
| 2 | 922602d | 810075 | Power loss on all five at 1.3, 77 and 113 | 19.3 | 19.9 | 0 | all kept |
| 3 | 922602d | 719764 | Power loss on the leader and a follower at 1.3, and again at 76. 109 to 131: every disk at 100 operations a second | 11.2 | 13.5 | 0 | all kept |
| 4 | 1d3d4e4 | 930997 | Until 20: 2% loss on every replica. 2.2 to 16: the leader can send to the other replicas but not hear them. 46: a replica's machine destroyed; 112: its replacement started, empty | 12.9 | 12.9 | 0 | all kept |
| 5 | 1d3d4e4 | 711602 | Until 30: the leader's disk at 20 operations and 5 MiB a second. 45 to 113: every disk at 100 and 10 MiB | 10.1 | 11.1 | 0 | all kept |
| 6 | 1d3d4e4 | 93799 | 25 to 38: the leader cut off from the other replicas. 55 to 112: 5% loss on every replica | 9.7 | 10.0 | 0 | all kept |

All five replicas were serving at the end of each run. In run 5 the leader kept its place, since the four other disks
commit without its own, and the median provision took 811 ms against about 70 ms elsewhere.

What went wrong was the schedule. In runs 1 to 3 the last fault slipped to about the end of the requests (110 s), so it
met only the last roll call and the export. Runs 5 and 6 put the slow disks and the loss under load.

`fleet` could not do any of this at first: a replica worked in a temporary folder and refused a start time in the past.
Hence `fleet replica --data` and `--resume`, and `fleet check --faults`.
These six runs predate the changes made for 10x below, and were not repeated after them.

One blemish: at the power loss in run 2, the conductor's client logged uvloop's "Fatal error on SSL protocol" for
connections that had been reset. No request was affected.

## Larkspur on 106 machines

Each of 100 one-core machines ran one rack. Replicas had 8 cores and 4 gateways, or 4 cores and 2 gateways. Two fleets
ran at a time on separate machines; from the third row on they shared the conductor's machine, with staggered starts.

| Script | Commit | Seed | Replicas' cores | Settled | Notes |
| --- | --- | --- | --- | --- | --- |
| `default:seconds=20` | 8a7a868 | 892498 | 8 | 10.7 | Reads p99 4.9 s, storm included |
| `leader-kill:kill_ms=3000,seconds=20` | 8a7a868 | 865088 | 4 | 9.8 | Faster than the clean run: the machines differ by more than the kill costs |
| `default:seconds=20`, a second rack really partitioned | 3b6d150 | 268514 | 4 | 10.5 | 9 queue items instead of 8 |
| `load` | fa24001 | 684438 | 8 | 7.5 | No clients in the storm. Then provisions p50 1.1 s, p99 5.2 s; reads p50 18 ms, p99 598 ms |
| `restart` | fa24001 | 804017 | 4 | 8.4 | All killed at 10.0. The next read was answered at 13.9, the next provision created at 14.5 |

Every verdict was kept in all five, and no row was sent again.

The `load` run misses its targets (100 ms and 20 ms) widely, and was not profiled. Its requests begin 2.5 s after
settling, about when the replicas write their first snapshot. At 40 provisions and 200 reads a second, fault runs 1, 2 and 4
had medians of about 70 ms and 10 ms.

A second-by-second record of the clean run shows where the time goes. Gateways are busy for one second. The store's one
thread is then at 100% for 5 s on the fastest replica and 9 s on the slowest, and the rebuild waits for the slowest,
because each gateway learns of progress from its own machine's store. Fresh memory is dear on these machines: appending
1 GB to an array took 1.1 to 1.5 s the first time and 0.5 s the second. Huge pages (`glibc.malloc.hugetlb=1`) made the
first time worse, 2.4 to 2.9 s, so they were not used.

## 1x, 3x and 10x

Replicas had 8 cores and 4 gateways, and agents ran on one-core machines.

| Size | Commit | Seed | Machines | Backup saved | Settled | Peak of a replica, MiB | Leases lost | Idle leader, log + store | Export | Verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1x | 8a7a868 | 892498 | 106 | 6.7 | 10.7 | 1,295 | not counted | 9.9% + 2.4% | 6.2 | all kept |
| 3x | 3b6d150 | 560742 | 117 | 19.0 | 23.8 | 2,708 | 0 | 9.6% + 2.6% | 17.9 | all kept |
| 10x, first | 8a7a868 | 66979 | 217 | by 110 | 171.5 | not kept | 13 or more | 11.0% + 3.7% | not kept | not checked |
| 10x, second | 99db52d | 585820 | 217 | 74.7 | 124.7 | 7,576 | 30 | 8.5% + 3.0% | 59.2 | all kept |
| 10x, third | fa24001 | 362065 | 217 | not kept | 151.2 | not kept | 20 | not measured | not taken | not checked |

Idle is a share of one core over 10 s, after the run. It stays flat, as designed; the gateways carry the heartbeats, at
about 0.008% of a core for each agent. The peak leaves out the children that the store forks. Counting all memory in use
on the machine, a replica that served the export reached 6.5 GiB at 3x and 17 GiB at 10x, since the export holds a whole
table as columns and as text. The others stayed under 10.2 GiB. All requests of the 10x runs fell inside the storm, so
provisioning on a settled 10x cloud is unmeasured. 250 machines were planned, but some did not start. **1,000 machines is
untested.**

**The first 10x run** wrote roughly 2.7 GB of log, by the sampled disk rates, where 1x had written 0.1 GB. A gateway's renewal waits in the store behind
everything that is in flight: 20 windows of 4 MiB and 32 parts of the backup, at about 20 MB/s. So parts timed out and
were sent to further replicas and proposed again, which lengthened the queue. Leases (6 s) ran out, and gateways dropped
their agents. The leader also called the roll of 42,000 agents every second. The run was stopped while its conductor
was taking the export again, so it has no verdicts.

**Changes for the second:** windows of 1 MiB, 12 parts at once, more patience before a part is repeated, roll calls and
merges paced by size, and a gateway that left a store which lagged. It settled 47 s sooner. Two of the ideas failed:

- Leaving a lagging store. Every store lags, so the gateways moved 209 times in 85 s, some to the slowest store, and more
  leases were lost than before. Taken out again; the patch is in `experiments/lagging-store/`.
- Scanning only new addresses for missing bindings. It should spare a settled store a scan for each change, but in the
  storm some registrar has always just reported, and the scan took 8 s against 5 s before.

**For the third,** the list of hosts is made in a forked child. Most leases of the second run were lost on all replicas at the
same two moments, soon after the conductor began to ask for that list.
It did not help: the third run was slower than the second, and
lost 8 leases before the list was first asked for and 12 after. It was stopped once settled, for lack of time, so it has no
verdicts. The data was in at about 85 s. The stores then had time to spare while links between replicas fell silent and
gateways kept changing stores. In the first run the tunnel's process was seen at 100% of a core on the leader, so the
network may be part of it; that was not established. The spread between these three runs is too wide to rank the changes.

**Why 60 s is missed.** The store's thread is at 100% from the 8th second until the data is in, at about 95 s. Of 67 s
sampled on one follower in the second run:

| Work | Seconds |
| --- | --- |
| Decompressing and hashing blocks | 11.2 |
| Sorting and merging the indexes | 13.1 |
| Copying into the columns, mostly first touches of memory | 7.6 |
| Scanning for claims without a binding | 8.1 |
| TLS handshakes of API clients, which give up and dial again | 3.9 |
| `status` | 2.3 |

The leader also spends 10 s on planning, 6 s of it on recounting cover: a gateway holds a few hosts of every rack, so
each of its batches dirties most racks. Memory grows more slowly than the data. Time does up to 3x, and not beyond.

## After the native merge

The plan was to repeat all of the above, with 10x on 250 machines. No machines could be had: three requests, for 250, 37
and 12, were refused, and each was charged at 33 core-hours. That left too little of the allowance to risk a fourth. So
the tunnels' part in the slow 10x runs is still not established, and nothing below crossed a real link.

### A whole drill at 10x did not fit one machine

`drill --scale 10 --agents-per-process 20` connected its 42,000 agents in 42 s, in 2,100 processes. The guess was that
sharing processes would keep it under the machine's 32,768 process ids. But every agent saves the new generation on a
thread of its own, and all do so at the order. Nothing on the machine could fork, and the drill ended in a traceback. It
then counted those threads, and refused beforehand. [Later](ten-times-on-one-machine.md) it came to need fewer, and ran.

### The store's share

`benchmarks.store_share` at commit 185953b: three replicas, no agents, three runs of each estate in the order given. Other
work used 10 to 55% of the machine. All 21 answers were right in each run. A wrapper sampled memory, and after the third
run read an export's stream without unpacking it. The third run at 10x was profiled.

| Size | Seed | Reports + backup, MiB | Reports saved | Settled | With `diff` | Peak of a replica, MiB | Export | Peak in it, children included |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1x | 783302 | 36 + 30 | 1.4, 1.4, 1.3 | 1.5, 1.7, 1.5 | 2.0, 2.3, 2.1 | 1,011 | 2.1 | 1,335 |
| 3x | 963635 | 114 + 90 | 3.7, 4.8, 5.1 | 4.2, 5.4, 6.1 | 5.7, 6.6, 7.3 | 2,197 | 6.6 | 2,653 |
| 10x | 727537 | 393 + 306 | 15.1, 19.0, 19.8 | 17.1, 21.7, 22.8 | 22.3, 26.3, 27.7 | 6,356 | 21.4 | 7,203 |

The export now adds about 1 GiB at 10x, where it had added about 7. Time grows a little faster than the data: 11 times
by the best runs, 14 by the medians. Later runs of one estate were slower at both larger sizes; why is not known.

Of the samples of two stores' main threads at 10x, merging was 58% and 63%. Only 12% and 17% were the C module's
threaded calls; the rest is the work for each report and lot around them. `status`, which the benchmark polls every 10
ms, was 14% and 7%.

These figures do not replace the 125 s above. That run had other processors, five replicas, 20 gateways and clients, and
lost much of its time to leases, which three gateways without agents do not put at risk.

### Faults in network namespaces

Each of five replicas, with 2 gateways, had a namespace on one bridge, and nftables dropped the packets. The script was
Larkspur's `default:seconds=68,provisions=40,reads=200`, with one process per agent. Before a kill, the replica was cut
off, so that no peer got a reset. The checker was told of every fault but the packet loss. Each schedule ran at 848798f,
and with a fresh seed at 31ff0d5, after a change to when a leader gives way. A cell has both runs.

| Run | Faults | Seeds | Settled | Slowest provision | Peak of a replica, MiB |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 to 13: the leader cut off from everyone. 27 to 37: the leader and a follower hear the other replicas but cannot reach them. 48 to 62: 5% loss | 885499, 957867 | 7.7, 7.6 | 9.1, 8.2 | 1125, 1183 |
| 2 | Until 18: 2% loss. 1 to 11: the leader cannot hear the other replicas. 25: the leader killed; 35: replaced, empty. 50: all five killed; 52: started | 844670, 81094 | 12.4, 10.2 | 12.3, 9.9 | 958, 968 |
| 3 | 1: all five killed; 3: started. 25 to 40: the old-disk case, below. 55 to 61: the leader paused | 167355, 214095 | 12.0, 9.9 | 23.3, 20.1 | 1591, 1146 |
| 4 | Five racks partitioned throughout. The leader and a follower killed from 1 to 10, and from 27 to 35. 48 to 58: the leader cut off from the other replicas | 405289, 725697 | 12.3, 8.1 | 12.7, 8.3 | 1196, 1155 |

All eight kept every verdict, sent no row again, and ended with five replicas serving. Requests ran from 0 to 68 s, so
this time every fault met them. A kill here keeps the page cache, and no disk was slowed: for this version, lost
unsynced writes are tested only in the simulator. The second run of schedule 4 created 1,114 VMs, where the others
created about 1,800: a registrar that many requests needed was in a partitioned rack.

**The old-disk case** is the one that loses a write in stock Raft. Two followers were cut off at 25 while the other three
went on acknowledging. Those three were killed at 30, and one came back on a copy of its disk from 22, with the cut healed.
That made a majority that had never seen the writes. It answered nothing, and named the old disk, the two replicas that it
waited for, and the override. The first answer came under 3 s after those two were started at 40.

**What a cut costs.** Reads are back within 2 s of a leader being cut off. Provisions are not: in the first round they fell
from about 26 a second to between 4 and 15 with one replica cut off, and to 6 or fewer with two, for up to 8 s. The logs
show the likely cause. That replica's gateways can reach no store with a quorum, but keep their agents until the lease
ends, 6 s later, and a provision needs several agents. A gateway that has tried every store in vain could let them go
sooner. That was [built later](cut-off-gateways.md).

## What limits 100x

On paper: 420,000 agents and 250 million records. Rows marked * are from the runs of 0.1.0, the others from ten times the
[drills at 10x on one machine](ten-times-on-one-machine.md), whose agents shared the store's cores and disk.

| Limit | At 100x | What to do |
| --- | --- | --- |
| Row numbers have 28 bits | 262 million address rows, of 268 million possible | Partition the ledger by key |
| One thread applies the log and directs the merge | 400 to 500 s by the best runs, and more if time goes on outgrowing the data | The same, with a process for each partition behind one log. Merging is only a third of that thread's work, so hosts must be partitioned too |
| Memory | 80 GiB a replica, and 90 in an export | Partitions on several machines |
| The leader sends the log four times | 7.3 GB x 4, or 125 s at the 236 MB/s measured* | Replicate blocks from where they arrive, and log only their digests |
| Steps that do not yield: a lot, a grant to every agent, a decision that empties the [lobby](lobby.md) | Lots grow with the fleet, and reads in the storm already wait 2 s at 10x. Ten times that outlasts a lease of 6 s | Bound each step, or apply renewals beside the ledger |
| A roll call of everyone, and the cover recounted after it | 420,000 answers for each agent that reconnects; some agent always has | Cells of about 10,000 hosts, each with its own store, and only fleet-wide subnets above them |
| The export | 230 to 300 s | A stream from each partition |
| Heartbeats | About 35 cores of gateways, as in 0.1.0 | Gateways on machines of their own, which works today |

Cells would remove all of these at once. A cell of 12,600 agents is 3x: it settled in 11 and 15 s on one machine, and 0.1.0 settled
one on 117 machines in 24 s. Before any of it, run 10x on separate machines again: on one, leases were still lost when its cores were full.
