# For a moment, a cloud's own backup was called another cloud's

**Found by** a full run of the tests: `standby` refused the example panel's dump once, with `foreign-backup`.

**Cause.** The panel's machines know its VMs by UUID, and its database by number. Once a backup is whole, the store puts the reports under its ids, a few hosts
at a time. The check for a foreign backup waited for the backup's parts, but not for that, and so found no VM in common. 0.6.0 has the same code.

**Fix.** The check waits for both, and `standby` waits before it asks.

**Test.** `test_a_backup_is_not_judged_while_the_reports_have_yet_to_take_its_ids` in tests/ledger/test_foreign_backup.py.
