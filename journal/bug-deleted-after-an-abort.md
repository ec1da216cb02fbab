# After an aborted migration, a VM that was seen to be deleted reads `unknown`

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it shows.** A live migration is aborted, and the destination's agent sees its `migrating-in` copy go with no cause, as libvirt's does. The VM runs on, and reads
`live`. Later it is deleted, with a cause, and its binding stays, as it does after `plan delete`. It reads `unknown` (`unconfirmed`) and the cloud `open`, until
`plan leftovers` or `abandon`. No fault is needed. Under load, an unused export of its volume had the same effect.

**The promise.** 6. By rule 4 of the evidence, a VM with no open flight that was seen to be deleted is `absent`, and a copy that was only `migrating-in` needs no arrival.

**Cause.** `flights.rival_flights` leaves out an `ABORTED` stay, but `flights.unexplained` does not, since `NO_CAUSE` includes it. So the copy counts as a VM that left
unseen, and `traces.of` takes the binding for its trace. A stay that was seen to begin, with no id, hides this by passing for the copy's arrival.

**Rejected.** Leaving `ABORTED` out of `flights.unexplained`. That copy may be the only sign of a VM whose source never told of it, and the deleted one may be a twin.
The binding would then be no trace, and a living VM would read `absent`. It is not enough that the VM ran elsewhere at a later roll call, since a twin does that too.

**Fix.** When a host tells of a running VM's next change, `ledger/aborts.py` forgets its aborted copies, if all of this holds:

- Every hypervisor has answered a roll call since the copy went, and the VM was still running here at such a call.
- It has been here, and never stopped, since a call before the copy came. A stopped one may be a definition that was left behind.
  Rows do not show a stop and a start within one report, so `Notes.unshown_stops` records the last of those for each host.
- Every hypervisor has kept its session since that earlier call, and none was retired. So none had a twin that it did not tell of.
- No other host has the VM, by a report or the backup, or has had it, unless a migration with an id led from there.

The rule hangs on `Opened.wary`, which no release has written. It costs one pass over the hosts for each such report.

**What it rests on.** A twin that no report or backup has ever named, and that was on no host at the earlier call, could still come to the destination and leave it within one scan.
That gives the log of a plain abort. It is the case of a VM "that no host ever reported" in [the evidence](../docs/evidence.md#what-passes-for-a-deletion).

**Open.** The VM still reads `unknown` if a condition fails: after an earlier move with no id or since the backup, or if any hypervisor's agent connects anew before the VM's next change.
The same goes if its older rows have been trimmed by then. In a large fleet that may be most VMs that live long after an abort. Deciding at the first roll call after the abort would narrow it, and was not tried.

**Tests.** `tests/outsider/test_deleted_after_an_abort.py`, which failed before. `tests/ledger/test_outlasted_copies.py` has the stories that must stay `unknown`, and two expected failures for what is open.
200 `mix` seeds passed, but the simulator aborts no migration. So 1,037 random ledger stories of aborts, twins, late reports and restarts were each read with the rule and without.
In 599 a VM lived on, and the rule made none of those `absent`. It settled 62 of the others.
