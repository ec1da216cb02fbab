# A copy of an export that broke off in a header passed for whole

**Found by** an independent tester (a model), whose part was cut exports.

**How it shows.** A copy of an export's folder breaks off in the first line of a table, before manifest.json and scopes.csv are both there.
`rebuild` takes it, although that table is empty and the later ones are missing. A cut after that line is refused.

**Promise.** [A cut export is refused](cut-export-passes-for-whole.md). Otherwise what only its lost rows held can be given out.

**Cause.** `check_files` checked a folder only if all of its tables had an export's columns, and the cut header lacks them.

**Fix.** A file with no line break has no say in whether the folder is an export. The other tables decide. Asking only that *some* table
be an export's would refuse a backup that an operator has put together from exported and hand-written tables.

**Cost.** None measured: one search for each table's first line break. If the cut file is the folder's only table, nothing marks it, and it has no rows.

**Test.** tests/outsider/test_export_cut_in_a_header.py. It failed before the fix.
