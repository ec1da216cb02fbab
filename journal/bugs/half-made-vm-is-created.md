# A half-made VM was called created after a power cut

**Found by** an independent tester (a model). Fixed.

**How it showed.** A create left its VM stopped, with no port. After a power cut it was `created`, and its address went to another request.

**Cause.** `made.whole` took any stopped VM of an earlier era to have run, and then read its addresses from `made_with`.

**Fix.** A stopped VM has run only if its machine would have marked it `unstarted`, or its create is no longer pending. `made_with` is not believed while a part is pending, since anyone may start a half-made VM.

**A failed attempt.** We first counted no stopped VM of a script's. The simulator (`restores` 102) then left a whole VM's lost request uncertain for good.

**Cost.** If a script's create broke off, and its VM was stopped before any scan, the request is `uncertain` until that runs.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `half_made_vm_is_created` ran right afterwards, unadapted, and so did its control.
