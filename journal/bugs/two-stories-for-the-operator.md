# The audit log, the report and the console told partial or different stories

**Found by** an independent tester (a model), using Rollcall as a hosting company would.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The audit log and the report named 50 steps of a plan, then "and 12 more". Deleted VMs were in neither | One helper shortened every list, for refusals and for records alike | A record names all that it concerns: steps, hosts, subnets or addresses. A plan that stops gets a second record, with the steps that were carried out |
| The Changes page said that a VM had moved and stopped, while it ran where it was | "Now" was whichever side of the conflict had reported last | `diff` leaves out the fields that current reports dispute, and an unknown row is labelled as last heard. The report says `(disputed)` |
| After `retire --rack`, the report gave both 14,525 and 17,740 lost addresses | `diff` had its own test for lost, and took the 3,215 that a live registrar still bound for unchanged | Both use one. What still reads `unknown` is in neither, since it may turn up on another silent host |
| A retired host lost its rack, and its fields were credited to the operator | Its view was empty, and the verdict's source stood for the fields' | Both come from the row that is shown |
| One rebuild was listed twice, once with a backup called `being-read-…` | The order that names a large backup was recorded as a second rebuild | It is recorded as the end of the reading |

**Tests.** `tests/ledger/test_accounts.py`, and the conflict's in `tests/console/test_ledger_pages.py`.

**Cost.** A record grows with its decision, by a few dozen bytes for each step or name.
