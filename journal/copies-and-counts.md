# When may a VM that seems to have ended read `absent`?

## The problem

Three seeds of the simulator (70100107, 70109247 and 70508728 at 51de257) showed a VM in flight as `absent`, or its address as
`reserved` in a `complete` subnet. The manual also listed four limits beyond the design's two undecidable cases. A check from outside
then gave an address out twice with no fault injected, in two ways.

Nearly all had one cause. With a single VM under an id, the count of [flights.md](flights.md) cannot err: `absent` needs a deleted
stay, and then the VM is gone. Every wrong answer needed **two lives under one id**, and a rule that let one speak for the other.
So each rule was read again with one question: what if this row is a copy's?

## What changed

The last column counts the scripted cases that fail on 51de257, in `tests/ledger/test_doubts.py` unless another file is named.

| What was believed | Now | What it costs | Cases |
| --- | --- | --- | --- |
| A stopped definition is the arrival of a VM that left stopped | Only a stay that ran is an arrival, as the fourth rule says | A stopped VM that moves with no id needs `abandon` once deleted | 2 in `test_moves.py` |
| Only a known migration uses up an arrival | So may an end with no cause, or a stay on a retired host. This replaces the rule for chains of ids | `abandon`, if a counted VM also had a copy that was lost | 5 in `test_moves.py` |
| A flight is over for good once 16 stays are trimmed | The departure of a stay that goes on is kept | One more stay | 1 in `test_moves.py` |
| A deletion or a retirement ends all doubt | An old export of a single-attach volume, to a host that the VM never reached, is still a trace | `plan leftovers`, which that export needed anyway | 16 |
| A copy that is `live` accounts for all that the VM had | Traces hold what the copy lacks | The same | 6 |
| A detach anywhere takes a device from the VM | Not from one whose departure has no arrival | `abandon`, after a detach beside a flight that never closed | 2 |
| Retiring a host writes off what the backup puts on it | Only if it never reported | None: the VM was `unknown` before | 2 |
| An address is `reserved` while its VM waits for a witness | It is `unknown`, if a host saw that VM vanish | Its subnet is `open` until the witness answers | 2 |
| A latecomer's attachment narrows who must answer | It does not | The attachment waits for every hypervisor | 1 |
| A release is a log position, so it frees what a trace lets go later | It notes what was held, and spares that | A second `release` | 7 |
| A leftover is unused if no user has been reported | The plan first calls the roll | One roll call for each plan | 8 in `test_second_thoughts.py` |
| An answer to that call shows every user | Not if the host is `unsure` of the table. The plan stops there, and such a trace is not offered | `abandon`, while the host stays unsure | 5 in `test_second_thoughts.py`, on 3272d2a |
| A VM's id is free once its rows are dropped | The id of a VM that the store made keeps a mark | Six bytes | 1 in `test_spent_ids.py` |

## What it costs on the Larkspur preset

`python -m benchmarks.availability ESTATE`, with seed 1 and one rack dark, gives the same before and after: 394 subnets complete, 15 open
and 5 blocked, 95 racks complete, 7,144 VMs and 32,809 addresses unknown, and three queue items. None of these rules applies until
a VM moves, vanishes or is written off, so a first report pays nothing.

A release now needs the set of traces inside `apply`, so the search moved from the queries into the ledger. In CPU time of the rules'
thread on a busy machine, `release --all` takes:

| | The search is up to date | It has to start again |
| --- | --- | --- |
| Every rack answers | 4 ms | 24 to 31 ms |
| One rack has never answered | 56 to 67 ms | 85 to 99 ms |

With a dark rack that is over the 50 ms that a step should take, and it grows with the fleet. Most of it is finding the VMs whose
witnesses are unheard, which is not kept between entries.

## Options that lost

Only the last two were built.

| Option | Why not |
| --- | --- |
| Let a stopped stay pass a flight on, and refuse it only as the last arrival | It keeps stopped VMs out of the queue. But the fourth rule's own count would be open where this one is closed |
| Treat every counted VM as having left with no cause, so that its binding is a trace | A deleted VM leaves the same binding. libvirt gives no ids, so every VM that had ever migrated would wait for its registrar |
| Work out, when an address is read, whether its doubt ended after the release | Five kinds of event end a doubt, and history drops some of them |
| Offer a new binding or export as a leftover only after five minutes | Its VM may come later still. A roll call after the approval covers every VM that exists by then |
| Fail a plan when a host falls silent during its roll call | In `tests/sim/test_side_by_side.py` a passing silence cost the approval. The plan now waits until that expires |
| Mark the id of every VM that ends | Memory then grows with churn that the store did not cause, which `tests/ledger/test_churn.py` forbids |

A flight that never closes is now more common, and history kept every row of such a VM. For a resource that a host has, it keeps only
each host's last departure.

A drawn estate on real processes (`tests.outsider.journeys`, seed 104) then showed that history could drop the last row of a deleted VM
which the backup names. While a host was silent, the reading went back to the backup's host. Random histories in `tests/ledger/test_model.py`
(seeds 107, 146 and 227) showed the like for devices: a VM whose reported ports were all dropped got the backup's back, with their
traces. History now keeps the last row of each thing in the backup, and one port and one attachment of each of its VMs. The backup's
size bounds what that adds.

## What stays bold, and why

The last row has since gone to the safe side ([passes-for-a-deletion.md](bugs/passes-for-a-deletion.md)).

In each pair the two worlds give the same reports, and the design demands the bold answer of the first.

| It must be decided | It looks the same | The design |
| --- | --- | --- |
| A VM was deleted unseen, and left nothing. Larkspur has 6,000 | A VM is between hosts with no cause and no trace | The fourth rule, and no human in the presets. `absent` means on no host at one moment, which is true of both |
| A VM migrates with no id, and is deleted | It is in flight, while a second VM with its id runs and is deleted | "Without ids, count". The trap `round-trip` requires `absent` and a grant of the volume |
| A VM is seen to be deleted, and leaves a stale export | That was a copy, and no host ever reported the one in flight | A VM that was seen to be deleted, with no flight open, can be `absent` |
| A VM of the backup was deleted, and its storage node is in a dark rack | It left before the order, and only that node has its trace | Such VMs "hold up no other rack", and only an address's reach or registrar speaks for it |

The last was measured. Making those addresses `unknown` would keep 2 of Larkspur's 394 complete subnets open, for 18 addresses of 12
VMs. That is little, but only because the preset's deleted VMs leave their volumes. A volume that was deleted too could be on any
node, and then every subnet with such a VM would wait for the dark rack. In every case the addresses stay `reserved`, and in the
last they cannot be released.
