# `resolve ip` lapses half way in a subnet with no network

**Found by** an independent tester (a model), who saw it once. A developer (a model) reproduced it.

**How it shows.** Subnet s states no network, and has a registrar. Its port on network n has the same address as a port of subnet t. `resolve ip` keeps the latter.
Step 1 unassigns the address in s. Step 2, the unbind, lapses with "the conflict is over", and the binding stays. No fault is needed.

**The promise.** 6. Nothing had changed but by the plan itself.

**Cause.** Only the claim that step 1 removed put that binding on n. Without it there is no conflict, and a step that removes a duplicate needs one.

**Fix.** In `runs._prove`, an unbind needs no conflict if an earlier step of its plan has unassigned the same address from the same port, under another subnet than the kept side's.
Its other grounds are checked as before: the kept side stands, and no host could be holding the address. It hangs on `across`, so older logs keep their meaning. It has no cost.

**Tests.** `test_resolve_without_a_network.py` in `tests/outsider` and in `tests/ledger`, which failed before.
