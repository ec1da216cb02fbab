# `differs` let a wrong step pass

**Found by** an independent tester (a model). Fixed. A map that overwrote the password of every updated VM passed, and so did one that never recomputed a sum.

**Cause.** `differs` excused a column in every row. A password needs that only in new rows. A sum needed it only because the comparison of two dumps keeps the VMs that the application deleted.

**Fix for the password.** `differs` no longer excuses a repair that changes or deletes what the application left alone. A map that means to do so says `ignores`, and every rehearsal then names that as unproven.

**Fix for the sum.** The plan had been to apply the deletions before comparing. Reading the comparison showed that this would catch nothing: it looks only at rows that the repair changes, and a forgotten sum's are not among them, with or without `differs`.

| Option | Outcome |
| --- | --- |
| Fail any column that only the application changes | Balances and last logins would fail every map |
| Have the map declare its sums | The author who forgets the step forgets that too |
| **Infer them** | Built, in maps/checks/sums.py |

A numeric column of a small table is a sum if, between the two dumps, it lost and gained just the values that some total of the reads did: VMs, vCPUs, memory, volumes or their size, by host, by project or in all.
Comparing sets of values needs no join, so it works whatever the table's keys are. After the repair the column must have the new values of that total. A right map needs no `differs` for it.

**Limits.** A sum of something that the map does not read, or one whose changed rows have drifted, is not recognised. A `check` section can test it.

**Test.** tests/maps/test_differs.py. Its four wrong maps passed before.
