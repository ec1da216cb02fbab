# Trimming history forgets whose a volume is

**Found by** an independent tester (a model).

**How it showed.** After 110,000 other rows had ended, a deleted VM's volume went to another project.

**Cause.** The owner rested on ended rows that nothing kept.

**Fix.** `owners.grounds` names the attachment and the VM's rows on which the owner rests, and the one place that trims history
keeps them while the volume exists.

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script timed out in its set-up on a busy
machine, so it has not confirmed the fix.

**Cost.** Up to three ended rows stay for each volume that names no project. A stored table of owners was the other option. It
would have needed a new fact, and an order between that and the rows.
