# A detached volume that was transferred after the dump returns to its former project

**Found by** reading the repair's columns. Fixed.

**How it shows.** The volume is `available` in its former project, which can read or delete what the new owner wrote. The report does not name it.
A transfer that the dump has on offer is withdrawn, and [an attached volume is held](repair-undoes-transfer.md).

**Cause.** A transfer changes only cinder's database. No machine knows a detached volume's owner.

**Fix.** Only a VM that has a volume shows whose it is. Every other volume that has an owner goes into `maintenance`, and its snapshots into `backing-up`,
in which cinder neither deletes nor copies one. `release-volumes.sql` frees them all, so a cloud with no transfer pays one command.

| Option | Outcome |
| --- | --- |
| Hold only volumes that were written since the dump | The former owner could still delete a gift that was not written to |
| Take the volume from every project | Its owner's tools would take it for deleted, and make another |
| Free them in `restore-flags.sql` | After a second repair the operator runs all of that unread, and the first may have held these for a dark host |

**Test.** `test_so_is_a_detached_one_with_its_snapshots_until_the_operator_releases_it` in tests/openstack/test_former_owners.py.
