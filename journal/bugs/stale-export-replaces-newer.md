# A second store's export replaces the only record of a dark rack

**Found by** an independent tester (a model).

**How it showed.** A new store was rebuilt from the same old backup while a rack was dark. Its export deleted the earlier store's,
which had that rack's newer VM.

**Cause.** Any other store that had a backup could replace the folder.

**Fix.** Between two stores the rows are compared before the swap. Each one that is not `absent` must be in the new export, and
not merely from a backup that puts it elsewhere. Counts would not do: a new VM would hide a lost one.

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script, unchanged, is now right, and so is
its control.

**Cost.** Both exports' keys are read once. A store from an old backup usually needs a new folder. A SQLite file does not name its
store, so it is compared whenever the generation differs.

**A PostgreSQL script** now ends with its manifest in a comment, and falls under the same rule. To compare two, their rows are loaded into a scratch SQLite database.
One of 0.5.0 is compared whenever the generation differs. That was not timed at Larkspur's size. The tests are in tests/export/test_open_faults.py.
