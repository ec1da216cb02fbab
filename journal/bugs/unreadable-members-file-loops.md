# An unreadable `members` file threw a good log away, again and again

**Found by** an independent tester (a model). Fixed.

**How it showed.** After EIO on that file, the replica made hundreds of `log.aside-TIME` folders a second.

**Cause.** The error passed for damage to the log.

**Fix.** Such a file counts as missing, as a garbled one does.

**Cost.** None known.

**Tests.** tests/log/test_recoveries.py.
The tester's script and its control now pass.
