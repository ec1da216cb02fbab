# How does a VM between two hosts stay known?

## Problem

A migrating VM can be on no host for a while. The store [counted](flights.md): each departure needed an arrival of its own, in an order that a search had to find.
That gave wrong answers wherever a departure had no cause, was lost with a disk or a restore, or met a twin. It also left deleted VMs `moving` in eight known ways.
Each mend added a mark to a stay, which had 15 fields by the end. [The oracle](oracle.md) found one of these causes alone in 51 of 266 `restores` seeds.

Several journal entries proved that no fix was possible, because two stories gave equal logs "and nothing bounds how long a flight lasts". So the source now states that bound.

## Options

| Option | Why, or why not |
| --- | --- |
| Go on counting | The equal logs stay equal |
| The agent keeps a departure on disk until a store says that it has ended | Fails with the disk, and still needs the count |
| The store times each departure | A restore loses the timer with the departure |
| **The agent reports what left, for `gap_s`, as state** | Chosen. Repeats, order and restores do not matter, and an agent that cannot know says so |

## Design

[Rule 4](../docs/evidence.md#4-a-host-keeps-reporting-what-left-it) is the whole rule. Each report has all of its agent's holds, by name. Their rows
travel as ordinary departures, which the agent's journal keeps until the hold ends, so the store needs no third role for a row.

- **The end of a hold dates the rows that nobody claims** (`Ending.held`), so only they wait for a new roll call. Taking it for a new baseline of the host would be simpler, but every
  `absent` in the cloud would then flicker. Keeping the VM `moving` until a whole roll call would let one dark rack hold up every other.
- **The end of a doubt or a wait** does concern everything, so it asks the whole fleet again.
- **`retire` and `attest` act at once, and the wait counts as one more silent host** in the same rack, or in all if the host's place was in doubt. Delaying the decision itself would need
  a pending state that cold starts and returning hosts must both know of. The wait runs on the clock that the log carries, which an election or a restore can only slow.
- **The net,** for a VM that migrated and was never seen again, is read from the rows. Nothing else is stored for it.
- What 0.4.0 had in the air, by its own rule, and what a rebooted host lacks, are holds with no time limit.

## The holes that were found on paper

| [Hole](holes-in-the-next-rules.md) | Mend |
| --- | --- |
| 8, a visit between two scans | `gap_s` runs until a source shows the VM. A failed scan, or a poll that is 10 s late, makes the agent unsure |
| 9, a journal that names the VM alone | A departure of a VM that the agent never saw, with no port, makes it unsure |
| 10, an aborted copy cancels the hold | Only a landed arrival on another host does |
| 11, a host that never reported | The fleet's largest gap, and 300 s until some hypervisor has said one |

## What failed

- **A copy that stood there from the first report never counted as "seen again".** But a round trip between two reports leaves the same rows, and 2 of the first 60 seeds then needed `abandon`.
  Now such a copy counts once it has run and ended.
- **A copy that was deleted before the departure counted as "seen again",** unless a roll call lay between them. So `+b=migrating-in b! a>`, and `b! a>` with two copies,
  read `absent` once the hold was over. A trap had shown it, and was given a hold that never expires. An independent tester (a model) found that.
  Now a copy that nobody saw land counts only if it ended surely after the departure, and that trap has no hold.
  Asking that of every sighting failed 87 of 319 tests, since a plain `a> +b b!` then needs `abandon`. Asking it of every first report's copy did the same to round trips,
  so such a copy is doubted only if the row that left was in a first report too.
- **A retired host's row counted as seen again,** however old its last word was. It must now have been heard after the call before the departure.
- **Replicas disagreed** about a VM that was held before it had any row, since a lone new row is not judged. The fuzzer found it.
- **A deleted copy freed the address** of a VM that had left an unsure host, where no registrar bound it. A deletion now speaks for nothing while a host is unsure of VMs.
- Keeping the rows of every VM that had vanished would have let history grow without bound. A mutation that no longer failed showed it.
- **Requests waited 10 s on an unsure host** that could not answer in time. They are now refused at once.
- **The first conversion lost 0.4.0's traces,** since it had trimmed the rows that the net reads. They are now carried over by name.

## Cost

On 147 fresh seeds of `python -m tests.sim.mass` (the `mix` profile, from 241318923172, with 71 restores), no check failed. Seven met `evidence-lost`.

| Share | Before | After |
| --- | --- | --- |
| Needed `abandon` | 20.2% | 9.5% |
| Needless `unknown` reads | 33.6% | 39.2%, and 24.8% outside gaps |
| Plain requests not granted | 14.0% | 25.1%, and 16.1% outside gaps |

"After" includes the round's other rules, so not all of the change is this rule's.

**This is a regression: the store grants less and answers `unknown` more often.** All four totals break [their old ceilings](../tests/sim/test_needless.py).
That test passed only because cases within a gap were counted apart, with no ceiling. The totals are now capped again, higher than before. On `restores` seeds 100 to 123:

| Share, gaps included | Old ceiling | Measured | New ceiling |
| --- | --- | --- | --- |
| Plain requests not granted | 20% | 29.5% | 31% |
| The same, with no host silent | 16% | 25.9% | 27.5% |
| `unknown` reads | 45% | 45.9% | 48% |
| The same, with no host silent | 28% | 41.0% | 43% |

Two of these have [since come down](needless-refusals.md).

## What it gives up

Safety rests on `gap_s`. With a false one, a deleted twin now passes for the VM, where a migration id used to prevent that. An export to a host that the VM never reached is no longer a trace of a VM
that was seen deleted or written off. And an agent's restart loses the departures that no store had saved, unless the machine has a journal, so the net misses those.
Only the hold covers a twin that was seen to come and is deleted, even just before the departure (`+b b! a>`), or an old copy of a VM that was seen to come.
The same goes for a stopped copy that is deleted during the flight (`a> call +b=stopped b!`). It is surely later, and looks like a VM that arrived and was shut down
between two scans. So its trap keeps a hold, and has lost its check at a `gap_s` of 0.
A VM whose arrival and deletion are both lost so [needs `abandon`](bugs/evidence-lost.md), which the file of departures had spared.

## Waits and traces, case by case

A provision waits out a `gap_s` of up to 15. The queue offers `abandon` for a migration that has not ended after five minutes.

A VM that vanished with no cause, and was not seen deleted since, stays `unknown` (`unconfirmed`) with all that it had while it has a *trace*:

- A registrar still binds its address.
- Its volume is exported to a hypervisor that does not use it, or attached it for another VM only after this one left.
- Its registrar or storage node has not answered since it left.

A copy of it reads `live`, and traces keep only what that lacks.
