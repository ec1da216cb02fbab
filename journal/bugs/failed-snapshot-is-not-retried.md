# A failed snapshot was not tried again

**Found by** an independent tester (a model). Fixed.

**How it showed.** The log stayed long until 32 MiB more had come.

**Cause.** The count of bytes was reset before the write.

**Fix.** A failure puts the count back, and the store tries again after 15 s.

**Cost.** None known.

**Tests.** tests/server/test_failed_snapshot.py.
The tester's script and its control now pass.
