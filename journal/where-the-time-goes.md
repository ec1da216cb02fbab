# Where the time goes

## The questions

Our own machine is shared with other work, and its agents fill the cores at three times Larkspur. So two questions need other machines.

1. Where does OpenStack's whole night go at Larkspur's size, on 32 cores that do nothing else? One machine answers that.
2. Where does the rebuild wait when each replica and each few agents have a machine of their own, at Larkspur's size and at ten times that?

## OpenStack's whole night

    python -m benchmarks.recovery --hypervisors 4000 --api-workers 1 --seed 80105

This is **one run**, of b0ff50e3, alone on a virtual AMD EPYC with 32 cores and 64 GiB. That memory holds only one API worker of neutron's. It had 120,000 VMs, 316,517 ports, 40 dark hypervisors and the default watches.
MariaDB, OVN's databases, OpenStack 2025.1, the store, the agents and two hypervisors were real. The other machines were simulated, with daemons that take 70 s to report. ovn-northd and ovn-controller did not run.

"Computing" is the share of the 32 cores that was not idle, and sending is part of it, since all traffic is local. No phase spent 0.5% of the cores waiting for the disk.

| Phase | Took, s | Limit, s | Hosts: half, 90%, last | Computing | Disk; sent, GB | What it waited for |
| --- | --- | --- | --- | --- | --- | --- |
| Convert the dump | 23 | 5 | | 18% | 0.6; 0 | Not profiled |
| Start the store, enrol, `doctor` | 32 | 7 | | 56% | 5.2; 0.3 | Mostly the simulated hosts' enrolment, beside the dump's load |
| Fence, and read every host | 102 | 35 | 39, 47, 102 | 34% | 6.1; 0.6 | One thread of OVN's server, and then one of the `ovn` agent, which was last |
| Confirm and hold | 10 | 1 | | 22% | 0.4; 0 | Not profiled |
| Write and verify | 252 | 60 | | 26% | 12.8; 0.3 | The command's main process, which used about 200 CPU s |
| Apply | 30 | 3 | | 15% | 1.8; 0 | One connection for each database |
| **Repaired** | **448** | **96** | | 29% | | |
| Close the held hosts | 45 | 1 | | 12% | 1.0; 0.3 | The command's own 39 CPU s |
| Start the control plane | 559 | 480 | | 18% | 2.2; 0.6 | neutron's worker, which read OVN for 480 CPU s on one thread |
| Unpark neutron | 67 | 60 | | 32% | 0.4; 0.1 | neutron's cache of its ring |
| `server create` | 29 | 20 | | 39% | 0; 0 | OpenStack |
| **The first VM, with its port `ACTIVE`** | **1,147** | **560** | | 24% | | |
| **The last hypervisor opens** | **2,101** | **1,490** | 1,876, 2,101, 2,101 | 23% | | Eight batches in a row. The last has over a tenth of the hosts, so there is no tail |
| The command ends | 2,351 | | | | | The watch of neutron's server, which began anew once. We do not know why |

**The limits are estimates.** Those up to the repair are [the floors](whole-recovery.md#the-first-figures) for one thread of each server, and they overlap. Reading OVN takes its server 30 CPU s.
The first VM's limit has neutron start at the loss, beside the repair: 480 + 60 + 20 s. The last hypervisor's is the repair's 96 s and nine batches of 70 + 85.

**The machine mostly waited, and for single threads.** Only the first VM's time has a large part that is OpenStack's own. So the next steps, by gain, are:

1. Start neutron at the loss, behind a gate, which would take up to 490 s from the first VM. Even then this machine would miss 10 minutes narrowly, unless neutron reads faster than here.
2. Divide the repair's rules among processes, for up to 150 s.
3. End the pauses between batches. The eight took 1,610 s where their watches need 1,240.

**What was wrong.** The repaired databases agreed with the estate, no batch stopped, and a customer created, stopped and deleted 38 more servers. But 564 hosts stayed held for no good reason,
over stopped VMs that the repair leaves in `ERROR` beside a dark rack. The last check failed for their VMs' locks. That is fixed, and so are the wait before closing the hosts and [a part of OVN's reading](reading-ovn.md#describing-while-the-server-writes).
**None of those three has been timed at this size.** With those hosts there would be one more batch.

**Before this work,** at 45b3c97b and on the same machine, the databases were repaired after 770 s: 126 s to read every host, 73 to hold, 391 to write and verify, and 119 to apply.
That overstates the gain, since the benchmark then had faults of its own. [Its VMs' caches made the script four times too large](repair-side-by-side.md#the-benchmark-overstated-it), and its simulated hosts were slow to hold.

**A wrong guess.** The hold's 73 s looked like its window of 64 steps, so we widened that to 1,024. It then took 68 s, and failed, as the simulated agents lost their leases.
Each of them had been walking all the lab's processes, on a dozen cores for 4,000 hosts. Without that it takes under 10 s. The wider window stays, since a hold touches no guest, but **its gain by itself is not measured.**

## The night again, with the gate

Two more runs, one each, on two other machines of that kind. The first, of d4f7b54d with seed 90101, is the night above with its three fixes. The second, of 86d2711a with seed 90102, runs `rollcall recover`.
It starts [neutron behind its gate](starting-neutron-early.md) and [the repair](repair-from-the-loss-on.md) at the loss. Its databases agreed with the estate at the end. The first one's did after the repair, and its last check ran out of memory.

| Phase, s | Before | Now | Limit | Idle now | What it waits for now |
| --- | --- | --- | --- | --- | --- |
| Convert the dump | 18 | 17 | 5 | 84% | Not profiled |
| Start the store, enrol, `doctor` | 35 | 37 | 7 | 69% | The simulated hosts' enrolment |
| Wait for OVN's copy | 0 | 21 | 0 | 70% | `recover` needs the file before it starts, and OVN's one thread now also serves neutron |
| Fence, and read every host | 70 | 46 | 35 | 31% | The `ovn` agent. 90% of the hosts were read after 7 s |
| Confirm and hold | 7 | 27 | 1 | 23% | Four surveys of the queue by `recover`, at 5 s each |
| Write and verify | 196 | 173 | 60 | 67% | About 87 s to write and 77 to verify. Half the size takes 42 to 49 s from a saved export, so about 70 s are unexplained. Only 5 GiB were free |
| Put in place | 23 | 6 | 3 | 87% | `recover`'s next look at the store |
| **Repaired** | **350** | **326** | **96** | 60% | |
| Close the hosts, and start the control plane | 521 | 31 | 20 | 67% | OpenStack. The gated neutron had been ready since 292 s |
| The first host passes | 66 | 22 | 20 | 70% | An empty hypervisor's nova-compute |
| `server create` | 16 | 32 | 20 | 74% | OpenStack, beside the hand-back's records and statuses |
| **The first VM** | **953** | **410** | **156** | 62% | |
| **The last hypervisor opens** | **1,817** | **1,805** | **1,490** | 75% | [nova-compute's own start and first round](pauses-between-batches.md), nine times |

**The gate gained nine minutes, and the repair's overlaps hardly anything.** They took 64 s out of three phases, and `recover` put 41 back in two others. The benchmark used to type the commands itself, and so had hidden that.
So the next steps are to start `recover` before OVN's copy has ended, to survey the queue once, and to explain those 70 s.

## The rebuild on separate machines

Five replicas and a conductor had 8 cores each, and 50 machines of 4 cores ran an agent in a process for each host. They are virtual, with tunnelled links.
The build is 5f525176. [Another page](figures-of-earlier-builds.md#the-first-fleet-of-070) has every run, in turn with 0.6.0. These are the first of each size, with seeds 81001 and 81010.

| Seconds from the order: half, 90%, last | Larkspur, 4,200 agents | Ten times that |
| --- | --- | --- |
| An agent has its session | 0.27, 0.30, 0.38 | 14.9, 27.4, 38.3 |
| It has sent its report | 0.29, 0.32, 0.40 | 15.0, 27.4, 39.5 |
| Its report is saved | 1.77, 2.15, 2.38 | 18.0, 30.7, 39.8 |
| It has had the roll call | 2.55, 2.66, 2.70 | 39.9, 40.1, 40.3 |
| The backup is read; saved | 1.0; 2.6 | 5.3; 35.2 |
| **Settled** | **3.2** | **43.3** |
| **The limit** | **0.5** | **5** |
| A read: typical; slowest 1% | 0.014; 0.57 | 0.077; 8.5 |
| A provision: typical; slowest 1% | 0.15; 3.3 | 24; 30 |

**The limit** is an independent tester's (a model's) estimate. At ten times Larkspur, the disk needs 1.1 s, indexing 1.0 s on the cores, and the rules 0.7 s at 135 ns a row. Those overlap, and such links make it 5 s.

| Until 90% were saved, from each kernel's counters | Larkspur | Ten times that |
| --- | --- | --- |
| Replicas' cores: computing; idle; waiting for the disk; taken by their hosts | 55; 40; 0.3; 5% | 53; 40; 0.4; 6% |
| Of one core: the rules' thread | 35 to 57% | 46 to 65% |
| The store's other threads, which index | 106 to 244% | 122 to 176% |
| The tunnel, which sends and receives | 24 to 31% | 38 to 47% |
| A replica sent | 34 to 81 MB | 502 to 678 MB |
| Agents' cores: computing; idle | 8; 91% | 18; 80% |

**The agents waited for the store, and no part of the store was full.** At ten times Larkspur an agent reports within 0.1 s of getting its session, and sessions are given out only as quickly as reports are saved.
So the last ones were last by their turn, and not for a slow machine or a fault. The rules' thread used 14 to 20 CPU s until then, and was idle for the rest.
That points at how the replicas pace each other, and then at the rules' work. We did not trace which replica held up the others, or why the last tenth took 9 s.

**Which replica holds up the others,** and what takes the last tenth so long? Only separate machines show that pacing, so the same fleet ran again with a profiler on each store.
At e919c929, with seeds 90201 and 90210, it settled in 2.1 and 17.2 s, in single runs that were not checked. [The profiles' answer](the-stores-socket.md) was the store's socket to its own log.

## The figures of 0.7.0

Two questions are left for other machines. What does the rebuild take on separate machines, in three checked turns with 0.6.0, and with many reads or a killed leader at ten times Larkspur?
And what does the whole night take with this release's `recover`?

### The night

    python -m benchmarks.recovery --hypervisors 4000 --api-workers 1 --seed 99101    # bedcaeb0; 99102 with --standby, on 2c798ff9

One run each, on one machine like those above. The Open vSwitch column (`--driver ovs`, seed 99103, 2c798ff9) had another, with 128 GiB. "Before" is the last table's "Now", so its differences include the machines'.

| Phase, s | Before | Now | Standby | Open vSwitch | Limit | Idle now |
| --- | --- | --- | --- | --- | --- | --- |
| Convert the dump | 17 | 17 | 0 | 10 | 5 | 84% |
| Start the store, enrol, `doctor` | 37 | 31 | 0 | 30 | 7 | 69% |
| Wait for OVN's copy | 21 | 0 | 0 | | 0 | |
| Fence, and read every host | 46 | 74 | 23 | 14 | 35 | 23% |
| Confirm and hold | 27 | 9 | 8 | 56 | 1 | 50% |
| Write and verify | 173 | 105 | 147 | 396 | 60 | 79% |
| Put in place | 6 | 3 | 3 | 4 | 3 | 90% |
| **Repaired** | **326** | **238** | **181** | **510** | **96** | 60% |
| Close the hosts, and start the control plane | 31 | 16 | 22 | | 20 | 72% |
| The first host passes | 22 | 16 | 20 | | 20 | 85% |
| `server create` | 32 | 14 | 17 | | 20 | 85% |
| **The first VM** | **410** | **284** | **240** | | **156** | 63% |
| **The last hypervisor opens** | **1,805** | **1,697** | **1,651** | | **1,490** | 81% |

Half the hosts were read after 16 s, 90% after 28, and the last, the `ovn` agent, after 74. That phase probably grew because OVN's one thread now serves the copy, neutron and the agent at once, while the dump is loaded.
Half were open to customers 1,138 s after the repair, and 90% with the last, after 1,459. No phase spent 1% of the cores waiting for the disk.

**What stands in the way of 180 s is ours, and not OpenStack's.** Writing and verifying leave four fifths of the cores idle, and [their profile is flat](repair-from-the-loss-on.md), so only dividing the rules among processes would help much.
From a standby the dump's load falls into that phase, since the hosts are read sooner. Keeping a standby's dump loaded was not built. Under Open vSwitch that phase is nearly four times as long, with 88% of the cores idle, and we did not profile it at this size.
After the first VM the time is nova-compute's own: its nine starts and first rounds took 1,417 s, and all our steps between them 30.

### The rebuild

The fleet was as above, with 62844afa. [The manual](../docs/performance.md#on-separate-machines) has every run. These are the three at ten times Larkspur, and the first at its own size.

| Seconds from the order: half, 90%, last | Larkspur, 99001 | 10x, 99011 | 99012 | 99013 |
| --- | --- | --- | --- | --- |
| An agent has its session | 0.66, 0.70, 0.86 | 4.5, 9.3, 11.6 | 5.9, 12.5, 18.8 | 10.4, 19.9, 24.2 |
| Its report is saved | 1.37, 1.56, 1.74 | 6.1, 10.8, 12.8 | 7.8, 14.7, 19.2 | 12.6, 21.6, 24.5 |
| It has had the roll call | 1.79, 1.81, 1.89 | 13.0, 13.1, 13.4 | 19.3, 19.4, 20.0 | 24.7, 24.8, 25.1 |
| The backup is read; saved | 2.0; 2.5 | 8.2; 11.5 | 10.6; 14.1 | 3.7; 15.7 |
| **Settled** | **2.6** | **15.2** | **21.7** | **27.2** |
| **The limit** | **0.5** | **5** | **5** | **5** |
| A read in the storm: typical; slowest 1% | 0.06; 0.35 | 0.11; 0.51 | 0.08; 1.27 | 0.06; 2.74 |
| Until 90% were saved, replicas' cores: computing | 34 to 39% | 50 to 62% | 43 to 51% | 35 to 43% |
| Waiting for the disk | 0.4% or less | 0.7% or less | 0.6% or less | 0.5% or less |
| **Taken by its host, of the worst replica** | 20% | 6% | 37% | 48% |
| Five agents' machines: computing | 6 to 10% | 15 to 23% | 12 to 21% | 11 to 21% |

**The slowest replica sets the time.** We first took the rise from run to run for something that our script left behind, but it follows the last but one row.
A further run, which was not checked, had a profiler on each store for 17 s of the storm. One replica lost 42% to its host. Its rules' thread was in the event loop for 17% of the samples, and those of the three that lost under 10% for 51 to 58%.
That is [the pace](pacing.md) as it was designed: the others wait for a store that is up to 2.5 times as slow, since it serves reads and agents too. Leaving it behind sooner would trade its reads for the others' time, and was not tried here.

That slowest thread's samples went to applying reports (29%), other entries (13%), receiving (10%), reads (8%) and judging (5%), and no single function had over 5%.
So with five well-served replicas, what is left is [the rules' work in Python](the-stores-socket.md#what-is-left), on one thread. At Larkspur's size the conductor's reading of the backup took 0.9 to 2.0 s, which alone is about the goal.
