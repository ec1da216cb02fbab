# A create that waits at a busy agent gives out an address that the store has long known on another host

**Found by** an independent tester (a model), part: the last fixes.

**How it showed.** Several provisions went to host b, whose creates take 10 s each. While the last one waited, host a reported a VM
with its address, which then read `live` on a. Over 10 s later b began that create, and the client was told `created`. Two VMs had
the address. It takes no fault, only someone who uses the address without asking Rollcall.

**Cause.** `proofs.still_holds` runs only before an order is handed over, and `runs._recall` takes back only the steps of plans.
[The bug about steps](bug-queued-step-outlives-its-proof.md) named creates too, but its fix left them out.

Shown by tests/outsider/test_queued_create_outlives_its_grant.py, which passes with `ROLLCALL_CONTROL=1`.

Not fixed.
