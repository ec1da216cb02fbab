# MySQL's backslash escapes were not read

**Found by** an independent tester (a model), with `SELECT ... INTO OUTFILE`. Fixed.

**How it showed.** One name with a quote had the whole backup refused. `CORP\dc01` came back with two backslashes, and no note.

**Cause.** The reader knew only doubled quotes.

**Fix.** If every backslash of a file could be an escape, and the file is a table only when they are, it is read so. If it is a table either way, nothing can tell `\\` from two backslashes.
It is then read as written, as 0.6.0 did, with a note that names the line and the remedy. Always reading escapes would have broken `\\server` in ordinary CSV.

**Cost.** Such a file is read once or twice more, in Python. One with no backslash but `\N` costs one search.

**Tests.** tests/backup/test_escapes.py. Five cases failed before.
