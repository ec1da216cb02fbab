# Faults in network namespaces

## The problem

Only 0.1.0 ever ran on separate machines. 0.2.0 went through [four schedules](many-machines.md#faults-in-network-namespaces)
in network namespaces, but their harness was not kept, a kill there spared the page cache, and no disk was slow. Since then
came the [lobby](lobby.md), [cut-off gateways](cut-off-gateways.md), [lagging stores](lagging-stores.md) and pipelined
reads.

    python -m benchmarks.namespaces                       # All six schedules at Larkspur's size: 17 minutes, as root
    python -m benchmarks.namespaces power --scale 0.05

Each of five replicas, with 2 gateways, has its own namespaces and its own ext4 file system on a loop device. nftables drops
packets on the bridge between them. `rollcall fleet` runs 4,200 agents, a process each, with 40 provisions and 200 reads a
second, the dark rack, churn and the zombie.

## The schedules

The first four are those of 0.2.0. Times are seconds after the order. Mid-storm is when some replica's log passes 20 MiB.

| Schedule | Requests until | Faults |
| --- | --- | --- |
| `partitions` | 68 | 1 to 13: the leader cut off from everyone. 27 to 37: the leader and a follower hear the other replicas but cannot reach them. 48 to 62: 5% loss |
| `replacement` | 68 | Until 18: 2% loss. 1 to 11: the leader cannot hear the other replicas. 25: the leader killed; 35: replaced, empty. 50 to 52: all five killed |
| `old-disk` | 68 | 1 to 3: all five killed. 25: two followers cut off. 30: the other three killed, the cut healed, and one started on its disk of 22. 40: the last two started. 55 to 61: the leader paused |
| `dark-racks` | 68 | Five racks partitioned throughout. 1 to 10, and 27 to 35: the leader and a follower killed. 48 to 58: the leader cut off from the other replicas |
| `power` | 80 | Power loss on all five from mid-storm to 5, on the leader and a follower from 30 to 38, and on all five from 56 to 58 |
| `slow-disks` | 86 | Until 28: the leader and a follower sync in 50 ms and at 10 MiB/s, and have no power from mid-storm to 10. 28 to 44: the leader at 400 ms and 5 MiB/s. 44 to 80: all five at 100 ms and 10 MiB/s, with no power from 62 to 64 |

The checker is told of each cut, pause, kill and power loss, and of no packet loss or slow disk. A run also fails if:

- a replica does not serve at the end, or lacks one of the witness's acknowledged writes at its index;
- in `old-disk`, a replica serves or a write is acknowledged between 30 and 40, or `status` does not name the old disk, the
  missing replicas and the override;
- a log holds a traceback, or a replica sets its log aside as damaged;
- its power losses dropped nothing.

**The witness** is a second client. Agents report a VM again if the store forgets it, which could hide a lost entry, but
nothing brings back a decision. So it makes up to 40 empty decisions a second, and looks for them in each replica's audit log.
It begins once the store has settled, since a decision empties the lobby.

## Power loss and slow disks

| Option | Result |
| --- | --- |
| Stop the processes, shut ext4 down with neither data nor journal flushed, and mount it again | **Chosen** for power. The kernel decides what survives, names included |
| A shim that remembers what was synced | Not built: it would test our model of a file system, as the simulator does |
| A FUSE file under the loop device, for a slow disk | Not built: we feared a deadlock if its server died before the mount above it |
| Throttling by control group | Not built: its rules live outside the lab's namespaces |
| A wait before each sync, one sync at a time | **Chosen** for slowness. A healthy disk takes 1 ms and writes 500 MiB/s |

**The first version dropped nothing.** In `power` at a twentieth of the size (seed 598888), all 12 disks came back with every
byte, and the run passed. A write is unsynced only for a moment, and a sync under way finishes although its process is
stopped. Now a disk finishes no sync in its last 0.2 s, and a run that drops nothing fails.

**The images were first on the machine's one disk,** which other work was using. In that same run provisions stood still from
about 46 s, 10 s before a fault, and mounting an image took 1.5 s where it had taken under 0.1. We take it that the disk stalled, and
with it all five replicas. The images are now in memory. Three more runs at that size had used the disk:
`old-disk` (610561) and `slow-disks` (945917), which passed, and the first in the next table.

**That it does drop writes** was shown by three runs that had to fail, at a twentieth of the size:

| Change | Schedule, seed | What failed |
| --- | --- | --- |
| `--no-sync`: no sync does anything | `power`, 291143 | Each log went back to 4,096 bytes. Reads went back, and the rebuild never settled |
| The same | `slow-disks`, 494129 | Every replica lacked 382 of the witness's 2,949 writes. Created VMs were lost, and reads went back |
| The log syncs only the first write of a segment | `slow-disks`, 486982 | Every replica lacked 2,273 of 3,031. Created VMs were lost, and reads went back |

In the second, a provision that was in flight at the power loss was sent again and refused as `rolled-back`, although its
VM exists. That is the stated limit: a store that has lost history has lost its request ids.

## Runs

All at Larkspur's size, each with a fresh seed, on one 32-core machine that other work shared. The first six were kept to 24
cores. The last six are of one product: nothing in `src/` changed from bf1f8a5 to 0ef37bb. Times are seconds.

| Schedule | Commit | Seed | Settled | Created | Slowest provision | Slowest read | Witness's writes | Log dropped, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `power` | 793689d | 963320 | 12.8 | 2,128 of 3,198 | 13.0 | 7.3 | 2,015 | 36 |
| `old-disk` | 9880aa0 | 98253 | 8.5 | 1,812 of 2,718 | 13.8 | 12.0 | 1,482 |  |
| `slow-disks` | 9880aa0 | 563375 | 8.1 | 2,280 of 3,438 | 9.5 | 5.7 | 2,016 | 42 |
| `replacement` | 9880aa0 | 948487 | 8.1 | 1,820 of 2,718 | 9.5 | 7.8 | 1,804 |  |
| `dark-racks` | 9880aa0 | 933945 | 9.3 | 937 of 2,718 | 9.2 | 1.8 | 1,951 |  |
| `partitions` | 9880aa0 | 277321 | 6.3 | 1,858 of 2,718 | 6.4 | 2.0 | 1,822 |  |
| `power` | 90a3652 | 477801 | 12.2 | 2,151 of 3,198 | 12.2 | 7.4 | 2,094 | 10 |
| `slow-disks` | 90a3652 | 273460 | 10.2 | 2,314 of 3,438 | 13.1 | 9.2 | 1,750 | 30 |
| `old-disk` | bf1f8a5 | 188690 | 9.2 | 1,815 of 2,718 | 14.1 | 13.2 | 1,622 |  |
| `partitions` | bf1f8a5 | 581532 | 6.4 | 1,801 of 2,718 | 6.2 | 1.8 | 2,030 |  |
| `replacement` | bf1f8a5 | 209407 | 6.8 | 1,845 of 2,718 | 8.9 | 8.0 | 1,817 |  |
| `dark-racks` | 0ef37bb | 519109 | 9.3 | 1,812 of 2,718 | 9.3 | 1.9 | 1,736 |  |
| `power` | 0ef37bb | 530708 | 11.0 | 2,124 of 3,198 | 11.0 | 7.6 | 2,150 | 25 |
| `slow-disks` | 0ef37bb | 447313 | 9.5 | 2,288 of 3,438 | 14.9 | 10.2 | 1,736 | 33 |

All 14 kept every verdict and the conditions above, sent no row again, answered every read, and left no provision
`uncertain`. The provisions not created were refused; the script asks for much that is taken or dark. With seed 933945,
1,094 were refused as `subnet-blocked`. No run found a bug.

At a twentieth of the size and 1ca9f47, all six passed too: seeds 715773, 478106, 607199, 473633, 133170 and 472418, in the
schedules' order. There the storm is usually over before a fault at 1 s.

**What a power loss drops.** In mid-storm, 1 to 31 MiB of each replica's log. Under provisioning, 0.2 to 7 kB.

**What a slow disk costs.** The leader's alone costs provisions nothing: their median was 28 to 41 ms, against 29 to 48 before. With all
five at 100 ms a sync it was 1.3 s, and the median read still took under 5 ms.

## On 0.4.0

At Larkspur's size on 3272d2a, once each, on 24 cores. The hour of churn and `make test` ran on the other eight.

| Schedule | Seed | Settled | Created | Slowest provision | Slowest read | Witness's writes | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `old-disk` | 673498 | 9.8 | 1,824 of 2,718 | 24.0 | 29.0 | 1,036 | All kept. This seed had [failed](outside-check.md#results-before-the-last-fixes) on 264b45b |
| `partitions` | 709272 | 6.2 | 1,808 of 2,718 | 6.5 | 2.0 | 1,495 | **Fails** |
| `replacement` | 255293 | 7.7 | 1,821 of 2,718 | 19.2 | 20.2 | 1,226 | All kept |
| `dark-racks` | 981644 | 8.0 | 1,780 of 2,718 | 8.3 | 2.3 | 1,584 | All kept |
| `power` | 686977 | 10.7 | 2,102 of 3,198 | 24.0 | 28.1 | 1,535 | All kept |
| `slow-disks` | 539343 | 8.8 | 2,319 of 3,438 | 26.6 | 30.8 | 1,471 | All kept. 14 reads got no answer |

No run gave a wrong answer, sent a row again, lost an acknowledged write or left a provision `uncertain`.

**`partitions` failed "What the evidence decides was decided",** and was not run again:

    q16239 (67.62 to 67.67 s) read vm 80fccc6e-… as unknown unreachable hv-3669, but the evidence decides it
    q16246 (67.66 to 67.69 s) read subnet 80fdf534-… ip fd42:000c:…:06d6 as unknown unconfirmed, but the evidence decides it
    q16266 (67.76 to 67.79 s) read vm e5941f1f-… as unknown unreachable hv-0345, but the evidence decides it
    q16302 (67.94 to 67.95 s) read vm 80fccc6e-… as unknown unreachable hv-3669, but the evidence decides it

The packet loss had ended at 62 s. From 65 s the zombie sent the 4,200 agents 20,800 commands. They took almost none of the store's
for three seconds, and about 180 fell silent, at six gateways at once. We take it that they were starved of CPU, which is not proven.
The first check of 0.4.0 failed this schedule in the same way.

**A restart of every replica now costs more.** The slowest read of those four schedules took 20 to 31 s, against 6 to 13 s above. In
`replacement` the replicas started at 52 s and served from 56 s, but neither client had an answer before 62 s. In `power` that was 58, 62
and 72 s. We did not find the cause, and the machine was busy.

## What this does not show

- Real links, separate processors or separate clocks. Packet loss takes whole bursts, since a virtual link does not split them.
- A torn write. ext4 journals a file's size after its data, so a lost write is missing whole. It also saves a new file's
  name with the file, which would hide a missing sync of a folder. The simulator covers both.
- Slow reads or writes, apart from syncs. An agent's power loss: their state is in memory here.
- Much progress close to a fault. The checker owes a replica fault 10 s, and these come about 20 s apart.
