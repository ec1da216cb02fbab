# What a host costs the rules' thread, on a real log

**Problem.** At ten times Larkspur on separate machines the rules' thread used about 25 CPU s, where
[its benchmark](the-rules-thread.md) showed 4.7. That benchmark has no rows, reads or provisions. The aim was a third of the
cost for each host. **It is missed: a first report costs 65% of what it did.** The leader's planning, `status` and page faults,
which no benchmark had shown, each fell to about a quarter.

**Method.** We kept one replica's log from a drill at that size (seed 4711: 20,448 entries, 41,958 agents, 32 million reported
rows). `python -m benchmarks.replay FOLDER --backup-first` applies it as the store does, with feeds, reads, `status` and the
planner, and prints the thread's CPU time and a digest of the answers. Every version below gave the same digest.

The drill ran on one overloaded machine, and was stopped before it settled. So the replay leaves out 170,000 passing silences,
supplies an empty last part of the backup, and adds a last roll call. The storm lasts 80 s in it, so more reports have departures
than in a quick one. The planner's proposals are never applied, so its thousand provisions wait throughout: that row is a worst case.

The machine was busy (load 70 to 120 on 32 cores). The first four columns are one commit with these changes taken out in turn,
run side by side. Each cell has two such runs.

| CPU s | Before | Claims as arrays | One record for a host | Planner, `status`, subnets |
| --- | --- | --- | --- | --- |
| First reports | 6.0, 6.7 | 4.3, 4.7 | 3.9, 4.2 | 3.9, 4.2 |
| Later reports | 0.53, 0.61 | 0.49, 0.54 | 0.44, 0.46 | 0.43, 0.50 |
| Answers | 0.27, 0.30 | 0.22, 0.27 | 0.22, 0.24 | 0.19, 0.33 |
| The backup's hosts, and cover after them | 0.63, 0.49 | 0.62, 0.54 | 0.39, 0.37 | 0.48, 0.49 |
| Decoding, and starting the index | 0.76, 0.83 | 0.77, 0.83 | 0.79, 0.79 | 0.81, 0.84 |
| Feeds | 0.39, 0.39 | 0.40, 0.40 | 0.39, 0.37 | 0.37, 0.41 |
| 340 calls of `status` | 0.99, 1.18 | 0.96, 1.13 | 0.92, 1.07 | 0.19, 0.24 |
| Planning, for 80 s | 24.4, 24.6 | 22.4, 23.4 | 22.9, 23.4 | 6.4, 6.9 |

## The changes

**Claims as arrays.** To find a claim from outside a subnet's reach, each host had a dictionary of its subnets: a million entries,
in memory and in every snapshot. Now the kernel puts out pairs of numbers, and numpy reduces them to racks by subnet, 50,000 at a
time. Nothing of it is stored. The price is that a subnet with a rack outside its reach has its rows walked, to name the host.
We first planned to keep packed counts for each source instead, but the rows already say the same. With this change a report
became one call of the kernel, and a lot's summaries one block of memory.

**One record for a host.** A report looked its host up by name in about a dozen dictionaries. Now its source's id leads to one
record. That gained 10% here, much less than we expected. It should gain more where a cache miss takes 400 ns, but we have no
figure for it alone there.

**The planner** checked each waiting provision ten times a second, and went through all of them after every input. Its pauses
now grow with their number. Up to 50 nothing has changed, and with 1,000 each is checked every 2 s, or as soon as the hosts that
it waits for have answered. So in a crowd an obstacle that passes by itself may be noticed that much later.

**`status`** counted the current rows by reading a byte of each, and during the first roll call named every host that had yet to
answer. It now has counts, and more than 2,000 such hosts were no longer named (now 200: see below).

**Page faults.** The real store's thread took 115,000 to 152,000 in `benchmarks.store_share` at this size, which is about 1.5 s
at the 12 µs that one takes on the separate machines. Half were for copies of the backup's parts, and a third for buffers that
receive the log. The replay hid them, since reading the log had warmed its heap. Now another thread touches 16 MiB of the heap
ahead (`warm_heap.py`), which leaves 24,000 to 31,000. One replica of three had about 30,000 more, which we put down to the fork for a
snapshot. Here faults are cheap, and the thread's CPU time did not change by more than the noise. Decoding parts without a copy
would save the copy too, but would pin every buffer that holds one.

## What did not help

- **Touching a batch's objects first,** in C loops whose misses can overlap
  ([the patch](../experiments/warming-objects)): first reports took 4.5 and 4.2 s, against 4.5 and 4.0.
- **Reading a rack's identical rows of subnets once** halved their share of a profile, but cannot be seen in the table. It stays,
  since it also spares the address spaces from describing those subnets again after each report.

## What is left

A first report takes about 95 µs on that machine, and the profile is flat.

| | µs, about |
| --- | --- |
| Stamping and sieving its 770 rows, in C | 18 |
| Departures and passages, which a fifth of these reports have, averaged over all | 22 |
| Its host, cables and subnets | 14 |
| Cover | 16 |
| Its session, provenance and summary | 25 |

A third would need the stamping on another thread, and a second, fused copy of the rules for a plain first report. We did
neither: stamping depends on what earlier reports made of a registrar, and two copies of a rule will come to differ. In
`store_share` at this size the thread is now busy for 30 to 50% of most seconds of the storm, and waits for the index or the log.

## On separate machines

One run of 5c4ea5b, which has all of the above, with a profiler on the stores: the storm ended at 17 s, and the rules' thread
was 55 to 65% busy in it. The index's threads set the pace. On the slowest replica, adding reports' rows took 3.6 s, of which
the kernel's stamping was 1.4. Decoding entries still took 1.0 s, and we have no run there without the warm heap to compare.

With the replicas in three sites, planning was still a quarter of the thread's samples in the tail, and naming hosts for cover
a fifteenth. So the pause between plans was tripled, a kind's lists of names are kept while they are unchanged, and more than 200
hosts that have yet to answer are not named. The replay shows no gain from these three, since it plans and reads only 20 times a second.

## Long steps

| Step, at 42,000 hosts | Before, ms | Now | How |
| --- | --- | --- | --- |
| The backup becomes whole | 200 to 310 | 73 (**over 50**) | Its hosts are located in slices. Whatever asks for hosts meanwhile finishes that first |
| `retire` of ten racks | One step; the work is about 700 | 29, 46 | Each slice is a retirement of its own hosts, and spares any that has come back |
| A roster of every host | One step; the work is about 800 | 42, 73 (**over 50:** its own entry is decoded in one step) | All is checked in slices before any is taken in, so a bad row still changes nothing |
| The first question after a restart | | 15 to 20 | |
| A new generation | 82 | 52 | |

One host is still retired in one step, however many rows it has. A registrar that loses 400,000 addresses in one report takes
128 ms (`benchmarks.row_steps`).
