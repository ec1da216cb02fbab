# A checker that does not excuse harm

**Problem.** The checker passed an answer if anything that the store might have known explained it. What the store might have
known was modelled on the store's own reasoning, so each blind spot of the ledger had a twin in the checker. Sixteen small estates
lead 0.3.0 to a wrong answer, thirteen of them to something assigned twice on the machines. On 0.3.0's outputs, with three
replicas and one run each, the checker printed "Every promise was kept" for eleven.

| Why it passed | Estates |
| --- | --- |
| A host that nothing names, or that had moved, was always excused | unnamed-host, moved-host, unlisted-move |
| An address was compared only within its subnet's id | recreated-subnet, overlapping-add |
| A subnet that the store had cause to doubt owed no proof | silent-holder |
| Any other copy of a VM counted as its arrival, and a trace meant nothing | copy-arrival, unexplained-gap |
| `moving` was allowed for ever after any migration | round-trip |
| Only `live` reads moved the clock, and 0.25 s of slack hid the order of two events | step-back |
| A VM born in the dark was no rival for its id | dark-id |

## Two questions in place of one

`check/harm.py` looks at the machines at the end, and names its three excuses. The rest of the checker judges each answer by
the rules of evidence. Both are needed, as the same sixteen outputs show:

| | Traps failed |
| --- | --- |
| The old checker | 5 |
| Harm at the end alone | 13 |
| Both | 16 |

The three that harm misses end with a clean cloud: `unexplained-gap`, `round-trip` and `step-back` give wrong reads on the way.
The rules alone are not enough either. They must allow 10 s of lag, and in `earlier-stay` a wrong `absent` can pass for a late
view of a real gap. Harm has no lag.

**Not every double is the store's.** Estates plant conflicts, and add ports on addresses that were rightly given out a moment
before. Failing every double at the end would fail every store. So one of the holders must come from a request, and the other
must have had the thing first, or been in flight, or have left a trace.

**`release` is no excuse.** It is an operator's word, but it frees only what the store has called `reserved`. Five traps do their
harm through it, and would pass if it were one. `attest` excuses only what nothing names, as rule 5 says.

**A seal** used to switch off the proof for every subnet, whichever it named. Now it counts for the named ones, and only if
everyone in their reach had answered or was attested.

## Where the rules leave room

The checker was written from the rules and not from the ledger, and the two were then compared. Where the ledger waits longer than
the barest reading of a rule, the question was whether the barest reading can end in harm. Each time it could, so both answers pass.

| Case | The harm in the barest reading |
| --- | --- |
| After a bare `roster confirm`, a host that never reported and has no cable | The roster says nothing of its place, so `moved-host` would work again |
| A host that has left its rack, and a subnet with a registrar | It may hold a bound address, so the subnet would be `complete` without it |
| A host that only a core switch names | It may be the switch of any rack |
| Switches that list no cable, in a rack where no hypervisor has reported | An empty list would be whole |
| A backup's address that the registrar no longer binds, while a host in reach is silent | It may have moved there with no cause, as in `lost-binding` |

## Backups as people save them

A backup with semicolons failed a right run. Teaching the checker one more delimiter would leave titles, `NULL`, totals and SQL
dumps. A second reader of all those was not built. The drill writes the backup out as the rebuild read it, and the checker reads
that. The price is that a mistake in the reader is invisible here; `tests/backup` compares each form with the clean file.
Generated estates, where the checker knows which columns must be dropped, are still read directly.

## Speed

With 5,000 VMs on one volume, each attachment was compared with every other. A claim now meets only the rows that can contradict
it, and what is known of a volume is worked out once for each moment. Addresses are sorted into stories by the kind of their
subnet rather than its id. `np.isin` and `np.unique` took a seventh of the rest under the profiler, and were replaced by sorts.

One run each, on a shared machine with the load average between 36 and 100:

| Estate | Seconds |
| --- | --- |
| 5,000 VMs on one volume, at Larkspur's size | 7.7; 0.3.0's checker took over 240 |
| Larkspur, with its reads and provisions | 12.5, in 2.6 GiB |
| A fifth of Larkspur's size: 30% of the VMs in conflict | 1.5 |
| The same size: 10,000 subnets, half the racks dark | 2.5 |
| The same size: 1,000 claims on one address | 1.1 |
| The same size: deleted VMs left their bindings and exports | 0.9 |

Before conflicts between two rows were sorted into stories too, the third estate had not finished after 50 s under the profiler.
Ten times Larkspur has not been timed with this checker.

## Corrections that runs forced

| What disagreed | Change |
| --- | --- |
| A drawn estate: the backup put an address on a host that had reported without it and then gone blind | The backup's place counts only against a host that was never heard |
| A subnet whose registrar only the backup names, and that the registrar does not serve | That registrar owes no proof alone |
| An address that had moved to a slow host read `moving`, and only other reasons were allowed | Rule 6 gives that reason until the host has answered a later roll call |
| A VM whose only trace was on a registrar that never answered lost its volume, and the checker passed it | Harm looks at the traces on the machines, not those that the store has heard of. Stricter |

## What the store is taken to know

| Moment | What the store surely knows |
| --- | --- |
| Before `settled_s` | Nothing. Answers must be true, but any may be `unknown` and any request may be refused |
| From `settled_s` | Every healthy agent's rows as of the order, and each change, fault or repair that is over 10 s old |
| After a replica fault | The 10 s start again when the store has a quorum: at the first answer to a read sent after the fault |
| While disks hang on too many replicas for a quorum | No answer is owed, but one that is given may lag by only 10 s. The 10 s start again when the disks return |
| For 10 s after a replica or gateway fault, or `epoch advance` | No agent is surely reachable |
| After three replicas in a row come back with old or empty disks | Nothing, until 10 s after `epoch advance`. Reads may go back at that point |
| In the export | Everything that a reachable agent holds; no lag is left |

An event takes effect between its `at` and 0.25 s after the time in `played.jsonl`. A retired host's rows stay in `live/`, but
conflict with nothing until it reports again. A `seal` counts only for the subnets that it names, and only if every host in their
reach had answered or was attested.

## Where two answers are right

- What came and went during a cut of under 10 s may show, within the usual lag, once that heals. The connection can outlive the cut, and then
  delivers each report in turn. The checker first ruled that out, and so failed a right `conflict` once in many runs of the same estate.
- What a silent agent has never reported may be `unconfirmed` or `unreachable`.
- A VM or port that an agent saw deleted may be `absent` or `unconfirmed` while another host is silent.
- A deleted VM may be `absent` or `unknown` if what was deleted may have been [a copy](copies-and-counts.md): its arrival never ran, a
  copy was lost beside a migration with no id, or an export leads elsewhere. So may what a copy lacks, while it has a trace.
- A lone `migrating-in` or `migrating-out` VM may be `live` or `moving`.
- A claim on an address that the registrar only reserves may be `live` or a conflict.
- An unknown address may or may not keep its registrar's rack from completing.
- A rack that a subnet reaches, but that has no agent, may or may not block what is fleet-wide.
- A rack may or may not complete while a silent host has no known rack.
- A host that the backup lacks and that has never reported may block any subnet, unless a rack's own switch leads to it. A blind
  agent connects without saying its rack.
- A bare `roster confirm` says who exists, not where. So a host that has never reported and has no cable may still block the racks
  whose cables are not whole. A host that has left its rack may also keep a subnet that has a registrar from completing.
- An address that a port once had, and that nobody saw deleted, may be `unknown` while a host in its reach is silent, even if the
  registrar does not bind it.
- A flight may stay open if an agent was dead or blind when the VM arrived or ended there, or if the departure has no id and may
  have been told twice, after a restart or a replica fault.
- A subnet with no registrar that the backup lacks may be unknown, if its addresses all left before the rebuild settled.
- A subnet with a claim outside its reach, or one that its registrar does not hold, owes no grant. Harm in it still fails the run.
