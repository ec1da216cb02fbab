# An export forgets whose a volume is

**Found by** an independent tester (a model).

**How it showed.** The volume named no project, and its last VM was deleted. A store rebuilt from the export gave it to another
project.

**Cause.** The owner rested on `absent` rows, which a backup leaves out.

**Fix.** The volume's row has `last_project`, which the next store reads. It is not put in `project`, where it would outrank a
later transfer.

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script, unchanged, is now right, and so is
its control.

**Cost.** The export looks up each volume that names no project. That was not timed.
