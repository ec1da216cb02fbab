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

## A loss that looks like a deletion

An owner who removes a port's second address gives the same backup and the same reports as a job that loses it. Refusing would stop the standby on an ordinary night.
So the backup is taken, and the address is carried over with no port, as `held_for` that one. No export calls it the VM's, and no `release` frees it.
That ends when the port goes, a backup lists the address again, or a host shows the port's addresses.
Likewise an attachment is carried over while its VM is listed but on no host, and no other VM is listed with the volume.

**Cost.** An address that was really removed stays `reserved` in a rebuild. A volume that was really detached from a shelved VM needs `volume release`.

**Still open,** with an expected failure: a volume that no agent reports and nothing has attached. No evidence could ever end its carrying, so every deleted volume would stay for good.
Only its row is lost, since a volume that no agent reports is never given out.

## A stale dump with a fresh date

A job that copies one old dump each night moved the cut on. A VM that was made and shelved since was then forgotten, and its address was free.
Now a backup that equals the last, while agents report a VM that it lacks, ages only what ended before it first came.

The first try did so for every equal backup. That broke three tests of ageing: in a quiet cloud, a VM that comes and goes in a day leaves the database as it was.
If no newer VM is reported, the two cases still look alike. `readiness` still goes by the date, and `drift` lists the newer VMs as `rogue`.
