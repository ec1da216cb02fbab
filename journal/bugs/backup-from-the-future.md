# One night with a fast clock freezes a standby's backup, and `readiness` calls it fresh

**Found by** an independent tester (a model).

**How it showed.** The machine of the nightly job has its clock a year ahead for one run. The standby takes that backup.
Once the clock is right, the next backup is refused as `older-backup`. Yet `readiness` passes the `backup` check as
"0.0 h old", whatever `--max-age-hours` says, and by reading so it stays for that year. The job does fail, and `--replace-backup` is offered.

**The promise.** `readiness` fails if the backup is over 26 hours old (docs/standby.md).

**Cause.** Only the client checks that a date is not in the future (`client/standby.py`), by the very clock that gave the date.
`decide/operator/standby.py` does not. `queries/readiness.py` rounds a negative age up to 0.

**Fix.** The store refuses a date that is over an hour ahead of its own clock. A standby that 0.5.0 gave such a backup needs `--replace-backup` once.

**Test.** tests/outsider/test_backup_from_the_future.py
