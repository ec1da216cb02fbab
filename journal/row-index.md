# Indexing rows off the rules' thread

Lots, searches and pages have [changed since](index-throughput.md), and so have [snapshots](restarts.md).

## The problem

In 0.3.0 the one thread that runs the rules also merged every row. At ten times Larkspur a profile gave it 6.6 s for
rows, and 2.2 s for scans that grew with the whole table. Since a read had to wait for the merge, reports waited in a
[lobby](lobby.md), which reached into 17 files, and 19 callers had to remember to catch up. Decompressing, hashing and
indexing a row takes about 135 ns, and needs no rule.

## Options

| Option | Result |
| --- | --- |
| Merge in lots, behind a lobby | The loser below. [experiments/row-merge](../experiments/row-merge) runs it |
| Leave rows in their decoded blocks, under one lock-free hash table | A prototype indexed 58M rows in 1.3 s on 8 cores, without endings, history, growth or bulk answers. Not built here: the census, `diff` and `export` rest on dense columns |
| Dense columns, chained by atomic exchanges | Not built. Chains would lose their order, on which "oldest first" and the screening rest |
| Dense columns that threads fill beyond the readers' end, each index linked in order by one thread | **Chosen** |

Rows take their numbers when an entry is committed, before anyone knows whether it is void. A void entry's rows count as
forgotten, which every reader had to handle already. Linking in order means that a reader only has to skip the head of a
chain. An index that will be outgrown is built anew by the threads, while readers use the old one.

A row's role depends on who is its subnet's registrar when the entry is applied. So the threads only find each row's
company, and one native pass on the rules' thread stamps the rows. That pass is per row, and about a tenth of the thread.

## The index against the merge

One ledger takes all reports and the backup, with no log or network, on a quiet 8-core virtual machine. Two runs each, of
`benchmarks.index` and its twin for the merge. The merge had its largest lots and no reader. Other work on hosts' code
landed between the two commits, so some of the gain on the thread may be that work's.

| | Merge, 1x | Index, 1x | Merge, 3x | Index, 3x |
| --- | --- | --- | --- | --- |
| Seconds | 1.86 1.54 | 0.57 0.63 | 5.01 5.25 | 1.92 2.18 |
| CPU seconds of the rules' thread | 1.64 1.38 | 0.45 0.52 | 4.59 4.67 | 1.64 1.88 |
| CPU seconds of all threads | 3.3 3.0 | 2.2 2.3 | 9.4 9.8 | 8.0 8.5 |
| Longest step, ms | 785 496 | 59 68 | 1673 1384 | 184 254 |
| Memory, GiB | 0.70 0.72 | 0.67 0.67 | 1.79 1.75 | 1.88 1.86 |

The longest step includes judging, which the benchmark does not slice. The index's memory includes the backup's index by
parent, which the merge built inside the first read that needed it.

This is four times the floor of 0.15 s at 1x. The rules' thread is the limit, at 110 to 150 µs a host, and its profile is
flat: topology, judging, the native pass, decoding entries, and a dictionary of each host's subnets. At 10x, on a busy
32-core machine, one run took 10.1 s and **6.0 GiB for rows alone**, so a replica misses its target of 6 GiB.

While both existed, 24 simulated logs with faults were applied to each. Every resource's explanation and every host's
status were equal at all 407 points compared. Points at which the backup was not yet whole were left out.

## Wrong guesses

- **Huge pages from the start.** They cut a fork at 3x from about 50 to 19 ms. But on these virtual machines their first
  touch is dear: the same run took 3.7 s and 10.7 CPU s, against 2.1 s and 7.3 to 8.1 with small pages (other changes
  came between). Making each page on just one thread did not help. So columns fill small pages, and move into huge ones
  once the store is calm. At 10x that cut a fork from 566 to 122 ms, for 23 CPU s in the background. A fork that comes
  sooner pays in full.
- **`MADV_POPULATE_WRITE`** makes pages in one call, but holds the address space's lock. A fleet's stores showed steps of
  0.5 to 0.9 s with no CPU time. We suspected that lock and went back to plain faults, but did not measure it alone.
- **Waiting for each part of the backup to be indexed** before applying it held up the reports behind it, and left one
  part to a lot: 15 to 25 parts a second in a fleet at 10x. Now only the last part waits.
- **Walking a port's rows once for each of its addresses** is quadratic for a cloned VM. With 4,000 clones, judging took
  0.82 s, and takes 0.06 s with one row of each network.

## Long steps

A read waits for every entry before it, so pausing inside an entry helps no reader. Work is made cheap, or spread over
entries, or is no part of the replicated state. `benchmarks.row_steps`, one run on the quiet machine, in CPU time:

| Work | How | Longest step |
| --- | --- | --- |
| A late registrar binds 400,000 addresses | Addresses are chained by subnet, and matched in the native pass | 47 ms |
| It loses them all | The removed blocks become columns, and are matched as arrays | 152 ms |
| Retiring 200,000 rows | Reports' numbers ascend with rows', so a host's rows are ranges | 123 ms, then 67 |
| Trimming that history | 600 rows to an entry: 666 steps | 82 ms, then 46 |
| Compacting it | Copied in slices while the old columns serve | 14 ms, and 129 at the end |
| One key with 5,000 rows | Not sliced. The store rests between such steps | 21 to 45 ms |

Four of these are above the aim of 50 ms. Rows that end with a cause, or come with passages, still go one by one.

Judging is sliced, 300 keys at a time, but reads wait for it. With 30% of VMs in conflict it took 14.8 s in all, three
fifths of it spelling rows out. One native look-up for each key made that 10.3 s. Both ran on a busy machine.

A snapshot is 4 MiB frames that load side by side. It took 0.8 s to write and 0.7 s to load at 1x, and 2.9 s and 2.2 s at 3x.

## The ledger's threads and hashes in 0.5.0

The log holds what was said and what the leader decided. Applying it calls no rule. A decision is void, and made again, if contrary news is logged first.

Every rule is in Python, on one thread. Other threads index each entry's rows in C before it is applied, and flag the few that
disagree. A read judges only its own resource, and the rest are judged in pauses. Long jobs are cut into slices so that reads pass
between them. Bulk answers, such as `export` and `diff`, run in a
forked child that sees one log position.

Three things rest on 64-bit hashes alone: that a binding and a claim name the same address and port, that two rows of a bulk
answer are the same resource, and that two resources are alike enough to be judged together. Everything else is compared exactly.
