# `plan choices` ignores a colleague's later assignment

**Found by** an independent tester (a model): `operator/choices_ignore_a_colleagues_assignment`. Open. No fix has been tried.

**How it showed.** It drafted a running copy's deletion from an older sheet, and showed neither the assignee nor the warning in the note.

**Cause.** It sends only the conflict's version. Only `assign --csv` looks at `Entry.exported`.

**Test.** tests/outsider/test_untrue_commands.py.
