# The upgrade counts two stays for a VM that changed state and left within one report

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** First, a live migration under 0.3.0 was so quick that one report told of `migrating-out` and of the
departure. The VM arrived, and was deleted after the upgrade, but stayed `moving`. Second, a VM left by migration, and a
forgotten copy was paused and deleted within one report. After the upgrade the VM read `absent`, as under 0.3.0, and its
address could be released and given out. Both are right when 0.4.0 takes the reports.

The test, with its control, is `tests/outsider/test_upgrade_splits_a_stay.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** 0.3.0 ends each of the VM's rows in that report with the departure's cause. `rollcall_v04/from_v03/itineraries.py`,
`_stays`, begins a new stay after each such ending, and calls the second one `seen`. That is a flight too many, or an
arrival that never was.

**Fix.** A stay ends only with the last of its host's rows that share one ending.

**Cost.** None.
