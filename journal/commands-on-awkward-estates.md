# Commands on awkward estates

On ordinary estates every command was quick. Estates of Larkspur's size with one awkward feature showed otherwise. With
5,000 ports on one address, one `resolve` froze all three replicas for a minute and `queue` never answered. With 50,000
subnets and half the racks dark, `queue` took 37 s. After 400,000 rows had ended, `list` and `diff` timed out.

The figures here are from a 32-core machine that other work kept busy, at loads from 20 to 200. They are single runs, so
read them to within a third.

## Three kinds of fault

**A look-up inside a loop over what it returns.** Each of 5,000 steps looked up the address's 5,000 rows, and the queue
drafted such a plan for each of 5,000 sides. `Lookups` now remembers a key's rows by source, and the queue only checks
whether ten sides could be kept. `resolve` takes 0.3 s there, and `queue` 1.2 s.

We then wrote `benchmarks/awkward.py`, with shapes that we had not looked at. Its first run found four more of this kind:
three with a volume that 10,000 VMs share, of which one was a step of 19.6 s in code written ten minutes earlier, and one
VM on 4,000 hosts, where `search` and `resolve` timed out. So the shapes matter more than the care taken.

**Python for each row.** The census judged plain resources by class, but each one with history or a trouble alone.
`likeness` now sorts those into kinds too. The hard part is that no two rows ended at the same log position. The rules only
ever compare positions, with each other or with a few hundred others (rounds, proofs, releases), so a resource's trait is
their order and not their values. With 194,000 troubled keys `diff` takes 1.4 s.

We did not write the rules a second time as array expressions. That would be faster, and two copies would drift apart. The
traits can drift too: within minutes a new rule about migrated attachments read something that they lacked. So
`tests/ledger/test_likeness.py` compares every entry with judging it alone, in ledgers full of near twins. It found an old
difference at once: for a volume that had changed nodes, an export showed another row than a read.

**Work on the rules' thread.** Drafts, and `explain` for a scope or a key with over 200 rows, now run in a child, whose
JSON the store passes on unread. Forking for every `explain` was not chosen: a fork holds the thread for 25 to 50 ms, and
most take one. `status` had two such steps. It walked all troubles, 0.5 s with 30,000 conflicts, and `Troubles` now counts
where they lie. And it searched every row for traces after each change. `tracker` searches once, in steps, and then follows
only the VMs of new and ended rows. A child inherits its result, which took 0.12 s out of `diff`.

A report asks four things at once, and their four forks made one step of 100 ms. Each now waits for the log by itself.

## What the benchmark still shows

With 30% of the VMs in conflict, the first page of the queue takes 4.7 s and the whole of it 7.5 s: each conflict still
costs some Python. With one VM on 4,000 hosts every command answers, but the rebuild took 28 s, with a step of 2.7 s, until
keys were [judged lazily](judging-lazily.md).

## `diff` is still far from its floor

Each of Larkspur's 3.3 million rows needs at most one probe of the backup's index and one comparison, about six cache
misses. With prefetching we estimate 60 ns a row: 0.2 CPU seconds, or 25 ms on eight threads, and the fork's 25 ms.
Ten times Larkspur would take 0.3 s.

It takes about 0.45 s, and 1.1 s at three times the size on a quiet 8-core machine. There half of its 4 CPU seconds are
system time: the child touches 176 MiB of new memory, and on these virtual machines that costs about 12 ms a MiB.

| Tried, at three times Larkspur | Result |
| --- | --- |
| Sorting in place of `np.unique`, which hashes | That step from 792 to 32 ms. Kept |
| Rewriting byte arrays in place; no call for each host | 207 to 200 MiB, and less Python. Kept |
| No huge pages in the child | 1.08 s against 1.11 to 1.24 s. Within the noise |
| `malloc` keeps what is freed | System time 2.1 to 1.3 s, but 1.03 to 1.13 s in all and 30 MiB more. Not kept |

What would close the gap was not built. The census would have to go through the rows a stretch at a time in the same few
buffers, or the index threads would have to note each row's twin in the backup, at five bytes a row for good.

## Exports

The list of entries, 17 bytes each, and its sorted copies were most of an export's memory. Slices are now listed when they
are written, by four threads in place of eight. At Larkspur's size the child's own memory fell from 427 to 268 MiB, of which
the threads gave 37. Slices of half the size saved 30 MiB more and took a quarter longer. With 50,000 subnets two more
processes write the subnets and the scopes, which took the export from 6.0 to 4.0 s.
