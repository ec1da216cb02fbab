# A detached volume that was transferred after the dump returns to its former project

**Found by** reading the repair's columns. Open.

**How it shows.** The volume is `available` in its former project, which can read or delete what the new owner wrote. The report does not name it.
A transfer that the dump has on offer is withdrawn, and [an attached volume is held](repair-undoes-transfer.md).

**Cause.** A transfer changes only cinder's database. No machine knows a detached volume's owner.

**Why it is open.** The only safe value is to put every detached volume in `maintenance`, so that each would need an administrator after every repair.
Holding only those that were written since the dump would protect the new owner's data more cheaply, but no agent reports when an image was last written.

**Test.** `test_so_is_a_detached_one_that_was_given_away_since` in tests/openstack/test_former_owners.py is expected to fail.
