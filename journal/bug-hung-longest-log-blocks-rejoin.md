# A former leader whose disk hangs keeps two restarted replicas from going on, even by override

Found by an independent tester (a model), whose part was the recent fixes to the replicated log. It breaks docs/replicas.md: a replica
whose disk is hung counts while it answers, as long as a majority can write.

**How it showed.** Of three replicas the two followers are killed, and the leader's syncs hang. The followers start again with
their disks. Nobody is elected. `rollcall override` exits with 6 and lapses. If the leader's disk is full instead, the store goes on.

See tests/outsider/test_sick_disk_blocks_restart.py, which passes with the full disk (`ROLLCALL_CONTROL=1`).

**Cause.** The former leader has the longest log, if only in memory, so `Raft._may_campaign` stops the others. It may not stand
itself either: `_must_lend_its_log` asks for `disk_full`, which leaves out a hung disk.

Not fixed.
