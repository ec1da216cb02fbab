# Checking the whole from outside

**Problem.** The store, the drill, its generator and its checker grew up together, so they can share a blind spot. So
each release was checked by a model that had written none of them, in `tests/outsider/`. Of Rollcall it imports only
the drill's allocator of ports, and the documented client in one test. The first checks also made their own fixes. The
second check of 0.4.0 made none.

A drill approves no plan, asks for no diff, runs one version, and hits a replica's log and store only together. So `cloud.py`
also sets up real replicas and agents as the manual says, with machines that are JSON files and note every action.

    pytest tests/outsider                                # The quick ones
    ROLLCALL_ALL_ESTATES=1 pytest tests/outsider         # All. ROLLCALL_STORMS=FIRST:COUNT chooses the storms' seeds
    python -m tests.outsider.drawn 1 50 DIR              # Small estates from seeds; also recabled, retired, decided, journeys
    python -m tests.outsider.midstorm OUT/estate 1 3 2   # Adds faults to the first seconds of a generated estate
    python -m tests.outsider.audit OUT/estate OUT 3      # Twelve further checks of a drill

OLD is a checkout of ca76219 (0.1.0), or of a77cfeb (0.2.0) after `python hatch_build.py`.

## The second check of 0.4.0

Another model listed the promises afresh from the design and the manual. It read none of the source but two changes to the
drill's checker, which it was asked to review. It found these gaps in the earlier check, and filled them:

| Gap | Added |
| --- | --- |
| Each estate told one or two stories, chosen by someone who knew the rules | `journeys.py` draws 150 lives for each seed, under faults of agents, witnesses and replicas. Then it releases everything, and asks for each VM's address and volume. It judges by where the VM really was |
| No two callers raced for one request id or VM id, and no record came from the Python client | `test_contest`: ten callers, while replicas are paused, cut off, given old and empty disks, all killed, or lose their API processes |
| Nothing changed between an approval and `apply` on the side that was to stay | `test_stale_plans` |
| Conflicts are now judged only when something needs them | `test_fresh_conflicts`: 15,000 in one report, asked about at once in three ways |
| Agents and clients now refuse a revoked replica | `test_revoked_replica` |

Blocks that a bare majority holds, dying API processes and crashes during a migration were already covered.

### What it found

All three came from `journeys.py`, and the drill's own checker passed some of the runs that showed them. `lookalikes.py` has the
first two with no fault at all. Their owners fixed each, and the same seeds then passed.

| Seeds | What happened | Fixed in |
| --- | --- | --- |
| 1, 2, 3, 5, 10 | **An address was given out twice.** A stopped VM moved with no id, its source dropped the definition that it had kept, and the VM moved on. That definition counted as an arrival, so the VM read `absent` in flight | 8b5f529 |
| 5, 6, 7, 10 | **An address was given out twice.** A VM left with no cause, and a forgotten copy with no port made it read `live`. So its port read `absent` although its binding or export stood | 8b5f529, b1e1fa0 |
| 12, 16, 28, 32 | **Reads went back.** Once history was trimmed, a deleted VM showed the host that the backup gave it | 6475e40 |
| 13, 22, 25, 31 | The checker failed right readings of `moving`: one for 0.1 s after a healed host told of a copy's end | The checker |

The new judge was wrong three times. It compared a VM's host with its port's, which are two resources. It owed `absent` to a
stopped VM that had moved with no id, which rule 4 does not. And `test_contest` forbade two request ids one VM, which the design
allows for equal terms: it now checks that the VM is what each had asked for.

It draws only lives that reports can tell from a deletion. So it says nothing of the cases in
[What passes for a deletion](../docs/evidence.md#4-a-host-keeps-reporting-what-left-it), of shared volumes, or of VMs newer than the backup.

### Review of changed tests

| Change | Finding |
| --- | --- |
| Our tests of large hosts allow a scan 60 s, not 5, and a replay 240 s, not 60 | No promise bounds either. `benchmarks.large_hosts` runs the same tests with the old limits. The simulator's author checked it: as strict only if that benchmark is run and reported |
| `cloud.py` takes its ports from the drill's allocator | Its own range held the default ports, 7400 and up |
| `test_failed_judging` injects its fault in two places | As strict |
| `test_heartbeats`, `test_door` | Looser by one tick, and by the 5 s for which a silent connection is now kept. Neither bounds a promise |
| `test_moves`, `test_likeness`, `test_second_thoughts`; `test_runs`, `test_churn`, `test_model` | Stricter; as strict |
| The mutation "absence needs a call after a retirement" removes two guards | **Weaker:** it no longer shows that the first is tested. Its owner was told |
| The checker allows more readings of `unknown` where a copy is involved, and after a heal | Each follows the manual, allows no `absent` or grant, and has its nearest cases that are still caught. One was narrowed first |
| The simulator's new grounds for `abandon`, its repeated override, and its excuses for a twin | Each follows a documented rule |
| The simulator audits the ledger's rows, and `explain` for one name in each state | A little weaker for `explain` |
| `test_failover`, `test_commands`, `test_backwards`, `test_unseen` | As strict |
| `test_fuzz_ledger`'s report of many subnets | The same bound on memory. It no longer checks the tally of claims by subnet |
| The checker judges in forked slices | As strict. Changes to the drill's monitor were not read |
| The simulator judges the store's leftover orders on arrival, and orders slipped past the store by their approval alone | Stricter for the store. Guard 3 promises no more for the others |
| The simulator excuses a VM that passes for deleted, and may abandon a living VM's lost device; `test_model` allows `unknown` after an unseen stop | Looser, each on a ground that the manual states. The first was narrowed to deletions that the store has heard of |
| `test_scratch`, a later change to `test_unseen`, and the simulator's excuse for a falsely added subnet | No objection, but judged only from their authors' descriptions |

### Results before the last fixes

The machine was shared, at a load of 60 to 600. Each run was made once.

| Run | Commit | Result |
| --- | --- | --- |
| The hour of churn | 075d6c2 | **Fails:** [7 stale reads](memory-under-churn.md#two-hours-on-040) |
| `old-disk` at Larkspur's size, seed 673498 | 264b45b | **Fails:** one read was `unknown` 11 s after the quorum was back. Agents kept giving up their new connections to starved gateways. Another benchmark ran beside it |
| `tests/outsider`, without the model of `test_bulk` | 264b45b | 220 pass |
| `journeys` 11 to 34 | 9277d50 | 16 pass, and 8 fail as above |
| `journeys` 12, 16, 28, 32, 36, 40; then 5, 10 and 41 to 56 with stale backups | a831ad5 and after | All pass |
| `drawn`, `recabled`, `retired`, `decided`, six each from 7100000 | After a831ad5 | All pass |

### Results on 3272d2a

The source was frozen there, and each run was made once. **It changed again afterwards** (88c5c10, b2c2733, c77e039, 7c7dd7a, b16a53c
and 88eab46), and only the last row is of a later commit. The machine's load was 55 to 320.

| Run | Cores | Result |
| --- | --- | --- |
| `tests/outsider`, whole, eight at a time, storms from 7200001 | 24 | 231 pass. The 15 storms recorded 61,778 reads, 785 VMs created, 3,128 refusals and 1,361 provisions with no answer |
| [The six schedules](faults-in-namespaces.md#on-040) at Larkspur's size | 24 | Five keep everything. **`partitions` fails,** with no wrong answer |
| [The hour of churn](memory-under-churn.md#two-hours-on-040) | 6 | No wrong answer in 198,000 reads |
| `make test` from a fresh clone | 2 | **3 fail,** 3,659 pass and 108 are skipped, in 48 minutes |
| `benchmarks.large_hosts`, on 7c7dd7a | 2 | All 7 pass within the 5 s and 60 s |

One of the three failures was the store's: a forked child closed a pipe that pyarrow held, and aborted (`test_cursors`). Two tests
of the client counted calls too early or too exactly. 88eab46 changes all three, and this check did not run them again. `test_failover` is as
strict. `test_rebuild` now allows an identical order to be repeated, and still needs exactly two different ones.

On the way, `tests/outsider` without `test_journeys` passed on e755e34 (229 tests). The new process tests and `test_journeys` pass on
two cores, where `test_contest` takes 214 s.

## What the first check of 0.4.0 found

This round rebuilt the data path and added seven rules of evidence. So the check gained `test_bare_majority`, `test_early_order`,
`test_many_at_once`, the ten estates of `evidence.py`, storms in which single processes fail, and more crashes during a migration.
Nothing was given out twice, lost or changed without an approval. One answer was wrong.

| Case | What happened | Change |
| --- | --- | --- |
| `rule_3_one_address_is_asked_for_under_two_subnets…` | **The export and lists showed an address in use as `reserved`**, under the id of an overlapping subnet whose registrar had bound it. A refusal said the same. Point reads were right | They show it once, under its holder's id. The same goes for a backup's row under a subnet's old id |
| `old-disk` in namespaces | **`AsyncClient` answered almost nothing for a minute after the store was back**: 8,035 of 13,596 reads got no answer. We read it so: calls piled up in a cold start, each kept asking all five replicas, and the starved client finished no handshake in time | While eight calls of a kind have failed everywhere, the others sleep |
| Reading the changed tests | The move to aiohttp had lost "no call waits for a handshake while a connection is free", and its test | A connector hands a request the first free connection. It uses aiohttp's private `_get`. The test is back. Its gain was not measured |
| `test_partitions`, a storm, and two schedules | Tracebacks from uvloop in logs: a handshake that failed after its dial was given up, and hang-ups in the drill's senders | Both are filtered as routine |

The checker accepted only a second `live` or `unknown` row for the first case, which "exactly once" and `complete` forbid. It now
lets the holder's row stand for the other id, and `test_check_rules` has the nearest cases that it must still catch.

### Review of changed tests

| Change | Finding |
| --- | --- |
| The log's simulator stopped checking each stream's order once two pauses overlapped | **Weaker.** Mended: a paused machine keeps its messages in order, and the check stays on |
| The lobby's tests, `test_express`, `test_node`, and the gateway's tests of pacing by renewals and of loading stores | They went with their features. `test_processes` now hangs a store, log or front from its start, and `test_stalled_disks` covers `test_node`'s case |
| `test_pace` allows 50 waiting entries, not 14. `test_spread` allows 0.8 s, not 0.6 s | Looser, each with a constant of the design that changed. Neither bounds a promise |
| `test_churn` lets `spent_ids` grow | It goes with a documented six bytes for each id, and is bounded by that |
| The simulation's new excuses | None covers a wrong answer beyond the manual's limits. `_has_trace` was wider than it need be, and has been narrowed |
| `harm.py`, `typed.py`, `_check_order`, `test_late_news`, `test_failed_judging`, the fuzzers, `test_unseen` | As strict, or stricter |
| `attest_and_seal` | Outdated: a readmitted host must report before the seal counts again. It now expects that refusal, and then the grant |
| The storm's judge | Wrong: it expected traces of VMs that one test never deletes |
| An upgrade in mid-rebuild | A large backup has a new id, so the test follows the changelog and leaves `--backup` out once the store has it whole |
| `cloud.py` | Two clouds could draw the same ports, which failed at least one test. Each now holds a socket as its claim |

### Results of 0.4.0

The machine's 32 cores were shared, at a load of 140 to 390. At that load a Python process took up to a minute to start.

| `tests/outsider`, whole, on b2150e0 with storms from 6100000 | Reads answered | Created | Refused | Uncertain | No answer |
| --- | --- | --- | --- | --- | --- |
| 214 pass, **6 fail**. The 13 storms that passed recorded | 21,929 | 516 | 2,245 | 66 | 1,211 |

None of the six was a wrong answer. The last column is of one further run, on 26e860e.

| Failed | Cause | Afterwards |
| --- | --- | --- |
| `test_partitions`, three replicas | The traceback of a dial that was given up | Passes since the filter |
| Single processes, storm 6100009 | The same traceback. Another cloud had drawn its ports. Its answers were judged right | Not run again |
| An upgrade in mid-rebuild | The test, as first mended: it interrupted `rebuild` during Python's imports | Passes since it waits for the command |
| `test_bulk`, the model | **A restarted replica was not ready within 60 s.** It was still replaying churn, in steps that got a quarter of a core | **Not fixed**, and not run again |
| A folder of 0.1.0 | 0.1.0 itself did not answer while the test was set up | Passes, with nothing changed |
| A released agent is refused | One read got `no-quorum` | Passes, with nothing changed |

`test_bare_majority` printed that every report "on its way" had been saved before the blow, so it showed too little. It now pauses
the last holder as well. Its first run then failed by expecting an unsaved report before the restarted agent had sent it. It now
waits for that, and checks earlier reports while the agent is dead. It passed twice, with 2 of 24 reports saved before the blow.
A blow within the few milliseconds of spreading is left to `tests/log`.

The schedules ran at a quarter of Larkspur. No run sent a saved row again or lost an acknowledged write.

| Schedule | b2150e0, before the client's fix | 4255a5e, same seed |
| --- | --- | --- |
| `partitions` 257301 | **Fails**: one read of 13,596 was `unknown` although decidable. The agents' process stood still for about 4 s under the zombie's commands, which probably made a host silent. Not proven | No result |
| `replacement` 821685 | All kept | Not run |
| `old-disk` 613687 | **Fails**: the client, as above, with tracebacks. The old disk's replica also took 10 s to start, so `status` did not name it in time | All kept. 1,967 reads got no answer |
| `dark-racks` 205469 | All kept | No result, with seed 634113 |
| `power` 576922 | **Fails** on tracebacks alone | All kept. 145 reads got no answer |
| `slow-disks` 965463 | All kept. 1,273 reads got no answer | Not run |

"No result" means that agents' processes started too late for the order, and the harness stopped. On 6ab0311 `old-disk` and `power`
stopped likewise, with a replica that had not started after 15 s, and two more runs were broken off.

Once the machine was quieter, `partitions` (seed 646142) and `dark-racks` (642902) ran once on 84b03c5's source, and kept every
promise. Those are new seeds, so they do not explain the failure above.

**Left undone.** No schedule ran at Larkspur's size. The whole check was not
repeated after the last fixes, and `drawn`, `recabled`, `retired`, `decided`, `midstorm` and the hour of churn were not part of it. An
earlier run of the suite failed three tests whose logs were lost: a cluster that never became ready, a traceback in an upgrade, and
an export test in which provisioning stopped after a replica was killed. The first two fit the causes above. **The third has no known cause**,
and passed twice here.

## What the check of 0.3.0 found

| Case | What happened | Whose fault | Change |
| --- | --- | --- | --- |
| `released_while_an_unbound_address_moves` | **An address was given out twice.** It was unbound while in use, and moved with no cause to a slow host. It read `unknown`, but `release --all` took the registrar's word | Store; 0.1.0 and 0.2.0 do the same | A bulk release needs the answers of the reachable hosts in reach, as a read does. The first rules stay |
| A retired host's rows are left in `live/` | The drill failed a surviving copy that read `live`, and a `complete` cloud | Checker, and `estate.py` | They are no rivals until the host reports again. The store must now also drop them |
| `midstorm` 3100503 | The drill failed four reads of `unreachable` in the 20 ms after an `epoch advance` | Checker | No agent is surely reachable for 10 s after one. An answer is still owed |
| `decided` 3110000, 3110002, 3110005 and 3110015 | The drill failed a retired host that came back and sent its rows, and two reads of `unconfirmed` before it had | Checker | Its rows may be sent once more for each retirement |

The first came from reading the fix that makes a *read* wait for the reach. A release waits for a roll call that is due, which
hides the fault unless the move comes during that wait.

On retired rows, the estate format says that `live` means that reachable agents report it and all *reports* agree. `live/` is
what a machine holds, not what the store has to believe, and the operator's word that a host is gone is believed. If such a copy
stayed a rival, no VM that was evacuated from a lost host could ever be `live`. An attested host's rows do stay rivals.

Each excuse of the checker is in `tests/estate/test_check_knowledge.py`, beside the nearest cases that it must still catch. The
failed drills were judged again from their records, not played again.

### Review of the last changes

| Change | Finding |
| --- | --- |
| `act_timeout_s` | Right. The harness of `test_restarts` gives it the value that limited an act before, so it is as strict. `test_slow_acts` has creates of 8 and 40 s, alone and under three faults; its plain case fails with a limit of 5 s |
| The registrar's word after a departure | Right for reads, but it left releases out, as above. A `reserved` address now reads `unconfirmed` again while a host that has come back has yet to answer: for 1 s with a host that is 1 s slow |
| Versions alone tell a repeat; a rolled-back store is told what came and went | No fault found, and their tests only add cases. With agents and gateways of both releases, no repeat left a deleted VM `moving`. Through an older agent or gateway a second departure in a new session read `absent`, as the manual says |
| `midstorm` had stopped sealing | A smaller workload, since the drill failed a rightly refused command. It seals again: the checker allows a `seal` to be refused before `settled_s`, and no longer lets a refused command excuse anything |

### Results

On 12 cores of a shared 32-core machine, often at a load over 100, with the replicas' folders on disk. A commit is a clean export
of it. Half of the small chaos and mid-storm drills have five replicas, and each is judged by the checker and the audit.

| Run | 2b02d23, seeds from 3,100,000 | c5bf306, with the fixes, seeds from 3,500,000 |
| --- | --- | --- |
| `tests/outsider` without a release | 144 pass | 154 pass, **5 fail** |
| From 0.2.0 | 18 pass | 26 pass |
| From 0.1.0 | 18 pass | 25 pass, **1 fails** |
| `--chaos`, 4 seeds | All kept | All kept |
| `midstorm`, 4 seeds | **One fails**, as above | All kept |
| `drawn`, `recabled`, `retired`, `decided` | 15, 25, 12 and 0: all pass | 15, 20, 12 and 10: all pass |

None of the six failures was a wrong answer. Four came from the new `test_slow_acts`: an agent waits for any action under its
host name on the machine, so its host `a` blinded those of other tests. It now has names of its own. In two tests of `test_bulk`
a scan of a large host took over 5 s, the host went blind, and its rows rightly read `unknown`. Those tests are unchanged. On
7cb6715 all six passed in one further run, with `test_bulk` apart from the rest.

| Other runs | Commit | Result |
| --- | --- | --- |
| Larkspur, `--chaos` 3200600 with three replicas and 3300600 with five | 67ff481, 5b9d607 | All kept |
| Larkspur, `midstorm` 3400601: every replica killed 0.8 s after the order | 793689d | All kept. Settled after 7.6 s, with no row sent again |
| 20 storms from 3400000; 15 `drawn`, 20 `recabled` and 10 `decided` | 793689d | All pass |
| 12 `retired` from 3400300 | 793689d | **Six fail** in `estate.py`, on the retired host's rows. Their records pass since its fix |
| 24 `decided` from 3110000 | The working tree, after 67ff481 | **Four fail**, as above |

| Recorded | Reads answered | Created | Refused | Uncertain | Provisions with no answer |
| --- | --- | --- | --- | --- | --- |
| 10 chaos drills | 151,393 | 7,376 | 5,985 | 0 | 0 |
| 9 `midstorm` drills | 29,116 | 771 | 309 | 0 | 0 |
| 44 runs of `test_storm`, whose clients ask one replica once | 330,113 | 1,953 | 8,098 | 6 | 4,258 |

### After the last fixes

Another model, which had written none of the code or the checks, read the last changes and repeated the check.

| Change | Finding |
| --- | --- |
| A client asks another replica after a 500 | **Incomplete.** It counted answers, so one ending store could use up all three while the others were electing, and the call failed with `internal`. It now counts replicas. That fix has a test, but no second reader |
| Rows that follow an empty first scan are reported | No fault found |
| A `seal` may be refused before `settled_s` | As strict as the format, which owes a grant only once settled. Any other failure, and any later refusal, still fails the drill. That a refused command excuses nothing is stricter |
| `estate.py` leaves out a retired host's rows only if it has not been back | Stricter |
| `test_sizing` has other cases | They follow a changed rule, and still reach each of its branches. No other existing test lost a case or an assertion |

The runs are of 0ef37bb, on 24 cores of the same machine, at a load of about 200 for most of the time. Each was made once.

| Run | Seeds | Result |
| --- | --- | --- |
| `tests/outsider` without a release or `test_bulk` | Storms from 4100000 | 151 pass, **2 fail**; 7 need a release |
| `test_bulk` | Fixed | 5 pass, **2 fail** |
| From 0.2.0; from 0.1.0 | From 4100000 | 27 pass; 27 pass |
| `test_storm` | From 4200000 | 21 pass |
| `drawn`, `recabled`, `retired`, `decided` | From 4100100, 4100200, 4100300 and 4100700 | 15, 20, 12 and 10: all pass |
| `--chaos` and `midstorm`, 4 seeds each | From 4100400 and 4100500 | All kept |
| Larkspur, `--chaos` with five replicas, on 10 cores | 4300600 | All kept. Settled after 6.5 s |
| Larkspur, `midstorm`, on 10 cores: every replica killed 1.2 s after the order, for 2.7 s | 4300601 | All kept. Settled after 19.5 s, with no row sent again |

| Recorded | Reads answered | Created | Refused | Uncertain | Provisions with no answer |
| --- | --- | --- | --- | --- | --- |
| 5 chaos drills | 75,419 | 3,223 | 3,433 | 0 | 0 |
| 5 `midstorm` drills | 15,338 | 380 | 220 | 0 | 0 |
| 33 runs of `test_storm` | 350,496 | 1,357 | 4,919 | 17 | 3,059 |

Each failure came from rows that read `unknown`. None of the four tests was changed, or run again on that commit.

| Failed | Cause |
| --- | --- |
| `test_rows_ended_in_bulk_disturb_no_other_host` | **The store.** It stood still for about 15 s after a `retire` of 200,000 rows. Every gateway lost its lease, and other hosts' VMs read `unreachable`. That one entry takes 7 s of CPU in a ledger alone, against a lease of 6 s. On 7cb6715, where the test passed, it takes 6 s. Partly fixed: see below |
| `test_exports_lists_and_diffs_follow_a_model_through_churn_and_restarts` | Two large hosts went blind, since their scans took over 5 s, and a deleted VM read `unknown` |
| `test_spreadsheets`, `test_postgres[script]` | A large host was blind in the same way for one of the two exports that each compares |

Two `midstorm` drills drew a `seal`. Both came before the order was saved, and were refused. So no large fleet was sealed in mid-storm.

### After the fix to `retire`

Since 98dee0a, `retire` judges a row again only if it shares its key with another row, or was in trouble. A model that had not
written the change read it, and found no verdict that it alters under either set of rules. In 4,126 random retirements on a
ledger alone, half under each set, judging all the retired rows again changed nothing. 9,994 of those rows were alone with their key.

**The fix is partial.** Rows that share their key, such as bound addresses, are still judged one by one, and the test that failed
retires none of those. CPU time in a ledger alone, measured once each, against a lease of 6 s:

| `retire` of 200,000 addresses | 0ef37bb | 98dee0a |
| --- | --- | --- |
| With no registrar, as in `test_bulk` | 4.4 s | 0.75 s |
| Bound by a registrar | 7.4 s | **6.0 s** |

The runs are of 98dee0a, on 20 cores, each made once with the tests unchanged. The load was 8 to 37, not 200. So they do not show
that the fix is enough at that load, and nothing was changed for the three tests whose scans took over 5 s.

| Run | Seeds | Result |
| --- | --- | --- |
| `test_bulk` | Fixed | 7 pass |
| `tests/outsider` without a release or `test_bulk` | Storms from 5200000 | 153 pass; 7 need a release |
| `drawn`, `recabled`, `retired`, `decided` | From 5200100, 5200200, 5200300 and 5200700 | 15, 20, 12 and 10: all pass |
| `--chaos`, 4 seeds | From 5200400 | All kept: 59,855 reads, 2,348 created, 2,936 refused |
| `midstorm`, 4 seeds | From 5200500 | All kept: 13,172 reads, 341 created, 139 refused |

The upgrades and Larkspur were not run again.

## The promises, and what checks each

From the design, the README and the manual. *Checker* is a verdict of every drill, *audit* is `audit.py`, and plain names are
estates or their generators. Where the last column names another folder of tests, this check recorded no history for that promise.

| Promise | Checked by |
| --- | --- |
| Nothing live changes without an approval | Checker; audit; every estate |
| An old controller gets nothing done, not even a create, whatever the agent's disk, and each command is logged | Checker; audit; `zombies` |
| What is acknowledged survives a minority's crash, with old or empty disks | Checker; audit; `forgetful_replica` |
| Reads are linearizable at every replica | Checker; audit |
| Without a quorum nothing is answered, and `status` is marked stale | Audit, for a dead majority; `test_partitions`, `test_reads`. No verdict |
| A gateway that is cut off lets its agents go to the others | `test_partitions` |
| A killed or paused gateway costs only time, and a killed, blind or forgetful agent only its own host | Checker; `--chaos`, `midstorm` |
| An override that names every replica loses nothing; after one that does lose, no address is given twice | `test_override` |
| A store that lags makes no other give an old answer | `test_processes` |
| Faults in mid-storm cost only time. A report survives them, shows whole or not at all, and alike on every replica | `test_storm`; `midstorm` |
| A report that was shown outlives its agent, its proposer and the leader, though a bare majority had it. One on its way shows whole or not at all | `test_bare_majority` |
| A front, API, store, log or gateway process that dies or hangs costs only time | `test_processes`, `test_storm` |
| Nothing is proven or given out until the whole backup is saved, and a refused or broken-off backup can be sent again | `test_early_order` |
| A class plan takes only its class, nothing behind a silent host, and no copy that has changed | `test_many_at_once`: eight faults in mid-plan |
| A cursor's pages are of one log position, or it expires | `test_many_at_once` |
| Each of the seven rules of evidence holds while replicas or agents fail | `evidence.py`; `tests/traps` |
| No VM that exists reads `absent`, loses its address or volume, or goes back, whatever its journey | `journeys.py`, `lookalikes.py` |
| A request id has one outcome, and a call that raised `Unavailable` or got 429 has no effect | `test_contest` |
| A plan stops if the side to keep has gone, or a leftover has found its user | `test_stale_plans` |
| No read, list or scope misses a conflict that has just been reported | `test_fresh_conflicts` |
| A revoked replica is refused, and its successor accepted | `test_revoked_replica` |
| A crash during a migration only makes it start over | `test_upgrade` |
| Partitions, packet loss, power loss, slow and old disks lose nothing acknowledged | The six [schedules](faults-in-namespaces.md) |
| Pipelined reads are answered in order, and each is linearizable | `test_storm`, `test_reads` |
| A backup that was only observed leaves no trace; a host that was blind before the order reports | `test_storm`, `test_before_the_order` |
| No resource regresses; the backup only fills in; its unfinished work is dropped | Checker; `stale_backup` |
| Conflicts, moves and what is behind silent or blind agents read `unknown`, and are not handed out | Checker; `conflicts`, `blind` |
| `absent` needs proof; a migrating VM is never absent; half a report proves nothing | Checker; audit; `large_report_broken_off` |
| A retirement ends no migration. It voids the host's rows until the host reports again | Checker; `retired`, `decided`; `retired_with_its_rows_and_back` |
| A second departure is a move, and a repeated one is not | `test_departures` |
| A dark host is awaited wherever the cables allow it to be, and nowhere else | Checker; `test_cabling`; `recabled` |
| A reserved address stays so until released, and a release frees none that reads `unknown` | Checker; `release`, `released_while_an_unbound_address_moves` |
| An address that outlived its binding is awaited from its whole reach | `an_unbound_address_moves_to_a_dark_rack` |
| A `complete` scope has everything once | Checker; every estate that completes |
| No address, volume, VM id or capacity is given twice; a repeat gets the same VM | Checker; audit; `nearly_full` |
| `refused` never makes a VM; `uncertain` keeps its reservation | Checker; audit; `host_dies_during_a_provision` |
| A create that is slow, or outlives its agent, happens once and keeps its address | `test_slow_acts`, `test_processes` |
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
| Rows ended in bulk make no other host unreachable | `test_bulk`: 200,000 by one report, and 200,000 by `retire`. **Not assured** for a `retire` of as many bound addresses, as above |
| A backup arrives whole although a replica is killed or paused during the upload | `test_bulk` |
| An export is of one log position, and appears whole or not at all | `test_bulk`: the reader or the replica is killed in mid-stream |
| Every export format holds the same rows | `test_exports` |
| A point read meets the same roles, revocations, quorum and input checks whatever its headers | `test_reads` |
| A plan's step happens once at most, only as signed, and never after the plan has ended; a failure tells which did | `test_plans`: eight faults in mid-plan |
| A release's data opens whole, its commands still run, and its agents are told to upgrade | `test_upgrade`, `test_departures` |
| What a release granted or decided still holds, also where today's rules would refuse | `test_upgrade` |
| Approvals are exact, fresh and used once; certificates, roles and revocation | `tests/agent`, `tests/faults` |
| Leases, terms, wrong clocks, one-way cuts, power cuts, and full or damaged disks | `tests/sim`, `tests/log` |
| An agent cannot speak for another host, or make the ledger fail; a store whose judging failed answers nothing | `tests/faults` |
| An agent with no memory obeys only a fresh signature; an observer is not obeyed, and proves nothing | `tests/agent`, `tests/ledger` |
| A gateway keeps its agents while its store replays, and sends batches again only if they were lost | `tests/agent` |
| A client passes a hung or failing replica, and says `refused` only if the store did | `tests/client` |
| Only ports that ask for credentials leave loopback | `tests/server` |
| Overload sheds with 429; a second rebuild fences the first | `tests/api`, `tests/scenarios` |
| Files as people save them | `tests/backup` |
| Real machines, legacy daemons and the OpenStack repair | `tests/real` |
| The ledger's bounds, and memory under churn | `tests/ledger` |

## What remained in 0.3.0

[The manual](../docs/promises.md) has today's limits.

- A dark host that has changed racks is missed where [the cables cannot show it](moved-hosts.md#what-remains).
- An address that is unbound and leaves its host with no cause, both within one roll call, passes for deleted. If it has moved to
  a *silent* host, a release frees it. One that was still in use at a roll call after its unbinding is now
  [awaited](claims-and-verdicts.md).
- After any `seal` that succeeds, the checker asks for no proof in any subnet without a registrar, even in one that the seal left
  out. It still fails an address that is given out twice.
- Through an agent, gateway or replica older than 0.3.0, a VM that leaves one host twice can read `absent` in flight.
- This check ran nothing on [separate machines](many-machines.md), above Larkspur's size, or with power cuts, and did not run
  the simulation again.
- `retire` ends all of a host's rows in one entry. Those that share their key, such as bound addresses, are still judged one by
  one, so 200,000 of them can outlast the gateways' leases. It needs to go in steps.
- `test_bulk` and `test_exports` failed on a machine so busy that a scan took over 5 s.
- Only `unbind` steps were run side by side with real processes. `unexport`, `hold` and `unhold` take the same path.
- A replica that is too old for the log or a snapshot answers nothing, but its log can still be elected. Nothing is lost.
- Events that end with no quorum leave the drill with no export, and it exits with 1.

## The check of 0.2.0

The estates of the first check passed unchanged. Four findings came from `cloud.py`, and two from new seeds of the simulation.
The rules for retirements have since been [replaced](claims-and-verdicts.md).

| Case | What happened | Since | Change |
| --- | --- | --- | --- |
| An agent is killed just after a plan's step | **The plan said "Step 46 was not sent", and left it out of those carried out. It had taken effect** | 0.1.0; the list is new | Steps with no outcome are listed as possibly carried out |
| VMs are deleted after their hosts reported them | **`diff` missed 3,846 addresses that were gone.** An ended row that matched the backup passed for an unchanged holder | 0.1.0 | Ended rows are set aside before comparing |
| Only the leader's store process is paused | **Nothing was provisioned, for all the 45 s that it was watched.** The log went on leading, and only its store plans | 0.1.0 | The leader gives way after 10 s. The first VM then came after 11.7 s |
| A client that names one upgraded replica applies a large plan | **The stores of both 0.1.0 replicas stopped.** The client had asked every replica that it knew | New | It counts the replicas that answered against the cluster's size |
| Simulation, `long` 5220202 | **A VM in flight read `absent`.** The host that it had left earlier was retired with its old copy, and that passed for the end of a later migration | The rule is 0.1.0's | A retired row ends only a migration that may have brought it there |
| Simulation, `medium` 6330503 | **The same**, when the retired agent was the former self of the one that reported the migration | The rule is 0.1.0's | Such a row ends none |

The leader's limit is 10 s, not the disk's 5 s, because one large report can hold a healthy store up for seconds. It applies only
while another store proposes entries: an entry that holds up every store would otherwise cause one election after another.

The native merge's hash is home-made, so 13 dense families of 16.7 million keys each were tried (all of 10.0.0.0/8, counted
IPv6 addresses and ids, and pairs). None had a collision.

The checker is lenient on hung disks: a whole hang is an outage if a majority is down for a moment of it, and chaos never mixes a
hang with another replica fault. Five estates with fixed answers cover both.

## The check of 0.1.0

It began with 50 small estates and their expected answers, written from the estate format, the design and the list of
scenarios before any source was read.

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

**The lease of a slow agent.** A lease runs from the agent's own stamp, so a stamp that takes 5 s to arrive buys nothing.
The first fix let the gateway extend its best stamp by 95% of the time since. An existing test failed, and rightly: an
agent that could not be heard at all kept its lease. Now the estimate advances only when a stamp arrives. That lasts
about 90 s. A link that is that slow for longer, or from its start, makes the agent refuse the order for good.

**Defaults.**

| Caveat | Finding |
| --- | --- |
| The health port asks for no certificate | It served the fleet's figures on the replica's public address. **Changed:** `init` puts it on loopback |
| A join token names any host unless told otherwise | Kept. Hosts newer than the backup need that, and it lasts an hour |
| `registrar`, `unlisted_addresses`, capacity, `override`, `approve`, replacing an export | The default is the safe side |
| A recovered OpenStack port gets the default security group | Kept. It may also admit traffic from its project that the lost group did not |
| nova undefines a domain during a hard reboot | From reading; not reproduced. **Changed** since: no VM reads `absent` while an old daemon could act |
