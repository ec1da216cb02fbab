# A stop that worked is uncertain if a script prints `autostart`

**Found by** an independent tester (a model). Fixed.

**How it shows.** A script prints `autostart: true` with a VM, and its `stop` changes the power. The plan fails with `step-uncertain`, although the VM has stopped.

**The promise.** docs/machines.md: for a script, "`stop` and `start` change a VM's `power`".

**Cause.** `RESULTS["stop"]` in `model/actions.py` wants `autostart` gone from every source's row. Only the libvirt source is meant to switch it off.

**Fix.** The libvirt source's mark is called `starts_at_boot`, so a script's `autostart` is a plain attribute again.

**Cost.** Rollcall does not switch off a script's autostart.

**Test.** tests/outsider/test_scripts_own_columns.py, with its control.
