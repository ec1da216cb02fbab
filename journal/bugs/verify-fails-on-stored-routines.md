# `verify` failed on a dump with a routine or an event

**Found by** an independent tester (a model). Fixed.

**How it showed.** It ended with "Table 'mysql.proc' doesn't exist", and no option helped.

**Cause.** The scratch server has no system tables.

**Fix.** A rehearsal loads the tables, and the triggers that name no routine or view.

**Cost.** Any other trigger first meets the repair on the real server, within its transaction.

**Test.** tests/real/machines/test_stored_programs.py.

**Rerun.** The tester's script and its control are right.
