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

**Fix.** A follower that has answered in the leader's term, and whose disk or link keeps it behind, counts for the opening without
having the entries (`Progress.only_answers`). A majority must still have synced them. Its answer is what shuts out earlier leaders.
Any later quorum includes one of that majority, or a replica that has rejoined since. A hung disk, and a link that passes only
heartbeats, blocked a cold start in the same way. `Node.override` is unchanged, since this start now needs no override.

**Test.** `test_a_cold_start_does_not_wait_for_a_replica_that_cannot_take_a_snapshot` in tests/log/test_restarts_go_on.py, and the tester's.

**Cost.** None.

**Wrong turn.** The first fix counted every follower that had answered. That moved the timing of each healthy cold start, and
`test_a_holder_that_delivers_nothing_holds_up_no_entry` failed. That test expects the one wait of 1.5 s for a sick holder to fall on
the first entry. It falls on whichever entry a follower first asks that holder for, which is a race, and within the manual.
The test is unchanged, so another shift of the random stream may trip it again.
