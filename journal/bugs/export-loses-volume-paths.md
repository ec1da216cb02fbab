# A store that is rebuilt from an export gives away a running VM's volume

**Found by** an independent tester (a model).

**How it showed.** The hypervisor knew the disk only by its path, which the first backup gave in `source`.

**Cause.** The export calls that column `attribute_source`, which the join did not take for a path.

**Fix.** It does now, so earlier releases' exports work too.

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script, unchanged, is now right, and so is
its control.

**Cost.** None known.
