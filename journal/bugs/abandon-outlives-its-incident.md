# An `abandon` of long ago gives away a shelved VM's volume

**Found by** an independent tester (a model), on real processes. It needs no fault.

**How it showed.** A migration died, and the operator rightly abandoned the VM and handed the cloud back. The database kept the VM, shelved, with its volume. After three nightly backups and the next rebuild, a new VM got that volume.

**Promise.** The volumes of a backup's VM that nobody saw deleted stay reserved.

**Cause.** `put_away.keeps` asked only whether the VM had ever been abandoned.

**Fix.** The word does not count for an attachment that a standby's later backup lists.

**An option that lost.** Forgetting every such word at the hand-back would make the VM `moving` again, and would miss an `abandon` that is said during standby.

**Cost.** If the database wrongly keeps the attachment, the volume needs `volume release` in the next incident.

**Test.** The last in tests/standby/test_cycle.py failed in all four cases without the fix. The tester's script is right in its three shapes.
