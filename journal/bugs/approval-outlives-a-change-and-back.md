# An approval outlives a change and back

**Found by** an independent tester (a model), with the script `guards/approval_outlives_a_change_and_back`. Fixed.

**How it showed.** A stopped VM was started and stopped again after its deletion was approved, and was deleted.

**Cause.** Only the agent compared rows, and only the present ones.

**Fix.** The step lapses if one of its VM's, ports' or attachments' rows has ended and returned since the draft. A change that no report showed cannot count.

**Cost.** Such a plan must be drafted again.

**Tests.** tests/ledger/test_late_grounds.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
