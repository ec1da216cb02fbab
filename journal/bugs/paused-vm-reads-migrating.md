# A paused VM that was restored reads as migrating

**Found by** an independent tester (a model). Fixed.

**How it showed.** It read `migrating-out` for good, so its host could not be held.

**Cause.** libvirt gives the reason `migrating` to any guest that stays paused after an incoming stream.

**Fix.** With no job, it is `paused` if its QEMU was started for such a stream and libvirt's log shows no migration since.

**Cost.** Without that log it still reads as migrating.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `paused_vm_reads_migrating` and its control pass.
