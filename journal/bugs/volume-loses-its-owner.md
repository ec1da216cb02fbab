# A deletion that names only an id erases the VM's project

**Found by** an independent tester (a model).

**How it showed.** The VM's volume went to another project, and the feed's deletion had no project.

**Cause.** Both read the VM's last row, which was the bare one.

**Fix.** Both read the last row that says something. `get` still shows the bare row of the absent VM.

**Tests.** tests/export/test_second_loss.py and tests/ledger/test_what_a_deletion_tells.py, seen to fail without the fix. The
tester's script, unchanged, is now right, and so is its control.

**Cost.** None known.
