# What clients saw through restores

An independent tester (a model) recorded 240,346 requests in 19 runs, with 25 restores from folders, 26 from snapshots and 17 power cuts.
The load showed one wrong answer, and scripted stories three more. All four were fixed, and three runs on the fixed code showed none.

| Find | Shown by | State at 717c90b0 |
| --- | --- | --- |
| [A chosen id doubles a VM that has left its subnet](bugs/lost-vm-with-another-port.md) | A script | Fixed |
| [A request lapses while its VM runs with another port](bugs/lost-vm-with-another-port.md) | A script | Fixed |
| [A derived VM id is made again](bugs/derived-id-passes-for-random.md) | A script | Fixed |
| [A request that made a VM is refused](bugs/refused-after-its-vm-was-deleted.md) | Seeds 9108, 9115 and 9116 | Fixed |
| [A request stays `uncertain` after a detach](bugs/lost-vm-without-its-volume.md) | A script | Open |

## The promises

From the brief, [the promises](../docs/promises.md), [the API](../docs/api.md), [replicas](../docs/replicas.md), [leases](../docs/leases.md) and [evidence](../docs/evidence.md).

| Promise | Check | Under load |
| --- | --- | --- |
| Nothing live changes without an approval | Machines only create, bind and export, or after an approval remove what no living VM has | Held |
| What was acknowledged stays | Each roll call that no restore lost is in every replica's audit log, at its position | Held |
| Reads are linearizable, and need a quorum | No log position goes back between restores. No replica answers a read while cut off | Held |
| Nothing goes back | Each migration raises a revision in the VM's row | Held |
| No answer is over 10 s old, and `absent` needs proof | Each reading of a VM or address against the truth, with 0.25 s for noting it | Held |
| A `complete` cloud lists each VM once | Lists at the log position of such a status. Only about 20 were | Held |
| No address, volume or VM id is given out twice | Each create against every living VM | Held |
| An id with an era acts once, and a chosen one doubles no living VM | Each VM is named for its request | Held |
| `created` names the request's own VM, and an outcome is final | Every attempt, and a repeat of each request at the end | Held |
| `lapsed` has no VM and makes none | The same | Held |
| `refused` never makes a VM | The same | **Broken** until e67b66c0 |
| A restored snapshot provisions nothing until an advance | The times of creates | Held |
| Replicas rejoin, and members and spares change by themselves | All members work within 60 s of each fault's end | Held |
| What the evidence decides needs no human | At the end each request has an outcome, and each replica's lists equal the truth | Held, but for the flags below |

The checker excuses what the manual does: an answer from between a copy and its restore is lost. So 26 refusals of chosen ids were followed by a grant,
and one chosen id made a deleted VM again. Those are weaker than promise 5 as it is first stated.

## Method

The load and the checker are new, since the one earlier checker at hand was written before eras. They are not in this repository, and nobody else has reviewed them.
The checker caught each of 16 violations that were planted in the record of 9101.

Real replicas and seven agents run in a network namespace, where nftables cuts them off. There are three subnets, one with a registrar, and `gap_s` is 3.
VMs migrate and are deleted behind the store's back. Of new requests, 60% have an era and 40% name their VM, some with another request's VM id. Old requests are
repeated throughout. In later runs the Python client also provisions, with its own ids. Agents are killed, paused and cut off in every run, often through a restore.
A power cut kills every replica, and drops no unsynced write. A seed fixes choices, not timing.

| Word | What the run adds |
| --- | --- |
| replica, two | One replica, or two, killed, paused or cut off. It may return with an old or empty disk |
| part | One process of a replica is paused or killed |
| power, folders, snapshot | A power cut, or a restore of that kind. Some copies are used again |
| missed, across | A snapshot's restore misses one replica, or follows a `replace` |
| members | A spare is added and a replica fails for 13 s, or one is replaced |
| attested | The copy has a host as attested, which then returns and falls silent again |
| agentdisks, rough | Agents return with old or empty disks; they fail more often |
| plans, seal, covet | Leftovers are removed; subnets are sealed; requests ask for addresses that were just given out |
| slow, mute | Actions take 0.3 s; machines give no cause for a departure |

## Runs

Each seed ran once, on the newest code at its start, on a busy machine. Other journal files use some of these numbers for another load.

| Seed | Commit | Replicas, seconds | Faults | Requests | Restores | Flagged |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | 6738361a | 3, 70 | replica, power, folders, snapshot | 11,937 | 3 | None |
| 9102 | 6738361a | 3, 70 | members, snapshot, replica, plans | 11,731 | 2 | None |
| 9103 | 6738361a | 3, 80 | folders, power, slow, plans | 12,170 | 4 | 28 Q, 3 L, 1 T |
| 9104 | 6738361a | 3, 80 | snapshot, folders, agentdisks, replica | 13,843 | 4 | None |
| 9105 | 6738361a | 5, 80 | members, folders, replica, power | 9,965 | 1 | None |
| 9106 | 6738361a | 3, 80 | snapshot, power, mute, plans, slow | 11,605 | 2 | 41 Q, 37 T |
| 9107 | 6a62ed89 | 3, 90 | part, two, seal, rough | 5,990 | 0 | None |
| 9108 | 19d03f8e | 3, 90 | across, missed, members, seal | 14,049 | 4 | **1 R**, 1 T |
| 9109 | 40d25d87 | 3, 90 | folders, power, seal, rough, agentdisks, slow | 13,943 | 4 | 390 C |
| 9110 | 1c810806 | 5, 90 | two, part, members, missed | 9,870 | 2 | None |
| 9111 | a3a3c9cb | 3, 90 | attested, covet | 17,625 | 3 | None |
| 9112 | a3a3c9cb | 3, 90 | attested, folders, seal, covet, plans | 16,263 | 3 | None |
| 9113 | 6ee392a7 | 3, 90 | part, replica, covet | 13,064 | 0 | 1 A |
| 9114 | a3a3c9cb | 3, 90 | folders, snapshot, seal, rough, agentdisks, slow, covet | 17,140 | 5 | 1 L, 1 T |
| 9115 | eefda7ed | 3, 80 | power, folders, snapshot, two, covet | 10,348 | 2 | **2 R** |
| 9116 | eefda7ed | 5, 80 | across, members, power, part | 11,579 | 2 | **2 R** |
| 9117 | 717c90b0 | 3, 65 | folders, snapshot, power, covet | 13,697 | 4 | 1 L, 1 T |
| 9118 | 717c90b0 | 3, 65 | snapshot, folders, replica, agentdisks, plans | 11,174 | 3 | 3 L |
| 9119 | 717c90b0 | 3, 65 | across, members, folders | 14,353 | 3 | 1 L |

- **R.** Refused, though it had made a VM.
- **L.** A VM that migrated and was deleted stays `moving` after a restore. That fits [a known issue](bugs/evidence-lost.md).
- **T.** A VM that the store never saw deleted is `unconfirmed` for its [traces](../docs/evidence.md#traces).
- **A.** An agent was killed as it began a create, so the request needs `abandon`, as the API says.
- **Q.** The load's fault: it gave up its last repeat after two answers of 429. Those outcomes are unchecked. Later runs wait.
- **C.** The load's fault: an old disk replaced the agent's whole folder, which is [a second machine](../docs/evidence.md#a-second-machine). Five hosts stayed
  clones, so this run says nothing of recovery. From 9113 on only `state` is replaced.

No check was loosened after a failure. Four were added: the audit log, complete lists, creates before an advance, and creates after the client raised `Unavailable`.
The final checker judged every run.

Six further scripts held a create for 22 s, through restores, power cuts and restarts of its agent with kept, old and empty disks. Each request was `uncertain`, and then `created`.

## Not covered

Old controllers, overrides, conflicts, retired hosts, separate gateways, exports, hung or full disks, upgrades and real machines. The load never changes a VM's ports or volumes,
which is why only scripts found three of the four. It is light: about 130 requests a second, and 4,850 VMs in all.

## Before 0.5.0

Another independent tester (a model) reviewed a later load, which plays a whole incident from standby to hand-back, and ran seeds 501 to 510 on c9898131.
They recorded 91,357 requests through 166 faults of single nodes, 19 power cuts and 21 restores, and showed no wrong answer. A power cut still drops no unsynced write.
In 506 and 510 a store from before an `epoch advance` was left to serve, and no machine acted for it.

| Seeds | Finding | Verdict |
| --- | --- | --- |
| 502 | `drift` lacked two duplicates that were 5 s old, though `readiness` counted them `unknown` | The checker's fault: a change has 10 s to show. It now waits that long for a duplicate, which is looser, and nobody else has reviewed that |
| 502, 506, 510 | 55 provisions had no outcome at the end | The load's fault: with slow machines it gave up after two repeats that got 429 or timed out. Those outcomes are unchecked. It now keeps asking |

501 and 502 then ran again, 502 with the older store added: 17,283 requests and no finding. The checker caught all 29 planted violations.
