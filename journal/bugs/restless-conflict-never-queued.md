# A conflict whose rows kept changing never reached the queue

**Found by** an independent tester (a model), part: guards.

**How it showed.** A VM was on two hosts, and one copy started and stopped every 4 s. The cloud could not complete, and the queue
had nothing to decide.

**Cause.** The queue waits up to 10 s, so that a passing conflict clears by itself. It counted from the newest row.

**Fix.** It also counts from when the last side came. A row that only replaces its host's earlier one is no new side. The end of a
migration is one, or each long migration would show as a conflict while its source had yet to report.

**Test.** `test_a_conflict_whose_rows_keep_changing_is_in_the_queue` in `tests/ledger/test_queue_commands.py`.

**Cost.** None.
