# The feed of changes

**Problem.** Billing and DNS had to poll. An independent tester (a model) measured one `list ip --all` at 185 MB and 7 s, at a quarter of Larkspur.
And a VM that a list lacks may only be moving, or on a silent host.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| The leader logs an event for each change | A rack that returns writes all its rows into the log a second time, and each provision gains a commit |
| Each replica keeps a ring of events | It needs Python for each VM and address on the rules' thread, which the storm was built to avoid, and a second copy of the addresses |
| Only each VM's present state, for those touched since the cursor | A stop and a start between two polls vanish. And a deletion is proven long after its row ends, by an entry that does not name the VM |
| **Read the past from the rows' history** | |

Each row already has the log positions at which it came and ended, and both are kept in order. So a VM's state at any position since history's horizon can be worked out,
and the rows since a cursor are found by bisection. That also gives a listing whose pages are of one position with no pinned child, at any replica.
The horizon is what bounds memory, and what a slow reader falls behind.

Rows cannot say when a deletion was proven, and history may drop them first. So each replica notes the VMs that no host reports, and judges 100 of them at each
of the leader's lists of leases, which come once a second. All replicas do that at the same entries, so they give a deletion the same position with no entry of its own.
The backup's VMs join those notes only once a proof is possible. Until then a listing takes them from the backup, so a dark site costs nothing.

**A cursor** is an index, and a digest of the nonce of that index's term. An era would have been the obvious name, but each power cut begins one. The nonce is lost only with
the entries that it covers, so a restore that lost nothing which the reader had seen lets it go on. The nonce itself stays hidden, since agents take it as a proof.

**What we had wrong.**
- We took an address's role for fixed. DHCP can turn nova's address into a mere hold with no change of that row. Such turns are noted too, and a reader
  who reads late gets today's role for an earlier position. Its last change for the VM is right either way.
- `match` and a new backup rewrite ids and owners in the past. We do not translate: readers begin again.
- Dropping changes that equal the one before doubled the work, and could hide one of those turns. They are sent.
- A page of a listing can be empty, when the VMs in its range are all newer than the listing.

**Tests.** In `tests/sim/test_feed.py` a reader takes pages of 1 to 100 at random replicas, under four of the simulator's mixes, restores among them. Whenever it has caught up it must
equal a new listing. Each deletion is checked against the truth, and `history-replaced` must follow a real restore. With the proof left out, the seeds fail.
In 102 further seeds, none of 4,054 comparisons or 208 deletions was wrong. Readers began again 52 times for being behind, and 42 times after a restore.

**Measured.** `python -m benchmarks.feed` on Larkspur (126,000 VMs in the listing), once, as CPU time on a busy machine:

| | |
| --- | --- |
| The whole storm, 8,447 entries | 44 ms, with the timer's own cost |
| Proving the 6,000 deletions since the backup | 707 ms in all. At 200 a second the longest step took 52 ms, so it is now 100 |
| Their notes, in a snapshot | 828 kB |
| A poll with nothing new; with one new VM | 0.3 ms; 0.4 ms |
| The listing, in children, with every address | 38 s, or 0.3 s a page |
