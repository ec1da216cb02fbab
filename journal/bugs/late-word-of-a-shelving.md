# A shelved VM loses its volume if the store hears of it late

**Found by** an independent tester (a model), on real processes.

**How it showed.** A VM was shelved while its agent was paused or down, or the store was out. The nightly backup rightly listed it with its volume. After the rebuild a new VM got that volume.

**Promise.** A standby's backup that is newer than a deletion, and still has the VM, keeps its volumes reserved.

**Cause.** The backup's date was compared with the time at which the store heard of the deletion.

**Fix.** A deletion is surely later only if its host had answered a roll call since the backup came, and still had the VM.

**A regression.** A second tester (a model) showed that a backup with the very same rows keeps its log position, so the first fix took it for the old one. The standby's last arrival now counts, also for an `abandon`.

**Cost.** Each removal brings a roll call, but a backup does not. So in a quiet cloud, the first VM that is deleted after the last backup keeps its volumes until `volume release`.
One case of tests/standby/test_powered_off.py shows that: it expected `absent`, and now does so only after a roll call. A tester who deleted a VM 20 s after the backup did not meet this cost.
tests/outsider/test_earlier_user_outranks_former_owner.py did, six times of six: it deleted its VM within a second of the backup, which no report can tell from a shelving just before. It now has a roll call between the two, and the same assertion.

**Test.** The last two in tests/standby/test_ageing.py failed without the fix. The tester's script is right in its three shapes.
