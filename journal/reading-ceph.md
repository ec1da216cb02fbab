# Reading a Ceph pool

**A program of its own.** Ceph's bindings exist only for the distribution's Python, and a call to a cluster that is down does
not return. So the agent runs a small probe under a timeout. That costs 0.14 s a scan on an empty pool.

**Every image must be opened,** because we found no other way to its watchers in the bindings. The first probe, one process
with 32 threads, took 3.3 s for 1,000 images and 11 s for 4,000. The agent then gave any scan 5 s, so a real pool would have
been blind for ever. A collector can now name a longer limit, and the probe is split.

`experiments/rbd-scan/compare.py`, 2,000 images on one in-memory OSD, three runs (the first with a draft of that script). The
32-core machine was badly overloaded by other work, with load averages of 400 to 3,500, so trust the order more than the times.

| Processes x threads | Seconds |
| --- | --- |
| 1 x 1 | 21.9, 22.9, 28.4 |
| 1 x 8 | 11.5, 6.2, 6.6 |
| 1 x 32 | 10.2, 2.9, 4.6 |
| 1 x 32, with 8 librados threads | 3.1, 2.5, 4.7 |
| 4 x 8 | 1.5, 2.1, 2.7 |
| 8 x 8 | 1.3, 1.6, 3.1 |

In the first run every way used about 13 s of CPU, so 6.5 ms an image is the floor. We use 8 threads in one process for each
250 images, up to 8 processes. Asking each OSD for `dump_watchers` would avoid the opens, but was not tried: it needs an
administrator's key, and we could not show that it is whole just after a failover.

**A large pool takes turns.** At 90,000 images no split is enough. `benchmarks/sources.py rbd 90000`, on one in-memory OSD at a
load average of about 30, one run each:

| | Every image at every scan (911c35d) | New images, and 250 others |
| --- | --- | --- |
| Until the first whole scan | Still blind after 61 s, each scan killed at 30 s | 90 s, saying how far it is |
| OSD's CPU meanwhile | 148 s, and no end | 121 s, once |
| A later scan | | 3.7 s, with 1.3 s of the OSD's CPU and 2.7 s of the agent's |

The list of volumes is still fresh at each scan. What ages is a large pool's watchers, by up to 45 minutes at this size. That
is safe, because a stopped VM has no watcher either, so the ledger already asks the hypervisors whether an RBD volume is free.
What watchers add is a client that has no agent. For that, `export` opens its image afresh, and fails if it finds a client
that the store was not told of. A watcher that has gone only delays the volume's reuse until its turn.

**Exports that Ceph does not have.** Provisioning orders an `export` before it creates. The first version stored that as a key
in an object of the pool. Nothing ever removed it, so a detached volume never became free, and it made the agent a writer.
Now it is a note in memory that ends when the client is seen as a watcher, or after 60 s; the store's own reservation is what
lasts. The end-to-end test then found a VM created and detached between two scans, which left the note standing and refused
the next request. So the pool is scanned every second while a note is open.

## What a scan sees in 0.5.0

Each scan opens the new images and 250 others, so in a pool of 90,000 a size or an
export can be 45 minutes old.
A stopped VM has no watcher, and tgtd forgets its targets when it restarts. So under both, a volume is free only once every hypervisor has answered.
