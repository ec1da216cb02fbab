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

## A volume that nothing has attached

Its row is the only record of whose data it is. We had let it go, because every deleted volume would otherwise stay for good. But keeping a few bytes too long is the smaller harm.

**Fix.** It is carried over, marked `unlisted`, unless an agent has reported it or would: its host answers and lists all its volumes, or with no host every storage node does.
That ends when such an agent answers, its host is retired, a backup lists it again, or with `--trust-backup`.

Two traps came with that. A deleted volume's path can go to a newer one, which would be joined to the old id and owner, so the path is kept as `former_path`.
And carried rows would in time outnumber the listed ones, and make a good backup look halved, so that count leaves them out.

**What lost.** Refusing the backup would stop the standby on each night that an owner deletes a volume.

**Cost.** Where no agent lists volumes, each deleted one stays in the standby's backup and in an export, with that mark, until a `--trust-backup`.

**Tests.** tests/standby/test_backups_that_pass.py, from `test_a_volume_that_no_agent_reports_stays` on. Thirteen cases failed before.

## A stale dump with a fresh date

A job that copies one old dump each night moved the cut on. A VM that was made and shelved since was then forgotten, and its address was free.
Now a backup that equals the last, while agents report a VM that it lacks, ages only what ended before it first came.

The first try did so for every equal backup. That broke three tests of ageing: in a quiet cloud, a VM that comes and goes in a day leaves the database as it was.
If no newer VM is reported, the two cases still look alike. `readiness` still goes by the date, and `drift` lists the newer VMs as `rogue`.
