# An early choice is granted although the answers to its own call speak against it

**Found by** a developer (a model), by reading, after [binding-comes-with-the-answer](binding-comes-with-the-answer.md).
Each case was shown in a ledger test, and none on real processes.

**Cause.** `Placement.choose` makes the planner's checks before the request is logged. `jobs.try_choices` reserves with the entry that brings the last
answer, and makes only the checks of `reserve`. So what came in between was not weighed by the others.

**How it shows.** In each case the request was granted, where the planner refuses it.

| What comes after the choice | What it could lead to | The planner says |
| --- | --- | --- |
| The only attachment of a volume that only the backup calls multi-attach is no longer `shareable` | A second VM gets the volume | `volume-taken` |
| Another rack's switch leads to the chosen host, against the roster | The VM is placed where its subnet does not reach | `host-out-of-reach` |
| A subnet with the same range and no network, which reaches a silent host | An address is given twice | `subnet-blocked` |
| After a proven restore, a switch names a host that was never heard | The VM is made again | `history-lost` |
| An agent objects and the epoch is advanced, while a host is silent since the cold start | The VM is made again | `history-lost` |

**Fix.** `jobs._needs_the_planner` drops the choice in all but the fourth case. It hangs on `Job.heedful`, so a stored log keeps its answers.
The fourth rests on `State.cold_before_loss`, which older snapshots lack, so `apply` must not read it. Instead `choose` makes no choice once that is set.

**Left alone,** by reading.

- `foreign_backup` samples rows by number, which differs between replicas, so `apply` cannot ask it. It is a guess about the whole backup, and no proof of an
  address or volume uses it. An answer that tips it lets through the requests that were already open, each with all its proofs.
- `creates_on` only ranks hosts. One that cannot wire the port refuses the order.

**A lagging replica** may choose before an advance, and have its entry logged after the store has settled again. By reading, that skips no check any more:
`apply` grants nothing, and a choice only gives the planner's draft its first host and call.

**Cost.** Each choice repeats three checks in `apply`, on every replica. A store that has once proved to be rolled back takes one more commit for every
provision from then on. Neither was measured.

**Test.** `tests/ledger/test_early_choice.py`. The first three cases also run from a snapshot, and as an older log.
