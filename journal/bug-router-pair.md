# Two routers that both permit a floating address in their filters read as a conflict

**Found by** an independent tester (a model), part: field.

**How it showed.** The backup calls the address `shared`. It reads `unknown` (`conflict`), is not given out, and keeps `cloud` from being complete.

**Cause.** Each `IP` parameter of a filter is claimed as the port's own, and libvirt has no way to call one shared.

**Fix.** None yet. Holding the addresses of a filter with several, instead of claiming them, was considered and dropped: a VM with two addresses of
its own would then have neither `live`, and a true conflict on one would be hidden. The way left is for such a claim to say that it cannot see
`shared`, and for the ledger to take that from the backup, as it does `multiattach`.

**Test.** `test_two_routers_may_both_permit_an_address_that_the_backup_calls_shared` in tests/machines/test_unread.py, expected to fail.

**Cost.** None.
