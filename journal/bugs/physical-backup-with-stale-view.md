# One broken view stopped `backup dump`

**Found by** an independent tester (a model). Fixed.

**How it showed.** A site's view named a dropped column, and the command ended with error 1356.

**Cause.** mariadb-dump opens every view.

**Fix.** Each view is opened first. One that fails so is left out and named.

**What failed.** Finding them by their comments in `information_schema.tables`, which missed the test's view.

**Test.** tests/real/machines/test_stored_programs.py.

**Rerun.** The tester's script and its control are right.
