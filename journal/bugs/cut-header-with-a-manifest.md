# A copy that broke off in its last table's header, before scopes.csv, passed for whole

**Found by** an independent tester (a model), whose part was [the fix for cut headers](export-cut-in-a-header.md).

**How it shows.** A copy of an export has manifest.json and every table, but no scopes.csv, and one table ends within its first line. That takes a tool that
does not copy in the order of the names. `rebuild` takes it, although the manifest counts rows for that table.

**The promise.** [A cut export is refused](cut-export-passes-for-whole.md). Otherwise what only its lost rows held can be given out.

**Cause.** `check_files` misses no file. `check_rows` skips the count, as the folder is not `is_exact` and the cut header is not `is_exported`.

**Fix.** It counts such a table too if `_may_end_in_its_header`. That costs nothing for a whole one.

**Test.** `tests/outsider/test_export_without_scopes_cut_in_a_header.py`. It was a strict expected failure before the fix.
