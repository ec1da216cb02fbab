# `backup restore` failed on a view that calls a function

**Found by** an independent tester (a model). Fixed.

**How it showed.** It ended with the tables empty.

**Cause.** Views were made with the tables, and routines last.

**Fix.** Views, routines and events follow the rows, in the dump's order.

**Test.** tests/real/machines/test_stored_programs.py.

**Rerun.** The tester's script and its control are right.
