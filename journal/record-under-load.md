# What clients saw under load and faults

Two independent testers (models) recorded clients' requests while the system failed, and checked the record against
[the promises](../docs/promises.md). The first ran on b5546ad. The second reviewed the first one's checker and ran on later commits.

## Method

Unchanged programs run as separate processes on loopback: three or five replicas, a gateway, and 10 to 32 agents. The agents' `exec`
sources read machines whose truth the load holds. VMs are made, deleted, migrated and duplicated behind the store's back, while clients
read, list, export, provision, decide and apply plans. Replicas, gateways and agents are killed, paused, slowed and cut off. Disks are
emptied, rolled back, damaged, hung and filled. Some runs add an old store, a cloned host, an override or a restore.

Every change, fault, request and answer is recorded on one clock. An answer is wrong if no moment in its allowed window explains it, or if
it contradicts an earlier one. Once all faults are healed, each replica's export must equal the truth. A seed fixes choices, not
timing, so no run repeats exactly. The load and the checker are not in this repository.

## The first tester's allowances

Each has a basis in the manual, but five excused more than it does. For each of those, a planted violation passed the old checker
and is caught now. The checker's 25 earlier planted violations are still caught.

| Allowance | Verdict |
| --- | --- |
| 1. 400 `request-reused`, if the id was sent with other terms | Kept: rule 7 of the evidence |
| 2. `moving` for 11.5 s after a departure, though a roll call has passed | Narrowed. It also covered a change in place. Now the thing must have left another host, as in rule 6 |
| 3. A request that needed `abandon` | Narrowed. A kill at any later time counted, and of any hypervisor's agent if no create had run. Now it must be the request's host, while the request could be under way. The clause for restores is kept, since the store cannot know what a lost history made, but the manual does not state that cost |
| 4. With `--ending`, what has ended may be forgotten | Narrowed. It applied at once, and to reserved addresses and VMs between hosts. Now those must stay, and the rest until about 100,000 further rows have ended |
| 5. With a restore, answers since the copy count as never given | **Excused a breach of promise 2.** It also erased an answer from before the copy, if its id was repeated afterwards. That is taken out. Reads between the copy and the restore are now judged too. An unnoticed restore is excused only by an advance within 10 s |
| 6. The operator removes leftovers and abandons traces before the last check | Kept by rule 4, with a new check: a VM whose deletion the store was told of must not need either |

The labels for two bugs that have been fixed, E and A below, were taken out too.
The narrowed rule 3 first flagged one request of seed 8208, wrongly: it counted from attempts that no replica was up to receive. The
agent was killed 0.3 s after the attempt that arrived. The rule now counts from each attempt. Nobody else has reviewed these changes.

## The second tester's runs

Each seed ran once, on the newest main at its start, at load averages of about 20 to 65 on 32 cores. The narrowed checker judged all
340,479 requests. No run lost an acknowledged decision, gave anything out twice or made an unapproved change. One gap in a fix was found.

| Seed | Commit | Arguments | Requests | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 7110 | ab74132 | `--seconds 150 --ids 1 --without kill_agent,retire_host,attest_host --heat 0.9 --racks 2` | 32,806 | 54 | 1 P |
| 8201 | ab74132 | `--seconds 110` | 17,238 | 44 | None |
| 8202 | 1534abe | `--seconds 110 --replicas 3 --ids 1 --only restart_store,override,damaged_disk,full_disk,hung_disk,old_disk,cut_replica,hit_part --ballast 24` | 18,958 | 44 | 4 P |
| 8203 | 1534abe | `--seconds 110 --ids 0 --heat 0.9 --racks 2 --hosts 3 --only kill_agent,dark_rack,zombie,retire_host --without stopped_moves_with_no_id` | 23,984 | 42 | 101 lost disk, 10 retired host, 5 twin |
| 8204 | 1534abe | `--seconds 110 --ids 1 --only restore_store,kill_agent,pause_agent,dark_rack,slow_rack --without add_subnet,zombie,replace_backup,agent_disks` | 28,359 | 28 | 1 P |
| 8205 | 1534abe | `--seconds 110 --ids 1 --only clone_host,pause_agent,kill_replica,pause_replica,cut_replica --without zombie` | 15,059 | 48 | 1 P |
| 8206 | fb647fc | `--seconds 110 --ids 1 --heat 0.9 --replay --racks 2 --hosts 4 --ballast 16` | 23,830 | 41 | 1 P |
| 8207 | fb647fc | `--seconds 110 --ids 0.3 --ending 2500 --ballast 2 --heat 0.7 --without stopped_moves_with_no_id` | 9,028 | 34 | None |
| 8208 | 83747d9 | `--seconds 110 --ids 0.5 --only retire_host,attest_host,dark_rack --without stopped_moves_with_no_id --ballast 0 --heat 0.7 --racks 3 --hosts 4` | 35,893 | 48 | 16 P |
| 8209 | 0907fe3 | `--seconds 110 --ids 1 --only zombie,dark_rack,kill_agent --racks 3` | 26,267 | 38 | 10 P |
| 8210 | 8cac8d6 | `--seconds 110 --replicas 3 --ids 1 --ballast 0 --without agent_disks` | 23,177 | 48 | 2 P |
| 8211 | 8cac8d6 | `--seconds 110 --ids 1 --without kill_agent,retire_host,attest_host --heat 0.9 --racks 2` | 19,600 | 56 | None |
| 8212 | 8cac8d6 | `--seconds 110 --ids 0.5 --replay --only restore_store,dark_rack,pause_agent,blind_agent --without add_subnet,zombie,replace_backup,advance,stopped_moves_with_no_id --ballast 0` | 38,435 | 35 | 6 P |
| 8213 | 8cac8d6 | `--seconds 110 --ids 1 --heat 0.9 --racks 2 --hosts 3 --only kill_agent,dark_rack,zombie --without agent_disks` | 27,845 | 46 | 102 restart, 1 P |

- **P.** An export has an `unknown` row for a pending provision and calls its scopes `open`, while `get` at the same log position says
  `absent` or `complete`. That is [deliberate](bugs/export-complete-with-unknown.md), and in [the manual](../docs/export.md).
  The difference in scopes came with 7ce0600. The checker still counts it.
- **Lost disk.** Three VMs arrived on a cut-off host and were deleted there. Then its agent lost its disk. No evidence is left, so they
  stay `moving`, by rule 4.
- **Restart.** As above, but the agent only restarted, with its disk. It keeps an unsaved arrival but not a deletion, so it drops
  both. This is what remains of [a bug](bugs/restart-drops-arrival.md), and it breaks promise 6. The known issue names only libvirt, but this
  was an `exec` source with migration ids. Alone, with two hosts, it showed in two runs of two, and in neither of two without the restart.
- **Retired host.** A VM that had migrated was lost with a retired host, and stays `moving`. So does its volume, which the load then
  attached to another VM. That is rule 4 too.
- **Twin.** A VM that moved with no id read `absent` after its twin was deleted. It is a wrong answer, and a
  [known issue](bugs/passes-for-a-deletion.md).

**Seed 7110.** Its 126 readings of `live` behind a silent agent did not come back, with three faults of the kind that was blamed.
The race in the proxy is real. Tested alone, the proxy without its fix left a connection to the old target in 17 of 100 switches, and with
the fix in none. The first record was not available, so that cause is likely, not proven.

**Not shown.** A new check, that a store which reads `rolled-back` makes no VM, never applied: the load advances the epoch at once.
No run was longer than 150 s, and none used libvirt, OVN or tgt.

## The first tester's runs

Each ran once on b5546ad, while the load was being adapted. These are its own figures, by the checker with the wider allowances.

| Seed | Arguments | Requests | Violations |
| --- | --- | --- | --- |
| 7101 | `--seconds 120` | 19,442 | 5 E, 35 stopped |
| 7102 | `--seconds 120 --replicas 3` | 18,550 | 11 E, 20 stopped |
| 7103 | `--seconds 150 --ids 1` | 19,075 | 5 E, 29 A |
| 7104 | `--seconds 150 --ids 0` | 19,463 | 13 E |
| 7105 | `--seconds 600 --without stopped_moves_with_no_id` | 40,413 | 53 E, 37 A, 42 of a deletion whose cause died with its agent, 3 [loading store](bugs/status-counts-a-loading-store.md) |
| 7106 | `--seconds 150 --ids 1 --heat 0.9 --replay --racks 2 --hosts 4 --ballast 16` | 17,841 | 4 E |
| 7107 | `--seconds 150 --ids 1 --only restart_store,override,damaged_disk,full_disk,hung_disk,old_disk,empty_disk --ballast 24` | 18,612 | 7 E, 1 traceback of a snapshot on a full disk |
| 7108 | `--seconds 150 --ids 0 --heat 0.9 --racks 2 --hosts 3 --only kill_agent,dark_rack,zombie,retire_host --without stopped_moves_with_no_id` | 28,658 | 5 E, 277 A |
| 7109 | `--seconds 150 --replicas 3 --ids 1 --only restart_store,override,damaged_disk,full_disk,hung_disk,old_disk,cut_replica,hit_part --ballast 24` | 24,361 | 5 E, 12 of a trace that only `abandon` ends |
| 7110 | `--seconds 150 --ids 1 --without kill_agent,retire_host,attest_host --heat 0.9 --racks 2` | 17,167 | 13 E, 126 of the proxy |
| 7111 | `--seconds 150 --ids 1 --ending 1500 --ballast 2` | 11,194 | 13 E |
| 7112 | `--seconds 150 --ids 0.3 --ending 2500 --ballast 2 --heat 0.7 --without stopped_moves_with_no_id` | 9,569 | 7 E |
| 7113 | `--seconds 150 --ids 1 --only restore_store,kill_agent,pause_agent,dark_rack,slow_rack --without add_subnet,zombie,replace_backup,agent_disks` | 26,934 | 3 E, 93 A |
| 7114 | `--seconds 150 --ids 1 --only clone_host,pause_agent,kill_replica,pause_replica,cut_replica --without zombie` | 15,117 | 4 E |
| 7115 | `--seconds 150 --ballast 0 --ids 1 --without agent_disks` | 26,706 | 4 E |
| 7116 | `--seconds 150 --ids 0 --ending 1500 --ballast 2 --heat 0.9 --racks 2 --without kill_agent,retire_host,attest_host,stopped_moves_with_no_id` | 9,583 | None |
| 7117 | `--seconds 150 --ids 0.5 --replay --only restore_store,dark_rack,pause_agent,blind_agent --without add_subnet,zombie,replace_backup,advance,stopped_moves_with_no_id --ballast 0` | 34,273 | 7 E, 12 twin |
| 7118 | `--seconds 180 --ids 0.5 --only retire_host,attest_host,dark_rack --without stopped_moves_with_no_id --ballast 0 --heat 0.7 --racks 3 --hosts 4` | 33,049 | 6 E, 33 A |
| 7119 | `--seconds 130 --ids 1 --only zombie,dark_rack,kill_agent --racks 3` | 16,802 | 5 E, 36 [silent former client](bugs/silent-former-client.md) |
| 7120 | `--seconds 130` | 20,885 | 4 E, 85 stopped |

**E** is [an export's pending row](bugs/export-complete-with-unknown.md), mostly in a `complete` scope. **A** is
[an arrival dropped in a restart](bugs/restart-drops-arrival.md); that label also covered agents that had lost their disks.
**Stopped** is a stopped VM that moved with no id, which needs `abandon` by rule 4.
