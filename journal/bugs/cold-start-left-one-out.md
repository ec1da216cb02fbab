# A cold start with four of five replicas could overwrite the only copy of a saved write

**Found by** an independent tester (a model), part: log. Critical.

**How it showed.** Replicas 3 and 4 were down, and 0, 1 and 2 acknowledged a decision. After a power cut, 0 and 1 came back with
older copies of their disks. They went on with 3 and 4, and replica 2 was overwritten when it had booted.

**Cause.** Two promises could not both hold: saved data survives any minority of old disks, and four of five end a cold start.
If the copies are taken just as 3 and 4 go down, the four disks are byte for byte those of a cluster that lost all power at that
moment. No rule can tell the two apart. In general, with `a` replicas absent and `f` disks possibly old, a write on `f + 1` disks is
lost if `a + f >= f + 1`. So `a` must be 0, unless a majority stayed up.

**Fix.** `quorum.cold` needs every replica. `status` names the one that is awaited.

**Cost.** Five replicas that lose power, of which one never returns, now wait for an operator. The way out needs no override: start
a replacement with an empty disk. That disk is the first bad one of the two allowed, so it is as safe as the old rule was, and it is
now the operator who says that the disk is lost. So do five of which one is dead and two restart at once.
A new cluster of five waits for all five too. Three replicas always did.

A fifth replica that cannot write [still counts](sick-replica-stopped-the-rest.md). One that hears nobody cannot, and is named.

**Tests.** In `tests/log/test_lost_writes.py`, `test_a_cold_start_waits_for_the_fifth_replica_which_may_have_the_only_copy` fails on
the old rule. `TwoOldDisks` there runs the simulation with two silent rollbacks. Its first 12 seeds pass on the old rule too, so it
guards against other mistakes, and is no evidence for this fix.

**Dropped on paper.** Saving what peers had kept catches only copies older than the witness's last word. Writing to four of five
would stop the store whenever two replicas are down.
