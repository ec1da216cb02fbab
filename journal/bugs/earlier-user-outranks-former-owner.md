# After a standby's night, a volume goes back to an earlier user's project

**Found by** an independent tester (a model). Fixed.

**How it shows.** A volume names no project, and only the backups name the VMs'. It passes from a VM of p to a VM of q, which is later deleted.
After the next night's backup and a rebuild, p gets the volume with q's data, and q is refused. Without that night it is the other way round.

**The promise.** docs/provisioning.md: a volume goes only to the project that its node or the backup names, "or else that of its last VM".

**Cause.** `of_volume` in `rules/grants/owners.py` asks `_last_use` before `former_owners`. That skips the deleted VM, whose project only `former_owners` has, and finds the earlier one.

**Test.** tests/outsider/test_earlier_user_outranks_former_owner.py.

**Fix.** A use that ended before the backup came, by a VM whose project nothing names any more, counts as the former owner's. So it is the last use, and history keeps its rows. It costs nothing.
