# `backup dump` lost routines and events

**Found by** an independent tester (a model). Fixed.

**How it showed.** The restored database had neither, and no note said so.

**Cause.** mariadb-dump leaves them out unless it is asked.

**Fix.** It is asked. A server that skips its accounts shows no events, so the scratch copy now starts with its accounts, and one for the user.

**Test.** tests/real/machines/test_stored_programs.py.

**Rerun.** The tester's script and its control are right.
