# A VM still read "Withheld by Rollcall" after its lock was lifted

**Found by** [the oracle](../openstack-oracle.md), seeds 108 and 222, once it compared locks. Fixed.

**How it showed.** After the second repair, each VM of the host that had been silent was unlocked, and nova's API still gave our `locked_reason`.

**Cause.** The repair marked its rows of `instance_system_metadata` deleted. nova's `instance_sys_meta` reads such rows too, and nova itself removes them outright.

**Fix.** The rows are removed. Image properties, in the same table, always were. It costs nothing.

**Test.** In tests/openstack/test_host_that_was_dark.py.
