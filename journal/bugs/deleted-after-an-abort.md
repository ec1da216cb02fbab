# After an aborted migration, a VM that was seen to be deleted reads `unknown`

**Ended by [holds](../holds.md).** The copy's hold runs out, and a deletion that is not surely earlier outranks its traces.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it shows.** A live migration is aborted, and the destination's agent sees its `migrating-in` copy go with no cause, as libvirt's does. The VM runs on, and reads
`live`. Later it is deleted, with a cause, and its binding stays, as it does after `plan delete`. It reads `unknown` (`unconfirmed`) and the cloud `open`, until
`plan leftovers` or `abandon`. No fault is needed. Under load, an unused export of its volume had the same effect.

**The promise.** 6. By rule 4 of the evidence, a VM with no open flight that was seen to be deleted is `absent`, and a copy that was only `migrating-in` needs no arrival.

**Cause.** `flights.rival_flights` leaves out an `ABORTED` stay, but `flights.unexplained` does not, since `NO_CAUSE` includes it. So the copy counts as a VM that left
unseen, and `traces.of` takes the binding for its trace. A stay that was seen to begin, with no id, hides this by passing for the copy's arrival.

**Rejected.** Leaving `ABORTED` out of `flights.unexplained`. That copy may be the only sign of a VM whose source never told of it, and the deleted one may be a twin.
The binding would then be no trace, and a living VM would read `absent`. It is not enough that the VM ran elsewhere at a later roll call, since a twin does that too.

**Tried, and undone** (commit 97973ef). The copy was forgotten if the VM had been on another host, never stopped, from a roll call before the copy came to one after it went,
every hypervisor had kept its session, and nothing suggested a twin. That passed 200 `mix` seeds, but the simulator aborts no migration. In 1,037 random ledger stories
it settled 62 VMs, and made no living one `absent`. An independent tester (a model) then [did so with a paused source](resumed-source-hides-a-flight.md).
Counting a pause as a break would close that story, but a twin that no report has named still leaves the log of a plain abort. The rule also lapsed whenever any
hypervisor's agent reconnected, so a large fleet would have gained little. A needless `unknown` is better than a wrong `absent`, so it stays open.

**Test.** `tests/outsider/test_deleted_after_an_abort.py`, expected to fail.
