# `rebuild --replace-backup --roster FILE` confirms the hosts of the backup that it drops

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A wrong backup was loaded. The operator went on with none, and gave a roster as the runbook says. The
wrong backup's hosts stayed expected, and the cloud read `blocked`. Dropping the backup in a command of its own first
gives `complete`.

The test, with its control, is `tests/outsider/test_dropped_backup_keeps_its_hosts.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `client/rebuild.py`, `_order`: `swapping` needs `parts`, so with no new backup the roster is confirmed before
the drop. `decisions/roster.py`, `confirmed`, then makes the old backup's hosts named ones for good.

**Fix.** A roster that comes with an order no longer speaks for the store's backup, so the order of the two does not
matter: see [roster-and-order-apart.md](roster-and-order-apart.md). Widening `swapping` was the obvious mend, but it
leaves a moment with neither the old backup's hosts nor the roster's.
