# After a restore, a host that a silent switch names later was not awaited

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** A hypervisor is put in after the copy was made, gets a VM, and is switched off. The store is restored, reads `rolled-back`, and is advanced while
the agent of that host's switch is down. That agent returns and names the host, which then reads `silent`. The request is repeated.

1. It is `refused` with `subnet-blocked`, although it made a VM. The next step that it gives is to attest the host.
2. If the host is attested, which is true, the repeat makes the VM again on another host.

**The promise.** 5. And docs/promises.md: after a restore, "a subnet takes no VM while it reaches a hypervisor that has not reported since and is not retired".

**Cause.** The list of such hosts was closed when the store settled, and a store settles without its silent switches. So a host in a switch's first
report since the loss was [taken for a new one](restore-refuses-made-vm.md). So was one that the operator named by confirming a lost roster again.

**Fix.** After a proved loss, `made.unheard_since_a_loss` counts every expected hypervisor that has never been heard. Only proposals read that, so a stored log keeps its answers.

**Not chosen.** To count only each witness's first report since the loss. That misses a roster, and a switch that sees the cable only later.

**Cost.** In a store that has once read `rolled-back`, a new hypervisor, or a cable's peer of unknown kind, closes the subnets that reach it until it reports or is retired.
Meanwhile a request that would be refused ends `history-lost`. `attest` does not help. A first rebuild and a power cut are as before.

**The test that was wrong.** A case in `tests/ledger/test_lost_request.py` required a grant once a host that was cabled late had been attested, which is the grant that doubles a VM.
It now requires `history-lost`, and the grant once the host has reported or is retired.

**Tests.** `tests/outsider/test_host_named_late_after_a_restore.py` and `tests/ledger/test_lost_request.py`.
