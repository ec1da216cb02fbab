# Terms that were told `request-reused` later made a VM

**Found by** `tests/outsider/test_contest.py`, once in CI. Fixed.

**How it shows.** Two callers use one chosen id with different terms. The second gets 400 `request-reused` while the first is open. Every replica restarts, and a repeat or a late copy of the second is granted.

**Cause.** A chosen id whose create has not begun is dropped at a cold start, with its terms. The same error also came from the reports, after a restore, and ended when the first VM was deleted.
The simulator checked that outcomes stay, but not errors.

**What ended it.** The error is given only on what is saved for good. While the first terms may still be dropped, others wait, and are `uncertain` if that lasts.
Terms that the reports contradict are barred in the log first, for six bytes. To keep the first terms for good would be wrong, since a lost history may have served the others.

An id of an ended era still gets its answer from the reports, so it goes from `request-reused` to `lapsed` when the VM is deleted. It runs in neither case.

**Tests.** `tests/ledger/test_reused_is_final.py` and `test_after_a_snapshot.py`. At each state, the simulator asks what other terms would be told, and an error must stay.
