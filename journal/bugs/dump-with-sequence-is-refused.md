# A dump with a sequence was refused

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its line `DO SETVAL(…)` was "neither SQL nor a known warning".

**Cause.** The reader's list of statements lacked it.

**Fix.** It is on the list.

**Test.** tests/real/machines/test_stored_programs.py.

**Rerun.** The tester's script and its control are right.
