# An export makes a made-up id pass for a true one

**Found by** an independent tester (a model).

**How it showed.** A running VM was like the backup's i-17, and not yet matched. A store rebuilt from the export called i-17
absent, and freed its address.

**Cause.** Any id in the backup counted as the cloud's own, even if its row said `made_up`.

**Fix.** `Joins.has_true` goes by that mark, for joins and likenesses. Two made-up ids of one export are not taken for one thing.

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script, unchanged, is now right, and so is
its control.

**Cost.** An id that was right all along may need `match --new`, if its VM is like one that has gone since.
