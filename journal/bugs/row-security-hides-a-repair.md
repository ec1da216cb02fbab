# Under forced row security, a verified script locked nothing

**Found by** an independent tester (a model). psql exited with 0 and wrote the stamp, but each `UPDATE` had touched no row.

**Cause.** The scratch server leaves out policies. On the real one, a policy hid the rows from the owner's updates, which is no error.

**Fix.** The script sets `row_security = off`, as pg_dump does. A statement that a policy would affect then fails, and the transaction rolls back.
Comparing fingerprints after the steps would cover more, but a right map may write times or random ids that its reads show.

**Left.** `readiness` does not say beforehand which role will be needed.

**Test.** `tests/maps/test_applying.py`.
