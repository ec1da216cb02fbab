# A backup with no VMs and no subnets replaces the last good export

**Found by** an independent tester (a model), whose part was foreign backups.

**How it shows.** A new store is rebuilt from a backup that has only hosts, as when the roster is given as `--backup`, or only hosts and volumes.
`export` to the usual folder then replaces the earlier store's export. Its subnets and reserved addresses are gone, and it may have been the only backup.
With no backup at all, or with one foreign VM in it, the export is refused.

**Promise.** [Export](../../docs/export.md): a folder is not replaced from another backup that the reports have yet to bear out, which takes one of its VMs or subnets in a report.

**Cause.** Once every host has answered, `foreign.is_unchecked` is false for a backup with no VMs and no subnets. `_why_poorer` then takes any backup's id for enough.

**Test.** tests/outsider/test_backup_of_hosts_replaces_an_export.py.

**Fix.** The manifest has `backup_bare` for such a backup, unless it is trusted. That store's export replaces no other store's that came from another backup and has VMs or subnets.
Dropping the exception from `is_unchecked` would also have refused the export of a cloud that is really empty.

**Cost.** One more key in manifest.json. To replace such a folder takes `rebuild --trust-backup`.
