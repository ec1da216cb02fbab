# A former leader whose disk hangs keeps two restarted replicas from going on, even by override

Found by an independent tester (a model), whose part was the recent fixes to the replicated log. It breaks docs/replicas.md: a replica
whose disk is hung counts while it answers, as long as a majority can write.

**How it showed.** Of three replicas the two followers are killed, and the leader's syncs hang. The followers start again with
their disks. Nobody is elected. `rollcall override` exits with 6 and lapses. If the leader's disk is full instead, the store goes on.

See tests/outsider/test_sick_disk_blocks_restart.py, which passes with the full disk (`ROLLCALL_CONTROL=1`).

**Cause.** The former leader has the longest log, if only in memory, so `Raft._may_campaign` stops the others. It may not stand
itself either: `_must_lend_its_log` asks for `disk_full`, which leaves out a hung disk.

**Fix.** A hung disk lends its log as a full one does. Its own vote counts from memory, and a majority of the others must save
theirs. It hands over once they have done without its disk for 5 s.

**Test.** `test_a_former_leader_whose_disk_hangs_lends_its_log_to_those_that_restarted` in tests/log/test_restarts_go_on.py, and the tester's.

**Cost.** If the others need entries that are only on the hung disk, they still wait, and it now stands again and again meanwhile.
