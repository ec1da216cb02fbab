# A table that an exec script prints twice loses its first rows

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script's object has `vms` twice: with its running guest, and again with its stopped ones, of which there are none. The host is
not blind, and the running VM reads `absent`. With an unknown key in that place the host is blind.

**The promise.** What a source cannot read in full makes the host blind, and is never absent.

**Cause.** `Script._parse` in agent/machines/script.py decodes into a dict, where the last of two keys wins.

**Fix.** A key that the script's object has twice makes the host blind.

**Cost.** One more pass over a changed output for each table.

**Test.** tests/outsider/test_script_prints_a_table_twice.py, with its control.
