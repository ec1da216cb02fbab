# After a restore, a request with `--host` is `refused` while its VM runs on a silent host that it has moved to

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** Copy the store, run `provision --request order-77 --host a`, and migrate the VM to b. After a power cut the copy is restored, and
only a comes back. It objects, the store reads `rolled-back`, and the operator advances the epoch. The same command now answers `refused`,
"Nothing was created", while its VM runs on b. If the VM stayed on a, and a is the silent one, the answer is `uncertain`.

[The known issue](restore-refuses-made-vm.md) needs a store that cannot tell that it was restored, or has never heard from the host. Neither is so here.

**The promise.** 5, "`refused` means that the request never makes a VM". docs/api.md promises `history-lost` while "a hypervisor that could have its
VM has not reported since before a cold start and an `epoch advance`".

**Cause.** `made.unheard_since_a_loss` looks only at `job.request.host`, where the VM was made. An agent that has not restarted tells of the departure
again, which gives `made-before`. One that has restarted does not, since the lost history had saved it.

**Test.** `tests/outsider/test_lost_request_vm_moved.py`.

**Fix.** Every hypervisor counts, whichever host the request names. Only what the leader proposes has changed, so an older log keeps its answers.

**Cost.** With a hypervisor dark through a cold start and an advance, a request with `--host` is `uncertain` in place of `refused` too, until that
hypervisor reports or is retired. A line of `tests/ledger/test_lost_history.py` required that `refused`, and now requires `history-lost`.
So did the simulation's `test_a_dark_host_keeps_what_the_lost_history_gave_it`, whose reports are those of this bug. It now also requires the
former code as the first evidence, and that no agent acts.
