# A standby's next backup makes it forget whose a volume is

**Found by** an independent tester (a model). Fixed.

**How it showed.** A volume names no project. Only the backup names its VM's, as on plain libvirt. The VM is deleted, and the next night's backup rightly lacks it.
After a rebuild another project gets the volume, with its data. Before that night, or if the host named the project, that is refused.

**The promise.** docs/provisioning.md: a volume goes only to the project that its node or the backup names, "or else that of its last VM".

**Cause.** `_project_of` in `rules/grants/owners.py` looks for the last VM's project in the present backup. Nothing carries it over when that is replaced.

**Fix.** When a standby's backup drops a VM or an attachment, the store notes that VM's project for the volume. It keeps that while the volume exists and names none.
`rebuild --replace-backup` notes nothing, since it says that the backup before was wrong.

**Cost.** One name for each such volume, and one look at each every night.

**Test.** tests/outsider/test_next_backup_forgets_a_volumes_owner.py.
