# An export showed the address of a provision with no outcome as free

Found by an independent tester (a model), whose part was the clients.

**How it showed.** In a sealed subnet a host went dark after it made a VM, and before it said so. No row of the export named the
address, and the subnet's `proof` said that unnamed addresses are free.

**Cause.** The export was made of reports and the backup. Reservations are in neither.

**Fix.** `store/pending.py` adds an `unknown` row for each reserved address, in place of an `absent` one if there is any. The
volume had the same hole, and gets an attachment. Emptying `proof` instead would have left the address out of the next backup.

**Test.** `test_what_a_provision_with_no_outcome_holds_is_not_shown_as_free` in `tests/export/test_truthful.py`.

**Cost.** These rows have only a key and a state.
