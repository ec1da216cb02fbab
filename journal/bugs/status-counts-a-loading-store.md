# `status` says that all replicas work while a restarted one cannot answer, so a restart by the manual stops the store

**Found by** an independent tester (a model), part: the core under load.

**How it showed.** Three replicas had made 7,267 VMs, which is 41,000 entries, 8 MB of log and no snapshot. They were then restarted as
[the manual](../../docs/replicas.md#tasks) says: one at a time, waiting until `rollcall status` showed all working. It said
"3 of 3 working; 1 more can fail" about 2 s after each restart, but each replica answered no read for 9 to 10 s. For 3.9 s none of the three
answered. That was one run, on a busy machine. After 1,694 VMs each was away for 2.5 s, and one always answered. In a fault load with wide rows, on an
overloaded machine, a replica that counted as working answered nothing for about a minute, three times. Nothing was lost, and no read was wrong.

**The promise.** A minority of replicas that is killed costs an election at most, and `status` names each replica that is missing.

**Cause.** There are two.

- `Node._presence` (replica/log/core/node.py) counts a replica as soon as its log has rejoined. It does not ask how far its store has
  applied, or whether that runs at all, although the leader knows both (`Pace`).
- A snapshot is due only after 32 MiB of log (`Driver._tick`, replica/store/driver.py), whatever those cost to apply. Small entries took 0.7 to 1 CPU second
  for each MB, so a restart may have some 25 s of them to apply. A cold start then answers nothing for as long. This may be the cause of the first row of
  [not-reproduced.md](not-reproduced.md).

**Fix.** Each replica says in its `Hello` whether its store works (`Node._watch_store`): since it started it has come within 1.5 s of what
is released, and it has not now hung for 3 s. Otherwise the replica is `unready`. `can_fail` leaves a quorum of logs and one working store.
Elections and quorums do not read this.

**Cost.** One more field in `Hello`. A restart by the manual now waits for each replay, and a store that is seconds behind raises a notice.
The second cause only costs time, and is left: a replay takes as long as before.

**Tests.** `tests/outsider/test_status_counts_a_loading_store.py` pauses the new store process, in place of a long log.
`tests/log/test_presence.py` has a store that catches up under load, and stores that hang.
