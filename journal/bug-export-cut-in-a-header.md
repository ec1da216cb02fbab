# A copy of an export that broke off in a header passes for whole

**Found by** an independent tester (a model), whose part was cut exports. Open.

**How it shows.** A copy of an export's folder breaks off in the first line of a table, before manifest.json and scopes.csv are both there.
`rebuild` takes it, although that table is empty and the later ones are missing. A cut after that line is refused.

**Promise.** [A cut export is refused](bug-cut-export-passes-for-whole.md). Otherwise what only its lost rows held can be given out.

**Cause.** `check_files` checks a folder only if all of its tables have an export's columns, and the cut header lacks them.

**Test.** tests/outsider/test_export_cut_in_a_header.py. It passes with `ROLLCALL_CONTROL=1`.
