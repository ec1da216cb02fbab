# A lock that an owner had set after the dump was lost

**Found by** a developer (a model), as a limit of the repair. Fixed.

**Cause.** nova keeps a lock in its database alone. A cloud with such a lock and one without give the same dump and the same export. The safe value was only an option, `--lock-all`.

**Fix.** Every repair locks every VM in its owner's name. `restore-flags.sql` has a line for each that the dump has unlocked. A VM under the repair's own lock gets the owner's when that is lifted.

**Cost.** Each owner's next request on a VM fails with 409, also one from their automation, until they unlock it or the operator applies those lines.

**Tests.** tests/openstack/test_values_that_act.py, tests/openstack/test_policy.py and tests/real/cloud/test_sql.py.
