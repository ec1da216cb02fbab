# A new VM locks a multi-attach volume

**Found by** an independent tester (a model). Fixed.

**How it showed.** The VM that already had it could no longer start.

**Cause.** The order said that the volume is multi-attach, but the actuator was not told.

**Fix.** It is, and the disk is shareable and uncached.

**Cost.** None.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `shared_volume_locks_out_its_vm` and its control pass.
