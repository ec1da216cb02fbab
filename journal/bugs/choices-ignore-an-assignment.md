# `plan choices` ignored a colleague's later assignment

**Found by** an independent tester (a model): `operator/choices_ignore_a_colleagues_assignment`. Fixed.

**How it showed.** It drafted a running copy's deletion from an older sheet, and showed neither the assignee nor the warning in the note.

**Cause.** It sent only the conflict's version. Only `assign --csv` looked at `Entry.exported`.

**Fix.** A row is refused, with the assignee and the note, unless those are as the sheet was written or as its own cells have them. So `assign --csv` and then `plan choices` still work on one file.

**Cost.** The command reads the queue first.

**Test.** tests/outsider/test_untrue_commands.py.
