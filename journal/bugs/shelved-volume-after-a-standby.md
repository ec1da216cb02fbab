# After a standby, a shelved VM's volume is given to a new VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A standby sees a VM shelved, which its host tells as `deleted`. A later backup still has the VM and its volume.
After the rebuild, a new VM gets that volume in either of these cases. Otherwise it stays reserved.

| Case | Cause, in `rules/verdicts/put_away.py` |
| --- | --- |
| That backup is given with `rebuild --replace-backup` | `outlives` goes by `backup.taken_at`, which only `standby` sets. `BackupNamed` resets it to 0 |
| The volume was attached while the VM was shelved | `_vanished` keeps only an attachment that the VM had when it left its host |

**The promise.** 5: no single-attach volume is given out twice. A store that had not stood by would have held it, as that of a VM which nobody saw deleted.

**Fix.** A backup with no date that replaces a standby's counts as newer than every end before it. An attachment that a newer backup lists is kept too.

**Cost.** If that backup is really older, the volumes of VMs that were deleted since need `volume release`.

**Test.** tests/outsider/test_shelved_volume_after_a_standby.py.
