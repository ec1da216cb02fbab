# Every plan of leftovers lapses at a reservation's binding

**Found by** an independent tester (a model), with the script `ledger/leftovers_plan_can_never_run`. Fixed.

**How it showed.** A reserved VM was defined and vanished. Its cancel waited for the binding, which no plan could remove.

**Cause.** The draft listed traces without asking `Promised`, and the step asked it.

**Fix.** Both ask. A cancelled reservation whose VM has come and gone no longer keeps its traces from a plan.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
