# The reports and the console gave five wrong answers

**Found by** an independent tester (a model), in Chromium, on two drills. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "0 VMs lost", after a rack of 748 was retired while one other host was silent | Only what a roll call had proved gone was counted, and the rest went unmentioned | `may_be_lost` counts the rest. The report says "up to", and `diff` and the console name them |
| A customer's page had an address as gone, and `diff --project` lacked it | `diff` gave each row to its present owner alone | A project's `diff` takes what the project had, has or claims, and words each change from its side |
| A second search for a name jumped to the first customer's VM | The page redirected on its cached answer | It redirects only on an answer of this visit |
| "Gone" became "Not confirmed" after the hand-back | Released daemons hid the proofs, and the hand-back then dropped them | They count during the release, and are kept for the reports until the next backup |
| A dark rack was blamed for what the hand-back blocked | Each scope that waited for it was blocked by then | The queue judges scopes without the hand-back |

**A wrong guess.** Only conflicts seemed to concern more than two projects. Random clouds then differed in 4 seeds of 40: an address with one holder on a silent host reads
`unreachable`, and both holders hear of it.

**Options for the reports after a hand-back.** Storing every customer's rows would put a diff of the whole cloud into one entry. Rehearsing a rebuild, as `drift` does, would call things
gone that nobody proved so, and loses every proof beside a dark rack. The proofs are one for each table and subnet, and the usual rules judge with them, so each other doubt still counts.
Reads and grants never see them.

**Options for a project's diff.** Filtering the customers' reports would be the same by construction, but builds every difference of the cloud for each page of the console.
So it stays in columns, and a test compares the two.

**What remains.** A VM or volume that changed project is `changed` in `diff`, which names both. A customer's page may not name the other, and says gone or new.

**Tests.** tests/report/test_aftermath.py and test_claims.py, tests/console/test_old_answers.py and test_ledger_pages.py.
