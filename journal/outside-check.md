# Checking the whole from outside

**Problem.** The store, the drill, its generator and its checker grew up together, so they can share a blind spot. This
check was made by a model that had written none of them. It wrote 50 small estates and their expected answers from the
estate format, the design and the list of scenarios before reading any source, and more afterwards. The 80 are in
`tests/outsider/`, which imports nothing of Rollcall. It also made the fixes below, so those have had no outside review.

    pytest tests/outsider                                # Ten estates
    ROLLCALL_ALL_ESTATES=1 pytest tests/outsider         # All 80
    python -m tests.outsider.drawn 1 50 DIR              # Small estates drawn from seeds
    python -m tests.outsider.audit OUT/estate OUT 3      # Twelve further checks of a chaos drill

## What disagreed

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

## Defaults

| Caveat | Finding |
| --- | --- |
| The health port asks for no certificate | It served the fleet's figures on the replica's public address. **Changed:** `init` puts it on loopback |
| A join token names any host unless told otherwise | Kept. Hosts newer than the backup need that, and it lasts an hour |
| `registrar`, `unlisted_addresses`, capacity, `override`, `approve`, replacing an export | The default is the safe side |
| A recovered OpenStack port gets the default security group | Kept. It may also admit traffic from its project that the lost group did not |
| nova undefines a domain during a hard reboot | **Open.** The procedure holds nova first, but neither `absent` nor the repair checks that this was done. From reading; not reproduced |

## Review of earlier corrections

| Correction | Finding |
| --- | --- |
| Checker: only the estate makes a subnet doubtful; volumes attached twice; malformed requests; clones | Right by the documents, and no less strict |
| Checker: a host that only a witness names is in every reach | Right, and stricter on grants. Its exception for cables was wrong, as above |
| Chaos: an old disk in place of an empty one at a cold start of three | Right. Played by hand, the empty disk makes the store wait and say for what. Chaos still empties disks in its other episodes |
| Chaos seeds 10 to 29 run with the replicas' folders in memory | An easier test than the one that failed. The runs below are on disk, but met no long stall, and the drill still has no such fault |
| Simulation 1, 2, 4 and 5 | Right. Number 2 skips only states that no read can see. Number 4 was judged from its description |
| Simulation 3 | Wider than its limit: once anything was trimmed, every deleted VM that read `moving` was excused. **Narrowed** to those whose deletion the ledger no longer holds. `medium` seeds 920,000 to 921,199 then passed on d8a4acb |
| Checker, 28edb4a: with no list of hosts and no cables, a rack need not open | Matches the store's new rule, which is stricter than the design's. Other estates are judged as before |

## The promises, and what checks each

From the design, the README and the manual. *Checker* is a verdict of every drill, and *audit* is `audit.py`. Where the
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
| Approvals are exact, fresh and used once; certificates, roles and revocation | `tests/agent`, `tests/faults` |
| Leases, terms, wrong clocks, one-way cuts, power cuts, and full or damaged disks | `tests/sim`, `tests/log` |
| Overload sheds with 429; a second rebuild fences the first | `tests/api`, `tests/scenarios` |
| Files as people save them; exports appear whole or not at all | `tests/backup`, `tests/export` |
| Real machines, legacy daemons and the OpenStack repair | `tests/real` |

## Results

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

## What remains

- A dark host that has changed racks, with no cable to show it, is awaited in its old rack only. An address that it
  holds in the new one can be given out again, unless that subnet has a registrar.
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

## After the last fix

On dc61d5b, `drill --chaos 690759` with three replicas and `--chaos 687657` with five kept all 20 verdicts and the 12 further
checks. Neither seed drew a paused or cut-off replica. Making the lab's neutron serve one request at a time was judged a fair
workaround, but less strict than before; `docs/openstack.md` says so.
