# Are the replaced tests as strict?

An independent reader (a model), who wrote none of them, read each test and checker that changed from 2e9d9d29 to f5c99f60, and six that earlier readers had called weaker than in 0.5.0.
The system passes every check that was added here. No fault was planted to see one fail.

## Weaker, and now made strict

| Test | What passed | What it asks now |
| --- | --- | --- |
| outsider/test_queued_step_outlives_its_proof, test_old_approve_drops_kept, test_replica_clocks_time_plans | Stopping the last copy. A plan now stops before it deletes, and these looked only for the delete | The copy still runs |
| outsider/test_withdrawn_trust | A revoked token's agent in the list of hosts. A host that takes the new key only after `epoch advance` | Neither |
| outsider/test_requests_through_restores | `abandon` for a request from after the agents' kill | Only for earlier ones. It still cannot tell a kill from another cause of one stuck create on each host |
| sim/test_feed | No deletion told under faults | One in `losses` and one in `restores`, which have 18 and 9. The other two have 1 and 2, too few to outlast a change of timing |
| faults/test_pacing | A grant on the roster alone, since it came with the attestation | None until the attestation |
| outsider/test_storm | Any `ignored` | True just if the id's era has ended |
| outsider/test_upgrade | Any `disputed` | The twin's host and name, and nothing else |
| outsider/test_credited_despite_a_volume | `lapsed` or `refused` | `lapsed`, unless the audit log has a refusal from before the power cut. A repeat gets the same, and one VM was made |
| ledger/test_churn, standby/test_ageing | Any growth of the audit log | One record for a provision, decision or night, of at most 200 bytes. The first guess was 150, but a record packed alone has 173 |
| real/machines/test_stop_doubles_an_edited_device | Any failure, in the control too | Two cases stop and start, and the third is refused for its definition |

## As strict

- The stopped twins in the fault tests of a delete, and each list of steps that gained a stop. A delete that follows its stop meets each loss only in ledger/test_steps_in_doubt.
- The machines that no longer delete on `stop`, formats/write.py, formats/test_upgrade and ledger/desk.py. The former MACs of ledger/plain.py have a test of their own.
- The drill's data plane. It accepts no further command, but its truth has the copy running between its stop and its delete.
- sim/test_pending_steps, which now refuses more, and the changes in machines/, openstack/, export/ and the labs.
- ledger/test_forgotten_reservations and standby/test_backups_that_pass check the promised result by other means. The loss of all three copies of a reservation no longer has an expected failure.
- ledger/test_grants, and the scripted fault in log/test_simulation. But none of 300 random seeds catches that mutant any more, so they seldom empty a follower under one leader.

## The oracle's report.py excuses too much in three places

It was read and not run, so it is unchanged. Its three newest rows each cover only their own fields.

- Any line under "Kept as in the dump" excuses every stale field of each port, network, subnet, floating IP or snapshot whose id it has, whatever the line speaks of. It needs a pattern for each kind of line.
- Any reason for a lock excuses the VM's state and all its stale fields, such as its host. `locks.unfounded` and the check of hosts bound that after the second repair.
- A field is excused whatever its new value. "Is single-attach" passes a volume that became multi-attach, and "will pass more" any rules at all.

## Arguments that no fix is possible

| Bug | Verdict | Left to try |
| --- | --- | --- |
| [no-record-of-an-id-is-left](bugs/no-record-of-an-id-is-left.md) | The two worlds are equal. But serving such ids is a choice, so this is a cost | Never serve a new id that has no era, and grant a caller's UUID only once every hypervisor has answered. That breaks 0.5.0's callers |
| [power-cut-undoes-override](bugs/power-cut-undoes-override.md) | Sound for the log: those voters hear just what they would after a power cut | None |
| [flight-outlasts-its-hold](bugs/flight-outlasts-its-hold.md) | Sound only where a departure names neither an id nor a destination | Keep the destination, as it says. Doubting every such deletion costs an `abandon` each, and does not refuse everything |
| [match-all-joins-a-newer-vm](bugs/match-all-joins-a-newer-vm.md) | The two worlds are equal, but the default guesses, and gives a VM to another owner | Leave pairs that share only a MAC out of `--all`, until the operator says that the cloud never reuses one |
| [early-deletion-loses-its-cause](bugs/early-deletion-loses-its-cause.md) | Sound within `gap_s`, and it errs safely | None that needs no word on how long a flight takes |
| [unheard-revocation](bugs/unheard-revocation.md) | Sound for a machine that meets only the thief. Expiry would only bound it | Gateways and clients could follow the root's word on a new key, as agents do |
| [step-removes-the-last-copy](bugs/step-removes-the-last-copy.md) | Sound: no proof closes the window | The harm could be undone: call the kept side after the step, and if it has gone, say so and define the copy again |
| [outages-of-the-store](bugs/outages-of-the-store.md) | The six waits are no bugs, though the last is a choice. "Not reproduced" shows little, with a nearly empty store and no load | Repeat both under load, and run the four that were not tried |

## A later reading, from adcd19ab to d195f94d

Another independent reader (a model) read each change that removed or altered a line of an existing test or checker. The oracle was read and not run, so its three excuses above stay.

| Change | Verdict |
| --- | --- |
| The oracle compares a VM's groups by id | Stricter |
| It excuses a port that "seems to have left" a VM | As strict. Only that port's part of three fields, only if the port has left indeed, and only if the lock names it |
| It passes over a watchdog's own bridge, a limit for a port that no switch has, and OVN's `up` for a port with no guest | As strict. The bridge must hold nothing else, and a missing port is still a difference |
| It accepts an unknown power state of a VM that is locked as unconfirmed | As strict. Only that value, and only if the record is on another host |
| It expects `SHUTOFF` after a reset of a VM that was not running | As strict |
| It accepts a lost subnet that the report names as "not added". In openstack/test_northbound, that replaces an expected failure which asked for the subnet | **Weaker.** The subnet is named and its range withheld, but [nothing can restore it](bugs/unused-newer-subnet-stops-verify.md). A port that used it would still differ |
| The drill's checker, ledger/test_cables and outsider/cabling let a host that has left its rack hold up every rack | As strict, for a new rule: a `complete` rack is now the breach. It costs doubt |
| sim/needless leaves out requests beside a forgetful host, and sim/doubts abandons such a host before the last request | **Weaker,** for a fix that makes that doubt right. The faults decide which requests, so no rule can hide more there. It is [30 of 142](weakened-checks.md). The `abandon` is wider than its ground: any host that the queue names and that ever lost a disk, after any cold start |
| `match --all` needs `--never-reused` in the tests of likenesses | As strict. Each also checks that it joins nothing without |
| outsider/test_retired_witnesses_vouch, test_silent_host_vouches_for_an_attestation and sim/test_inquiry expect the first request to be refused, and the second granted | As strict. Each fixes both outcomes. The first request's refusal is a cost |
| ledger/test_moves | As strict. One story has moved to another table, and one lost its destination, with which ledger/test_long_flights has it |
| openstack/test_holds_set_again dates a newer lock by nova's record of actions | As strict where the dump has that record. The old case, with none, is no longer tested |
| real/machines/test_verify_both_ways, machines/test_known_gaps, standby/, client/, agent/test_succession, and the other expected failures that became tests | As strict or stricter |

## A third reading, from ab3dd61f to 9b1528d9

An independent reader (a model) read each change by others that removed or altered a line of an existing test. Of those it ran only ledger/test_likeness. Another reader (a model) read this one's changes to the oracle and the watch.

| Change | Verdict |
| --- | --- |
| ledger/test_likeness expects no entry for a key with neither a shown row nor a backup's | **Wider than its ground,** which is a volume with two ids. It now holds only for volumes and attachments, and passes |
| The watch passes a lost rule for a vacant address | **Too wide.** A silent host's guest has an address that no agent reports. No host may be silent now |
| real/cloud/test_live_hand_back takes `stopped -> paused` as well as `running` | As strict. It is the same VM, the host must still be left held, and the guest must be there |
| real/machines/test_openstacks_word blanks `last_seen_up` before it compares | As strict. The command now means to write that, another test says for which hosts, and nova's instances are compared as well |
| maps/test_applying applies a script under forced row security, where it had to stop | Stricter. The hidden row must be locked, and the table must stay forced |
| maps/test_second_loss has lost "only earlier incidents count" | As strict for the new rule. Each export must leap further, and the furthest leap is still kept. Losing both the store and the file is a new expected failure |
| machines/test_workers and test_what_an_agent_has_not_seen replace three expected failures | Stricter, but the restarted agent now has its predecessor's folder. One that lost it takes no hold back, and no test says so. Two narrower expected failures remain |
| work/test_gate | Stricter: 2 lines a host for a provision instead of 10, and 7 in a shape that was expected to fail |
| outsider/test_suspended_leader_reads_live, standby/test_lost_columns, maps/test_differs, handback/test_control_plane | As strict or stricter. They gain cases, and the old ones stand |
| agent/test_dialling, ledger/test_cursors and test_invariants, and the labs' helpers | They only follow new interfaces |

## With the gate, the guard and the bundled Python

An independent tester (a model) read these changes, and ran those of the random groups.

| Change | Verdict |
| --- | --- |
| openstack/test_random_groups lets an isolated port lose what tenants revoked | Looser, and the old test was wrong. The excuse was wider than it needed to be, and is now the reader's narrower one. Its seeds were a passing set, so a failing one is now an expected failure |
| real/cloud/test_sql looks only for the segments' tables after a second repair | Looser than it needed to be. It now allows only the one table that must stay |
| real/cloud/planted_harms expects a deletion to wait, where the lock refused it | As strict. It evacuated only a VM with no task, which hid a harm |
| openstack/test_values_that_act has lost keystone's expected failure | Its inputs could not show a revocation. Without binary logs the harm remains, and the README says so |
| cli/test_bundle allows 60 MB, where it allowed 30 | Looser, for the bundled Python. It is no fault test |
| ledger/test_narrow_doubts gives its hypervisors a `gap_s`, and expects a grant with none | Stricter. With no gap no VM is between hosts, so the old expected failures were wrong |
| sim/test_no_action_is_forgotten excuses `reboot` | As strict for every old action. Nothing there crosses a reboot with a restore |
| handback/test_causes, ledger/test_owners, maps/test_second_loss, machines/test_easily_misread | Stricter |
| machines/test_what_an_agent_has_not_seen, real/machines/test_restore, openstack/test_understood | As strict |

## With warrants and stamps

An independent tester (a model) read these changes.

| Change | Verdict |
| --- | --- |
| handback/test_host_left_for_later has lost its expected failure, and its simulated agents obey warrants | As strict, with the same body. Those agents refuse none, so agent/test_warrants has the real one |
| handback/test_command signs its release with the stamp | As strict. A new test shows that the command signs it so |
| real/cloud/planted_harms plants an evacuation in two statements | As strict, with the same record. The old test was wrong: the hand-back's own trigger refused its one statement |
| real/cloud/test_parked_start asks for the decoys by their group | Stricter. The release's stamp would have passed for one |

## The oracle, and revocations between two repairs

A second reader (a model) read these changes, and ran none.

| Change | Verdict |
| --- | --- |
| The oracle does not start a VM that the repair has locked as half deleted | **Weaker** at first, since it took the lock's word, and a false lock would have passed. It now sees for itself that no host has the folder and that no guest ran, as the reader asked. As strict so, but no seed has reached it |
| openstack/test_random_groups makes the tenants' calls on the lost database, in place of the check whose expected failure was seed 9234 | That failure was false: the tenant had admitted the traffic again. Stricter for newer ports and for losses. At first it also excused whatever the first repair's database passed, which the reader called **weaker**. That excuse is gone |
| The same file takes a port for unseen only if the dump has it on the dark host | Stricter. Not read again |
| The oracle dumps again until the floating IPs are the same before and after | Stricter |
| It lets the port of a VM whose attachment was cut short pass what its flows passed | As for every other running port |
| It takes a port for a dark host's by the lost records, and not by the repaired ones | Stricter for a port that the repair wrongly puts there. It newly exempts one that had moved there, until the second repair |

## The simulator's operator and a forgetful host

It used to vouch for such a host only once every reading was right. It now passes over one reading beforehand: `unknown` for the VM of an open request of an ended era, which a forgotten create may yet make.
A second reader (a model) found it as strict. To expect `absent` there was wrong, and the final check is unchanged.

## A host that returns while the database is restored

The expected failure in handback/test_host_left_for_later began with daemons that were held by no plan, so nothing was signed, and no sound fix could pass it.
It now first holds them by a plan. Its assertion is unchanged, and it fails if the plan's warrants are left out.

An independent tester (a model) read that change, and found it as strict. So it found two others: tests of clouds with no daemons now turn off the new check for an unknown one, which has its own test, and `recover`'s tests no longer answer a question about a seal that could only fail.

## The formats of 0.7.0

An independent reader (a model) read two changed checks, and found both as strict as before, with a remark on each.

| Change | Remark |
| --- | --- |
| The comparison with a release's fields maps the renamed ones to their new names | No test pinned every encoded name, so two `name=` could be removed unnoticed. formats/test_encoded_names now does |
| formats/test_killed awaits no migration of 0.7.0's files | The exemption went by `__version__`, so a new format under the same version would have kept it. It now goes by the entries' format |

## The labs' dark hosts

test_dark_host and test_dark_restart show that the repair alone protects a returning host whose daemons run free. Once a hold's plan had warrants, both timed out: Rollcall had frozen the neutron agent whose log they await.
Beside a silent host, the labs' operator now names the hosts to hold, which signs no warrant. So those daemons run free as they did before, and no assertion or wait has changed.
