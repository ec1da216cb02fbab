# A backup with no addresses replaces a standby's only record of them

**Found by** an independent tester (a model).

**How it showed.** No host could see addresses. One night's backup had no ips.csv, and after the rebuild a running VM's address
was given out.

**Cause.** A table was compared with the smaller of the last backup's count and the agents', so one that no agent reports was
unguarded.

**Fix.** Only rows that an agent saw end are taken off the last backup's count. A table of any size that had unreported rows may
not become empty.

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** A table that really halves unseen needs `--trust-backup`.

## A loss of under half

Counts cannot tell that from a day's deletions, so the rows are now compared, once the new backup is whole and before the swap.
It is kept out if it lacks a row that no agent reports and that something standing needs:

- The last address of a family on a port, while the port's VM is reported or in the new backup.
- A volume that is attached.
- A subnet in which the new backup has addresses.

The leader's order says whether to check, so the entries of 0.5.0 replay as they did.

**What lost.** Carrying the lost rows over needs no operator. But an address that was really removed would stay its VM's in every export.

**Cost.** Where hosts see no addresses, a VM that the database deleted but that runs on needs `--trust-backup` once. So does a port that was really emptied.
With 120,000 VMs, 1.9 million addresses and no reports, the check took 0.15 s of CPU for a day of churn, and 0.94 s with 43% of the addresses lost.

**Tests.** tests/standby/test_backups_that_pass.py, seen to fail before.

**Still open,** with an expected failure there: a port that keeps one address of a family, and loses another. An owner who removes that address
gives the same backup and the same reports, so no rule can tell the two apart. The same holds for a volume that nothing has attached, and for an attachment that no agent reports.

## A stale dump with a fresh date

A job that copies one old dump each night moved the cut on. A VM that was made and shelved since was then forgotten, and its address was free.
Now a backup that equals the last, while agents report a VM that it lacks, ages only what ended before it first came.

The first try did so for every equal backup. That broke three tests of ageing: in a quiet cloud, a VM that comes and goes in a day leaves the database as it was.
If no newer VM is reported, the two cases still look alike. `readiness` still goes by the date, and `drift` lists the newer VMs as `rogue`.
