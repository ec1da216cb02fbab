# After a restore, a host that a silent switch names later is not awaited

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** A hypervisor is put in after the copy was made, gets a VM, and is switched off. The store is restored, reads `rolled-back`, and is advanced while
the agent of that host's switch is down. That agent returns and names the host, which then reads `silent`. The request is repeated.

1. It is `refused` with `subnet-blocked`, although it made a VM. The next step that it gives is to attest the host.
2. If the host is attested, which is true, the repeat makes the VM again on another host.

**The promise.** 5. And docs/promises.md: after a restore, "a subnet takes no VM while it reaches a hypervisor that has not reported since and is not retired".

**Cause.** `made.note_named_since_a_loss` closes its list when the store settles, and a store settles without its silent switches. So a host in a switch's *first*
report since the loss is [taken for a new one](bug-restore-refuses-made-vm.md). By the code, so is one that the operator names by confirming a lost roster again.

**A fix to try.** Count the hosts that each witness names in its first report since the loss, whenever that comes.

**Test.** `tests/outsider/test_host_named_late_after_a_restore.py`.
