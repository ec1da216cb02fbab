# An oracle for restores and requests

## Problem

The rules for restores, requests, migrations and leases are to be replaced, and nothing could tell whether new ones were right. With seven rules for restores
switched off, 624 seeds of [the simulator](simulation.md) still passed. There were three reasons:

- Only 8 of CI's 224 seeds restored the store, and none twice. No request was repeated afterwards, and no migration was aborted.
- The checks skipped every request from before a restore, and all that was made after the copy.
- They excused a wrong `absent` wherever the fourth rule gives one. So they agreed with today's mistakes, and would go on excusing them under a better rule.

## Options

| Option | Why, or why not |
| --- | --- |
| Narrow the excuses | Each one restates a rule. Nobody sees how often it fires, or notices when it is no longer needed |
| Fail on every breach | Over half of the seeds with restores would fail today, each at its first known issue, and hide whatever came after |
| **Find every breach, and then name its cause** | Chosen. A known cause is recorded and the run goes on. Any other fails it |

## Design

The checks know only the truth, what callers were told, and what the API reads. They call `sim.breach`, which asks `known.py` for a cause.
Only `known.py`, `lookalikes.py` and `grounds.py` restate today's rules. To fix an issue is to delete its lines there, and its entry in `test_known.py`.
`owed.py` keeps the assumptions: the operator's word, clones, and hosts or addresses that nothing names.

| Must hold | Checked as | In |
| --- | --- | --- |
| One request, at most one VM | Across all histories: no second create, no create after a refusal, no refusal after a create, and `created` names the request's own VM | `receipts.py` |
| No request acts outside its era | The create was committed under the `cold` entry that was current when the request was first sent | `receipts.py` |
| Nothing that lives reads `absent` | What *any* history has shown stays owed, wherever it is, and however it left | `answers.py` |
| Nothing rests on an unknown | No address, volume or VM id is in use when it is granted. No VM is `absent`, nor the cloud `complete`, while a known hypervisor is unheard in this era | `promises.py`, `answers.py` |
| `apply` calls no rule | No function of `replica/rules` runs while a log is applied | `test_known.py` |
| No answer is over 10 s old | A caller reads every VM each 0.4 s. What reads `live` was so within 10 s of the question | `answers.py` |

A lucky grant, which rests on an unknown but hits nothing, is not seen. Nor do sources declare a longest gap yet: the simulator's is `pace_s + gap_s`.

| New profile | Story |
| --- | --- |
| `restores` | Two episodes. The store is copied, also in the middle of a create that then fails. VMs are made, moved and deleted, and hosts retired. Agents restart or are wiped, and hosts go dark. Then comes a restore to any earlier copy, or a power cut. The epoch is advanced early, late or never. Rivals ask for the same VM ids, addresses and volumes, every request is repeated, and the power may fail again |
| `aborts` | Many migrations, of which some are aborted. In 3 of 10 seeds the hosts are as under libvirt |
| `stalls` | VMs change just after a scan. Then hosts, gateways, the leader, the disks or the batches stall |
| `interruptions` | Sessions end in the middle of a bind, export or create. Two mutations whose first catch was at seeds 176 and 203 are caught by 7 and 8 of its first 10 |
| `dense` | Most kinds of stale backup at once, with many requests |

    python -m tests.sim.mass mix fresh 20000        # on all cores: breaches by cause, and needless answers
    python -m tests.sim.mass mix fresh 20000 --strict   # a known issue fails it too
    python -m tests.sim.gate                        # pins a seed for each mutation and known issue again

A change to the product shifts every seed's timing. So each part of a `restores` story draws from a stream of its own, and a pinned seed is only where a test
begins to search, over up to 150.

## Baseline

Fresh seeds on 0.4.0's rules for restores, with the fix below. The machine was busy, and a `restores` seed took 2.9 s of CPU.

| Cause | Of 266 `restores` seeds from 923373753137, with 474 restores | Of 328 `mix` seeds from 987934138608, with 163 |
| --- | --- | --- |
| [requests-outlive-their-era](bugs/requests-outlive-their-era.md) | 114 | 77 |
| [evidence-lost](bugs/evidence-lost.md) | 87 | 60 |
| [restore-loses-a-departure](bugs/restore-loses-a-departure.md) | 54 | 13 |
| [address-of-a-lost-flight](bugs/address-of-a-lost-flight.md) | 51 | 12 |
| [refusal-lost-in-a-restore](bugs/refusal-lost-in-a-restore.md) | 49 | 20 |
| [passes-for-a-deletion](bugs/passes-for-a-deletion.md) | 20 | 25 |
| [unnoticed-restore](bugs/unnoticed-restore.md) | 19 | 3 |
| [restore-refuses-made-vm](bugs/restore-refuses-made-vm.md) | 11 | 1 |
| [wiped-host-hides-a-restore](bugs/wiped-host-hides-a-restore.md) | 5 | 3 |
| [vm-made-again-beside-a-registrar](bugs/vm-made-again-beside-a-registrar.md) | 2 | 0 |
| [deleted-after-an-abort](bugs/deleted-after-an-abort.md) | 0 | 1 |
| The three ways in which [a change shows late](bugs/unsaved-change-shows-late.md) | 0 | 1 each |
| No known cause | 1 | 2 |

The last three each came after a VM had been made twice, and were about that VM's address. `known.py` now puts them down to the doubling, and they replay with no other breach.
So expect about one seed in 200 to need a look, until the doubling is gone.

| Needless answers | `restores` | `mix` | Ceiling in CI |
| --- | --- | --- | --- |
| Plain requests that were not granted | 10.4% of 1,676 | 14.0% of 895 | 20% |
| The same, with no host silent | 7.7% | 6.9% | 16% |
| Repeats that were not told of their running VM | 62.7% of 1,165 | 54.4% of 309 | 80% |
| Reads of a VM at rest, or gone, that were `unknown` | 30.2% of 107,256 | 33.6% of 35,076 | 45% |
| The same, with no host silent | 15.5% | 19.5% | 28% |
| `abandon`s, for each VM that was gone | 23.0% of 673 | 20.2% of 988 | 40% |

A plain request names no host, address or volume, has a VM id of its own, and there is room for it. These seeds are all faults, so the shares are for comparing two designs,
and say nothing of a real cloud. The ceilings hold for 24 `restores` seeds together, and leave room for chance.

## The gate

Seeds catch 41 of the 77 mutations, and `test_gate.py` requires that they go on doing so. `catches.py` lists them. All seven rules for restores are caught within the first 12 `restores` seeds.

The other 36 rest on their scripted incidents. Each was tried on only 8 to 60 seeds, and one on none. Some need what no seed draws: a forged message, a wrong clock in the leader,
an idle store, or an address that bypasses its registrar from the start. Most are fixes to faults that showed once in thousands of seeds. Four that `medium` once caught within
8 seeds now pass those seeds, under the old checks too. `dense` catches two of them.

## What it found

- [A flight that lost its address](bugs/flight-without-its-address.md), which needs no restore. It is fixed.
- [A third way for a change to show late](bugs/unsaved-change-shows-late.md). It is fixed.
- [An unnoticed restore](bugs/unnoticed-restore.md) credits a request with another's VM, whatever its labels. The manual had only that it may give things out.

It does not reach [credited-despite-a-volume](bugs/credited-despite-a-volume.md), since each request's VM has a name of its own. Nor does it model the agent's file of departures, so a
machine that loses events loses unsaved ones too. The known issues that only end in `abandon` are mostly counted as `evidence-lost`, whose ground was wide, and [has been narrowed](weakened-checks.md).

## Wrong guesses

- A restored store seemed to read `absent` for what it had lost, in 47 of 60 seeds. That was the state just before its `cold` entry, which no caller can read.
- `created` seemed to name a wrong host. The VM had moved there since, so the answer was true. That is accepted only for a VM that an earlier history made.
- A VM seemed to be made again although the store had seen it deleted. The seed's small bound on history had dropped its rows. With them, the answer is `made-before`.
- The first stalls found nothing: a deletion makes the registrar report, the roll call that follows makes every host scan, and so the change was saved in time.
- Plain chance did not catch the rule that reopens flights after a loss, in 60 seeds. It needs the VM's source to be wiped *and* to report first, so that is now one of the blows.
