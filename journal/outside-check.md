# Checking the whole from outside

**Problem.** The store, the drill, its generator and its checker grew up together, so they can share a blind spot. So
each release was checked by a model that had written none of them, with code that imports nothing of Rollcall:
`tests/outsider/`. That model also made the fixes below, so those have had no outside review.

    pytest tests/outsider                                # Ten estates, point reads and one plan
    ROLLCALL_ALL_ESTATES=1 pytest tests/outsider         # All 85 estates, and every fault
    ROLLCALL_RELEASED=OLD/src pytest tests/outsider/test_upgrade.py   # OLD is a checkout of ca76219
    python -m tests.outsider.drawn 1 50 DIR              # Small estates drawn from seeds
    python -m tests.outsider.audit OUT/estate OUT 3      # Twelve further checks of a chaos drill

## What the check of 0.2.0 found

The 80 estates of the first check passed unchanged, and so did chaos on new seeds. But a drill approves no plan, asks for
no diff, runs one version, and hits a replica's log and store only together. So `cloud.py` sets up real replicas and agents
as the manual says, with machines that are JSON files and note every action. Four findings came from there, and two
from new seeds of the simulation.

| Case | What happened | Since | Change |
| --- | --- | --- | --- |
| An agent is killed just after a plan's step | **The plan said "Step 46 was not sent", and left it out of those carried out. It had taken effect** | 0.1.0; the list is new | Steps with no outcome are listed as possibly carried out |
| VMs are deleted after their hosts reported them | **`diff` missed 3,846 addresses that were gone.** An ended row that matched the backup passed for an unchanged holder | 0.1.0 | Ended rows are set aside before comparing |
| Only the leader's store process is paused | **Nothing was provisioned, for all the 45 s that it was watched.** The log went on leading, and only its store plans | 0.1.0 | The leader gives way after 10 s. The first VM then came after 11.7 s |
| A client that names one upgraded replica applies a large plan | **The stores of both 0.1.0 replicas stopped.** The client had asked every replica that it knew | New | It counts the replicas that answered against the cluster's size |
| Simulation, `long` 5220202 | **A VM in flight read `absent`.** The host that it had left earlier was retired with its old copy, and that passed for the end of a later migration | The rule is 0.1.0's | A retired row ends only a migration that may have brought it there |
| Simulation, `medium` 6330503 | **The same**, when the retired agent was the former self of the one that reported the migration | The rule is 0.1.0's | Such a row ends none |

The first fix for 5220202 dated a retirement by the host's last word, and the seed still failed: the host had spoken
after the call. The second dated only VMs by their arrival, and the VM's port failed instead.

The third case was found by accident, while asking whether an old replica that cannot read its snapshot could be elected.
The limit is 10 s, not the disk's 5 s, because one large report can hold a healthy store up for seconds. It applies only
while another store proposes entries: an entry that holds up every store would otherwise cause one election after another.
The first guess, that leases would not end either, was wrong. Every replica ends those.

The native merge and census gave no wrong answer. Their hash is new and home-made, so 13 dense families of 16.7 million
keys each were tried (all of 10.0.0.0/8, counted IPv6 addresses and ids, and pairs). None had a collision.

**Upgrading.** A 0.1.0 cluster with a snapshot was upgraded one replica at a time under provisioning and in mid-plan, and
also all at once. Old and new replicas gave the same exports and explanations from one log. A 0.1.0 replica that is sent
a new snapshot logs `a format that this version does not read`, and its store restarts until it is upgraded.

### Review of the changes to checks

| Change | As strict as before? |
| --- | --- |
| Simulation: a deleted VM is excused only if the ledger once held its deletion | Stricter |
| Simulation and `test_model`: lot sizes are varied in place of `FEW_ROWS` | Yes, since that path is gone. But `test_model` had also shrunk the census's slices, and no test crossed the one slice that remains. The fuzzer now does |
| Ledger fuzzer: census, troubles, columns that move | Stricter. The doubt about a retired registrar is left out of a check that is new. Its comment said that nothing reads the doubt, but the planner does. It can only withdraw trust, through the log, so replicas cannot differ |
| Decoder fuzzer: `Paced` for the log's links | Yes: it is the class in use. Its frames are too small for the path of large entries, which `test_wire` has |
| Checker: `stall_replica` | Yes; estates without it are judged as before. It is lenient on the new fault: a whole hang is an outage if a majority is down for a moment of it, and chaos never mixes a hang with another replica fault. Five new estates with fixed answers cover both |
| `drill/recovery.py` | Stricter. Its times cannot be compared with earlier ones |
| Senders open write connections before the order | The same verdicts. `first_provision_s` and `provision_ms` get easier, since they lose a handshake |
| Agents' niceness | The same verdicts. A large drill's store gets more of the cores, so part of any gain in `settled_s` is the drill's |
| Overload benchmark: a read to warm up | Yes for Rollcall's own client. Reads now stay on the short way, so overload by reads that go through aiohttp is no longer measured |

### Results

On one shared 32-core machine, beside other work, with the replicas' folders on disk.

| Run | 8629931 | 6a88984, with the fix for 5220202 |
| --- | --- | --- |
| 85 estates | All pass | All pass |
| 34 tests with `cloud.py` | All pass | All pass |
| `--chaos`, four seeds with 3 replicas and four with 5, by checker and audit | 52201 to 52208: all kept | 63301 to 63308: all kept |
| Reads answered; VMs created, refused and uncertain in those | 121,137; 5,500, 5,177 and 13 | 124,936; 5,740, 5,287 and 0 |
| 25 drawn estates | From 52200: all pass | From 63300: **two fail**, as below |
| Simulation, `medium` and `long` | 2,045 and 229 seeds: **one fails** | 1,974 and 906 seeds: **one fails** |

**After the last fix, on 7ad94a5,** everything passed: the 85 estates, the 34 tests, chaos seeds 74401 to 74404 (two with 3
replicas and two with 5), 20 drawn estates from 74400, and 965 `medium` and 436 `long` seeds from 7,440,000.

Earlier, chaos seeds 41101 to 41110, a tenth of Larkspur under seed 41201, 30 drawn estates and 2,640 simulated seeds all
passed. The first runs of 41105 and of the churn test were lost when the machine ran out of processes, and were repeated.

Two tests in `tests/drill` were replaced meanwhile. `test_recovery` has 40 agents, so that some use the paused gateway, and
is as strict. `test_stalled_disks` no longer has its subnet blocked by a dead agent, and is stricter.

## The promises, and what checks each

From the design, the README and the manual. *Checker* is a verdict of every drill, *audit* is `audit.py`, and plain names are estates. Where the
last column names another folder of tests, this check recorded no history for that promise.

| Promise | Checked by |
| --- | --- |
| Nothing live changes without an approval | Checker; audit; every estate |
| An old controller gets nothing done, not even a create, whatever the agent's disk, and each command is logged | Checker; audit; `zombies` |
| What is acknowledged survives a minority's crash, with old or empty disks | Checker; audit; `forgetful_replica` |
| Reads are linearizable at every replica | Checker; audit |
| Without a quorum nothing is answered | Audit, for a dead majority. No verdict |
| No resource regresses; the backup only fills in; its unfinished work is dropped | Checker; `stale_backup` |
| Conflicts, moves and what is behind silent or blind agents read `unknown`, and are not handed out | Checker; `conflicts`, `blind` |
| `absent` needs proof; a migrating VM is never absent; half a report proves nothing | Checker; audit; `large_report_broken_off` |
| A reserved address stays so until released | Checker; `release` |
| A `complete` scope has everything once | Checker; every estate that completes |
| No address, volume, VM id or capacity is given twice; a repeat gets the same VM | Checker; audit; `nearly_full` |
| `refused` never makes a VM; `uncertain` keeps its reservation | Checker; audit; `host_dies_during_a_provision` |
| The registrar binds, and the storage node exports, before the VM is made | Audit. The checker sees only the end |
| What the evidence decides is decided, and what it allows is granted; a dark rack blocks only what it could hold | Checker; `dark_rack` |
| A change, fault or repair shows within 10 s; a healed rack completes | Checker; `heals`, `goes_dark` |
| No saved row is sent again | Checker, which excuses restarted agents; audit, which does not |
| Legal sharing is no conflict; a clone is one, and a restart is not | `legal_sharing`, `clones`, `flapping` |
| A store rolled back whole stops provisioning until the epoch advances | `every_disk_rolled_back_then_advanced` |
| Every live row names its report; every refusal gives a reason | Audit. No verdict |
| The queue holds lasting causes only | Checker, by count; `passing_conflicts` |
| A minority's hung disks cost an election at most. With a majority's, nothing is acknowledged and reads stop | Checker; `leaders_disk_hangs`, `two_disks_of_five_hang`, `most_disks_hang`, `hung_disk_and_a_dead_replica`, `killed_while_every_disk_hangs` |
| One hung or dead process of the leader does not stop the others | `test_processes` |
| Exports, lists, diffs and point reads agree with the machines, at every replica, after churn, restarts and emptied disks | `test_bulk`, against dictionaries: 78,000 VMs on hosts of 0 to 40,000, with awkward text |
| Rows ended in bulk make no other host unreachable | `test_bulk`: 200,000 by one report, and 200,000 by `retire` |
| A backup arrives whole although a replica is killed or paused during the upload | `test_bulk` |
| An export is of one log position, and appears whole or not at all | `test_bulk`: the reader or the replica is killed in mid-stream |
| A point read meets the same roles, revocations, quorum and input checks on the short way as on the long | `test_reads` |
| A plan's step happens once at most, only as signed, and never after the plan has ended; a failure tells which did | `test_plans`: eight faults in mid-plan |
| 0.1.0's data opens whole, and its agents, gateways and clients keep working during and after an upgrade | `test_upgrade` |
| Approvals are exact, fresh and used once; certificates, roles and revocation | `tests/agent`, `tests/faults` |
| Leases, terms, wrong clocks, one-way cuts, power cuts, and full or damaged disks | `tests/sim`, `tests/log` |
| Overload sheds with 429; a second rebuild fences the first | `tests/api`, `tests/scenarios` |
| Files as people save them | `tests/backup` |
| Real machines, legacy daemons and the OpenStack repair | `tests/real` |

## What remains

- A dark host that has changed racks, with no cable to show it, is awaited in its old rack only. An address that it
  holds in the new one can be given out again, unless that subnet has a registrar.
- Two drawn estates fail, with 0.1.0 too, and by the documents the checker is wrong. In 63317 two hosts newer than the
  backup are blind from the start, so they have no known rack and rightly block every subnet without a registrar. In 63318 a
  new subnet's only address goes at time 0, so no agent ever sees the subnet. The checker is not yet corrected.
- A retired host's copy that was reported after the last call that a migration's source answered still ends that migration.
  It may be the arrival, or a copy from before. The simulation could find that again.
- A 0.1.0 replica that is sent a format 2 snapshot answers nothing, but its log can still be elected. Provisions then wait
  until it is stopped or upgraded. Nothing is lost.
- Only `unbind` steps were run side by side with real processes. `unexport`, `hold` and `unhold` take the same path.
- Events that end with no quorum leave the drill with no export, and it exits with 1.

### Could a missing cable close that gap?

The only sign left is that the old rack's switch lists its cables, and none leads to the host. Two rules were weighed, and
neither was built.

- *Such a host has no known rack, so it is in every reach.* But a host scrapped since the backup looks just the same, and so
  does one that is switched off. One of those would block every subnet with no registrar in the whole fleet, which is what
  promise 6 forbids.
- *It counts in every rack that reports no cables.* That blocks less, and helps only where the old rack has cables and the
  new one has none. Such a rack can already hide a wholly new host, which nothing names. A scrapped host would still block it.

Neither helps when the old switch is dark too, or has no cables, as in `moved_without_a_trace`. Exports and migrations name
hosts but not racks. So the limit stays; a roster or a registrar closes it.

## The check of 0.1.0

It began with 50 small estates and their expected answers, written from the estate format, the design and the list of
scenarios before any source was read.

### What disagreed

| Estate | What happened | Whose fault | Change |
| --- | --- | --- | --- |
| `moved_and_dark` | **An address was given out twice**, read `absent`, and its scopes were `complete`. Its dark host had changed racks since the backup, and was awaited only in the old one, though the new rack's switch had a cable to it | Store | It counts in both racks |
| `host_only_in_a_backup_vm` | **A VM read `absent`** although the host that the backup put it on had never answered. The backup's list of hosts lacked that host | Store | Such a host is expected |
| `slow_5` | A provision on an agent 5 s slow stayed `uncertain`, and reserved, for ever | Gateway, agent | See below |
| `slow_host_in_reach` | One covered host that answered 12 s late made requests in its subnets fail after 10 s | Store | They wait 18 s for a roll call |
| `high_epoch_with_everyone_dark` | With the backup's epoch ahead of the clock and no agent connected, the new generation was the backup's plus one, and every agent declined it | Client | In that case it adds a million |
| `named_by_a_cable` | The drill failed a right refusal: the checker took a cable for proof of a host's rack | Checker | A cable need not narrow a reach |
| `every_disk_rolled_back` | The drill failed a store that rightly stopped | Checker | Nothing is owed after three bad disks in a row, until `epoch advance` |
| `rack_of_the_backup_is_gone` | The drill failed a store that waited for a rack in reach with no agent | Checker | Either answer is allowed |
| `the_map_changes` | The checker missed subnets, cables and capacities that events change | Checker | It follows them |
| Three replicas killed, one back empty | The store waits for an operator, and the drill exits with 1 | The estate: a cold start needs three disks of three | Replaced by one in which a replica stays up |
| `three_replicas`, `untidy_rows` | A read overtook a provision still under way; an epoch of 2**62 is refused by name; a repeated row was counted twice | The estates | Corrected |

The checker's changes make it demand less only in those situations. Its tests of spoiled outputs pass unchanged.

**The lease of a slow agent.** A lease runs from the agent's own stamp, so a stamp that takes 5 s to arrive buys nothing.
The first fix let the gateway extend its best stamp by 95% of the time since. An existing test failed, and rightly: an
agent that could not be heard at all kept its lease. Now the estimate advances only when a stamp arrives. That lasts
about 90 s. A link that is that slow for longer, or from its start, makes the agent refuse the order for good.

### Defaults

| Caveat | Finding |
| --- | --- |
| The health port asks for no certificate | It served the fleet's figures on the replica's public address. **Changed:** `init` puts it on loopback |
| A join token names any host unless told otherwise | Kept. Hosts newer than the backup need that, and it lasts an hour |
| `registrar`, `unlisted_addresses`, capacity, `override`, `approve`, replacing an export | The default is the safe side |
| A recovered OpenStack port gets the default security group | Kept. It may also admit traffic from its project that the lost group did not |
| nova undefines a domain during a hard reboot | **Open.** The procedure holds nova first, but neither `absent` nor the repair checks that this was done. From reading; not reproduced |

### Review of earlier corrections

| Correction | Finding |
| --- | --- |
| Checker: only the estate makes a subnet doubtful; volumes attached twice; malformed requests; clones | Right by the documents, and no less strict |
| Checker: a host that only a witness names is in every reach | Right, and stricter on grants. Its exception for cables was wrong, as above |
| Chaos: an old disk in place of an empty one at a cold start of three | Right. Played by hand, the empty disk makes the store wait and say for what. Chaos still empties disks in its other episodes |
| Chaos seeds 10 to 29 run with the replicas' folders in memory | An easier test than the one that failed. The runs below are on disk, but met no long stall, and the drill still has no such fault |
| Simulation 1, 2, 4 and 5 | Right. Number 2 skips only states that no read can see. Number 4 was judged from its description |
| Simulation 3 | Wider than its limit: once anything was trimmed, every deleted VM that read `moving` was excused. **Narrowed** to those whose deletion the ledger no longer holds. `medium` seeds 920,000 to 921,199 then passed on d8a4acb |
| Checker, 28edb4a: with no list of hosts and no cables, a rack need not open | Matches the store's new rule, which is stricter than the design's. Other estates are judged as before |

### Results

On one shared 32-core machine, two drills at a time, with the replicas' folders on disk. A commit means a clean export
of it. No chaos seed had been used before, and none was run twice.

| `--chaos` | Replicas | Commit | Replicas killed | Created | Refused | Checker and audit |
| --- | --- | --- | --- | --- | --- | --- |
| 88301 | 3 | ae022c9 | 3 | 351 | 549 | All kept |
| 88302 | 5 | ae022c9 | 13 | 494 | 406 | All kept |
| 88303 | 3 | ae022c9 | 2 | 454 | 446 | All kept |
| 88304 | 5 | ae022c9 | 3 | 491 | 409 | All kept |
| 88305 | 3 | ae022c9 | 10 | 414 | 486 | All kept |
| 88306 | 5 | ae022c9 | 11 | 549 | 351 | All kept |
| 88307 | 3 | ae022c9 | 6 | 495 | 405 | All kept |
| 88308 | 5 | ae022c9 | 4 | 482 | 418 | All kept |
| 88309 | 3 | a581294 | 8 | 443 | 457 | All kept |
| 88310 | 5 | a581294 | 9 | 531 | 369 | All kept |

No provision ended `uncertain`. In the first eight runs all 81,576 reads were answered, and none of the 3,452 reads and
grants sent while a majority was dead was answered before it returned. The last two followed one further change to the store.

| Other runs | Commit | Result |
| --- | --- | --- |
| 63 of the estates | a581294 | All pass |
| The other 17, among the longest | d8a4acb | All pass. There was no time to repeat them on a581294 |
| 16 estates, two at a time on 2 cores | 1afeac3 | All pass |
| 46 drawn estates: seeds 1 to 45, and 47 | The working tree, after 1afeac3 | All pass |
| `--chaos 7101`, three replicas, to try the audit | The working tree, before 1afeac3 | All kept |

### After the last fix

On dc61d5b, `drill --chaos 690759` with three replicas and `--chaos 687657` with five kept all 20 verdicts and the 12 further
checks. Neither seed drew a paused or cut-off replica. Making the lab's neutron serve one request at a time was judged a fair
workaround, but less strict than before; `docs/openstack.md` says so.
