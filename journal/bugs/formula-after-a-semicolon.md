# A tenant's name became a formula after a semicolon

**Found by** an independent tester (a model): `clients/spreadsheet_semicolon_formula`. Fixed.

**How it showed.** `x;=1+1;` gave a cell `=1+1` where semicolons part lists.

**Cause.** Only a field's start was guarded, and our quotes do not hold under another separator.

**Fix.** An apostrophe also follows a semicolon, tab or line break that a formula follows.

**Tests.** tests/export/test_formulas.py. No spreadsheet program was run.

**Cost.** More names are inexact in that format, which is only for reading.
