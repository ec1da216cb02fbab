# An old dump passed for new once it was converted

**Found by** an independent tester (a model). Fixed.

**How it showed.** `readiness` called the tables of a five-day-old dump 0.0 h old.

**Cause.** A standby goes by its files' dates.

**Fix.** The tables get the date of the oldest dump.

**Test.** tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right.
