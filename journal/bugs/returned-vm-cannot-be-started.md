# A VM's last definition reads as migrating, and cannot be started

**Found by** an independent tester (a model). Fixed.

**How it showed.** It migrated with virsh's defaults and was shut down there. What it left behind read `live` and `migrating-out`.

**Cause.** The agent must call that a migration, since it cannot see the other host. Nothing in the store ended it.

**Fix.** Once every host has answered and the leftover is the only copy, reads and exports call it `stopped`, and `plan start` starts it.

**Cost.** None.

**Tests.** tests/ledger/test_returned_vm.py. The tester's script `returned_vm_cannot_be_started` and its control pass.
