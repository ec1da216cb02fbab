# What is wrong with the planned rules, before they are built?

Four changes are planned for the ledger: an *era* for each request (the stretch between two cold starts), *holds* by which a host goes
on reporting what left it for `gap_s`, a log of decided *effects*, and *dated* signs of life. They had been checked only on paper. The
developer of [the oracle](oracle.md) (a model) read them against what the simulator shows. "Seen" marks a story that it shows on today's
code, and that the planned rule would not end. The rest is reasoning.

## Eras

| | The hole | What it needs |
| --- | --- | --- |
| 1 | Seen. An id that the caller chose makes its VM on H. The binding is lost, H goes dark, and a copy is restored. The registrar answers with no binding, so the repeat runs | Every hypervisor's answer, not the registrar's |
| 2 | Seen. The repeat is refused `volume-taken`, by its own export | For a chosen id, a refusal needs a grant's proof |
| 3 | Chosen ids can still be refused and then granted, or make a deleted VM again | Say that those promises are for ids with an era. The simulator's ids are all chosen today |
| 4 | A cold start suspends attestations, but not retirements or the roster. The lost history took H back and gave it an address | Suspend those too |
| 5 | The lost history refused R and made its VM id for another request. The VM is `live` and R's port `absent`, so R is `uncertain` for ever | Let its port's absence end it. A half-made VM needs an end too |
| 6 | The store cannot know that an attempt was the only one: clients and proxies send copies | Only a client that has sent an id exactly once may renew it |
| 7 | An answer that is worked out at each repeat changes within one history | Allow `uncertain` to become anything, and `created` to lapse |

## Holds

| | The hole | What it needs |
| --- | --- | --- |
| 8 | A VM visits a polled host between two scans. That host holds nothing, so the VM is in the air for twice `gap_s` | Count `gap_s` up to an arrival that a scan shows |
| 9 | A machine's journal may retell a departure with the VM alone, so the hold covers no address | The agent is sure only if the journal has whole rows |
| 10 | A `migrating-in` copy cancels the hold, and is then aborted on a host whose gap is 0 | Cancel only on an arrival that has landed |
| 11 | `retire` waits `gap_s`, but a host that never reported has declared none | The default, begun again at an election or a cold start |

## Effects

| | The hole | What it needs |
| --- | --- | --- |
| 12 | Two grants are judged at one index. Both fit a host's last room, or both name one VM id, and neither voids the other | Guard the VM id, the request id and the room too |
| 13 | If each silent host counts as a change of topology, a large fleet voids most effects | Say which effects may outlive a silence |

## Dated signs of life

| | The hole | What it needs |
| --- | --- | --- |
| 14 | [Seen](bugs/unsaved-change-shows-late.md). A host answers every ping while its report waits behind stalled batches | Date the last scan whose changes are saved |
| 15 | A new leader knows only when it received an entry, so it takes a position for younger than it is | A bound that errs old, or a clock that the log carries |
