# One full disk that missed a snapshot blocks a cold start for good, and the override is refused

Found by an independent tester (a model), whose part was the recent fixes to the replicated log. It breaks docs/replicas.md: a replica
whose disk is full counts in a cold start while it answers, as long as a majority can write.

**How it showed.** One disk of three, or of five, fills. The others go on, and take a snapshot. After a power cut all start with
their disks. A leader is elected, but nobody serves, and `status` waits for room on that disk. `rollcall override` exits with 2:
"the cluster has a quorum, so there is nothing to override". With the same full disk and no snapshot, the store goes on.

See tests/outsider/test_sick_disk_blocks_restart.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `Leader._advance_commit` ends a cold start only once every replica has *received* the opening entries. One that is
behind the leader's base must first write a snapshot, which it cannot. It still answers, so `has_quorum` keeps the leader, and
`Node.override` takes any leader for a quorum.

Not fixed.
