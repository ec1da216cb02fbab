# A restore by root locked the replica out

**Found by** an independent tester (a model). Fixed.

**How it showed.** The log crashed with `PermissionError` at each start.

**Cause.** The new log belonged to whoever ran the command.

**Fix.** The command refuses if the folder belongs to another user, and names that user.

**Cost.** None known.

**Tests.** tests/outsider/test_members_through_faults.py.
The tester's script and its control now pass.
