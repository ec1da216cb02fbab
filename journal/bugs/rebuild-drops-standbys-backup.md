# `rebuild --backup` drops a standby's good backup

**Found by** an independent tester (a model).

**How it showed.** `standby` refused a dump of the emptied database, and `rebuild --backup` took it.

**Cause.** Only `standby` compared a backup with the last.

**Fix.** A standby refuses a rebuild with another backup (`other-backup`), and sends the operator to `standby`, which checks it
and swaps only once it is whole. If no backup has come since a hand-back, the rebuild's own gets the check of its size.

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** A newer backup takes one more command, or `--replace-backup`.
