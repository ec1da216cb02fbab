# A member of OVN's cluster that is cut off is believed

**Found by** an independent tester (a model). Fixed.

**How it showed.** With an election timer of 30 s, the agent's member was cut off and a port was added at the leader. 15 s later its address was given out.

**Cause.** The agent trusted `connected`, which stays true until an election has failed. A leader that is cut off goes on leading for about as long.

**Fix.** Where `database` lists the members, a majority must answer, and the copy must have reached the highest index among them. On a lone local socket, `cluster/status`
must show word from the leader, or as leader from a majority, within 3 s. Between heartbeats that are further apart, a new connection to that member must succeed. A lone
remote member and an OVSDB relay are refused. The southbound readers use the same check.

| Other option | Why not |
| --- | --- |
| Read only the leader | A cut-off leader is as stale, and the default socket would be blind on two machines of three |
| Commit a write in each scan | A source only reads |

**Cost.** One more query in each scan. With a lone socket and a timer above 9 s, the leader logs the probing connections, and a leader that hangs but still accepts them
is believed until its heartbeat is 3 s overdue. Listing the members avoids both.

**A backup server.** The backup of an active-backup pair calls itself standalone, and was believed after it had stopped replicating. Each scan now sends a standalone server a deletion of no row,
with an abort. A backup refuses that, and the agent is then blind. `sync-status` lost: only a local server has it, and it says `replicating` until a probe has failed.
The cost is that a backup that is current is refused too, and so is a read-only connection to a standalone server, since both give the same answer.

**Tests.** tests/real/machines/test_odd_layouts.py, for a leader and a follower. The tester's script `ovn_cut_off_follower_is_believed` and its control pass.
