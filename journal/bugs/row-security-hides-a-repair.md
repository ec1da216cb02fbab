# Under forced row security, a verified script locked nothing

**Found by** an independent tester (a model). psql exited with 0 and wrote the stamp, but each `UPDATE` had touched no row.

**Cause.** The scratch server leaves out policies. On the real one, a policy hid the rows from the owner's updates, which is no error.

**Fix.** The script sets `row_security = off`, as pg_dump does. A statement that a policy would affect then fails, and the transaction rolls back.
Comparing fingerprints after the steps would cover more, but a right map may write times or random ids that its reads show.

**That left a stop in the night**, and the need for a role with `BYPASSRLS`. A warning from `readiness` would only move the work. The script is applied by the owner of the tables, who may lift `FORCE`.
So it does that as its transaction begins, and puts it back before the commit, after running the deferred checks that would bar an `ALTER`. No other session sees the difference. Those tables are locked meanwhile, while the application is stopped anyway.

**Test.** `tests/maps/test_applying.py`.
