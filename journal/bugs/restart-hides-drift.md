# A VM that restarts daily hid its wrong size from `drift`

**Found by** an independent tester (a model): `operator/drift_misses_vm_that_is_power_cycled`. Fixed.

**How it showed.** Four backups in a row had the wrong size, and the difference stayed "recent".

**Cause.** It was dated by the VM's newest row, whichever column had changed in that.

**Fix.** Each column is dated by the oldest row in its unbroken run of one value.

**Cost.** One more lookup for each thing that differs. If over 100,000 rows end between two backups, the older ones are trimmed, and the difference waits for a quieter day.

**Test.** `test_a_wrong_size_is_drift_although_its_vm_is_restarted_each_day` in tests/standby/test_unchecked.py.
