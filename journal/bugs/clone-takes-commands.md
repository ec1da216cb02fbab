# A clone is sent a plan's step

**Found by** an independent tester (a model), with the script `guards/clone_takes_commands`. Fixed.

**How it showed.** An approved delete ran on a host under whose name two machines reported.

**Cause.** `runs._prove` chose the source by its boot, and did not count them.

**Fix.** The step lapses. Holding and releasing daemons still work, so that both machines can be fenced.

**Cost.** None.

**Tests.** tests/ledger/test_late_grounds.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
