# A repeated deletion is taken for the cause of a later migration

**Found by** an independent tester (a model). Fixed. It came with [the fix for early deletions](early-deletion-loses-its-cause.md).

**How it showed.** A script lists deletions and creations, but no migrations, and so states no `journal_s`. A VM is deleted and made again between two runs.
Before the next run it migrates, and that run lists the same two changes again. Well within `gap_s`, the VM reads `absent`, and a new VM is `created` on its volume.
Without the repeat, and in 60201a99, it reads `moving` and the volume is refused. A script that lists the migration a run late ends the wrong answer then.

**The promise.** "A repeat does no harm" (docs/machines.md). What left and was not deleted reads `moving` for `gap_s`. No volume is given out twice.

**Cause.** `Repeats._tell` marks the deletion `is_early`, because the tables still have its rows. It then tells it again for the next loss of those rows.
That assumes a log with every departure, which only `journal_s` promises.

**Fix.** That change is undone. With no `journal_s`, an early deletion and this story give the same three runs, so only the safe reading is right for both.

**Cost.** The early deletion needs `volume release` again.

**Test.** tests/outsider/test_old_deletion_explains_a_migration.py, which failed before.
