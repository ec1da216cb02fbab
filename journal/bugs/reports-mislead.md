# Changes and the reports mislead in seven ways

**Found by** an independent tester (a model), in Chromium. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A port was "not disputed", although the registrar bound its address to another | `_undisputed` ignored bindings | A binding's port is a side |
| A retired host's last report stood under "In the backup" | A `lost` difference had it as `before` | `before` is the backup's row, and `after` the last report |
| A misspelt project was told that nothing had happened | Nothing checked the name | The store refuses a project that no VM, volume or recorded action names |
| The report counted more addresses than `list ip` | The export has a row for each holder of a shared one | It counts once |
| A VM that changed project had a blank "Now", and its former project saw no change | The page left out the project's name, and `diff` went by the new owner alone | Both projects list it, with both names. The totals of all projects count it once, for the new one |
| After a hand-back, the report said that the rebuild had not settled | It knew no phase `standby` | It says that the store stands by |
| Columns lay off a phone's screen | Long ids could not break | They can |

The tester also saw "Cloud open" during a hand-back. That had been fixed already: tests/handback/test_scopes.py.

**Cost.** A program that reads `before` of a `lost` difference must now read `after` first. A project that has no known VM or volume gets no report.

**A wrong guess.** A project of 32 characters alone did not widen the main report. It also takes the column "Lost" and counts in the thousands.

**Tests.** tests/report/test_claims.py, tests/console/test_sides.py and test_misspelt_project.py.
