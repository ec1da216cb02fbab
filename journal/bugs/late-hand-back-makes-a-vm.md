# A late hand-back made a VM beside the live control plane

**Found by** an independent tester (a model). Fixed.

**How it showed.** `handback --backup` for a host that had been left created the VM of a broken request there, and then refused the database for lacking it.

**Cause.** That of [the old request](old-request-makes-its-vm.md). And `may_order` held in a late hand-back's generation.

**Fix.** The same. `may_order` also needs an incident.

**Cost.** None.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
